#include "governance/recovery_client.hpp"

#include <ranges>

#include "chain/release_quorum.hpp"
#include "governance/replica_selection.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 50ms;
/// Nodes answer at most two surveys of one signer a second.
constexpr Duration survey_duration_min = 500ms;
/// How long a request waits for the nodes that have not answered.
constexpr Duration answer_timeout = 3s;

template <typename Member>
size_t count_members(const std::vector<Member>& members) {
  return members.size() - static_cast<size_t>(std::ranges::count_if(members, &Member::is_vacant));
}

}  // namespace

RecoveryClient::RecoveryClient(const Runtime& runtime, EpochHistory& epochs)
    : runtime_(runtime),
      epochs_(epochs),
      follower_({.runtime = runtime,
                 .epochs = epochs,
                 .timeout = answer_timeout,
                 .on_epoch_started = std::bind_front(&RecoveryClient::connect_holders, this)}) {
  runtime.transport.set_membership(epochs.get_chain());
  connect_holders(*epochs.get_chain());
  runtime.scheduler.schedule_periodic(tick_interval, [this] { run_tick(); });
}

void RecoveryClient::connect_holders(const ChainContext& chain) const {
  for (NodeId holder = make_producer_id(0); holder.index < chain.membership.producers.size(); ++holder.index) {
    if (chain.is_member(holder)) runtime_.transport.connect(holder);
  }
}

void RecoveryClient::start_draft(DraftRequest request, std::function<void(Result<RecoveryDraft>)> on_done) {
  deadline_ = runtime_.scheduler.get_time() + request.timeout;
  drafting_ = Drafting{.request = std::move(request), .on_done = std::move(on_done)};
  start_survey();
}

void RecoveryClient::start_application(const RecoveryDraft& draft, Duration timeout,
                                       std::function<void(Status)> on_done) {
  const TimePoint now = runtime_.scheduler.get_time();
  deadline_ = now + timeout;
  application_ =
      Application{.signed_recovery = draft.signed_recovery, .on_done = std::move(on_done), .start_time = now};
  if (!draft.generation) return broadcast_request(draft.signed_recovery);
  application_->generation_numbers.emplace();
  const Epoch epoch = draft.get_recovery().lock.vote.epoch;
  application_->withheld_request = {epoch, *draft.generation};
  broadcast_request(GenerationRequest{epoch, {.start = draft.generation->start}});
}

void RecoveryClient::on_connected(NodeId peer) {
  follower_.handle_connection(peer);
  if (peer == bootstrap_peer) return;
  holders_.insert(peer);
  if (request_) runtime_.transport.send(peer, Channel::membership, request_);
}

void RecoveryClient::on_disconnected(NodeId peer) {
  follower_.handle_disconnection(peer);
  holders_.erase(peer);
}

Status RecoveryClient::on_message(NodeId peer, Channel channel, ByteSpan message) {
  if (channel != Channel::membership) return {};
  const auto decoded = decode<MembershipMessage>(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  const auto* halt_message = std::get_if<HaltMessage>(&*decoded);
  if (halt_message == nullptr || peer == bootstrap_peer) return follower_.handle_message(peer, message);
  if (const auto* announcement = std::get_if<RecoveryAnnouncement>(halt_message); announcement && application_) {
    application_->answers[peer] = announcement->view_floor;
  }
  if (const auto* announcement = std::get_if<GenerationAnnouncement>(halt_message);
      announcement && application_ && application_->generation_numbers) {
    (*application_->generation_numbers)[peer] = announcement->number;
  }
  if (const auto* refusal = std::get_if<RecoveryRefusal>(halt_message);
      refusal && application_ && refusal->view_floor == application_->signed_recovery.recovery.view_floor) {
    application_->refusing_holders.insert(peer);
  }
  if (const auto* unnamed = std::get_if<ProcessUnnamed>(halt_message);
      unnamed && application_ && unnamed->number == application_->signed_recovery.recovery.view_floor) {
    application_->unnamed_holders.insert(peer);
  }
  if (const auto* earlier = std::get_if<SignedSurvey>(halt_message);
      earlier && drafting_ && earlier->survey.signer == drafting_->survey.signer &&
      verify_survey(*epochs_.get_chain(), *earlier)) {
    survey_sequence_ = std::max(survey_sequence_, earlier->survey.sequence);
  }
  if (const auto* signed_report = std::get_if<SignedReport>(halt_message);
      signed_report && drafting_ && signed_report->report.survey_nonce == drafting_->survey.nonce &&
      !drafting_->reports.contains(signed_report->report.node)) {
    PROOFLEDGER_RETURN_IF_ERROR(verify_report(*epochs_.get_chain(), *signed_report));
    drafting_->reports.emplace(signed_report->report.node, *signed_report);
  }
  return {};
}

void RecoveryClient::broadcast_request(HaltMessage message) {
  request_ = encode_halt_message(std::move(message));
  request_time_ = runtime_.scheduler.get_time();
  for (const NodeId holder : holders_) runtime_.transport.send(holder, Channel::membership, request_);
}

void RecoveryClient::start_survey() {
  auto& [request, on_done, subject, survey, has_subject, has_started_import, reports] = *drafting_;
  const std::shared_ptr<const ChainContext> chain = epochs_.get_chain();
  has_subject = !reports.empty() && survey.epoch == chain->membership.epoch;
  const std::optional<Hash> import_tip =
      has_subject ? select_import_tip(chain->membership, list_reports(), request.stored_tips) : std::nullopt;
  if (import_tip && !std::exchange(has_started_import, true))
    deadline_ = runtime_.scheduler.get_time() + request.timeout;
  std::set<Hash> process_ids;
  for (const auto& [node, signed_report] : std::exchange(reports, {})) {
    const StateReport& report = signed_report.report;
    if (node.role == NodeRole::validator && report.state.is_abstaining) process_ids.insert(report.process_id);
  }
  subject.process_ids.assign(process_ids.begin(), process_ids.end());
  runtime_.random.fill_bytes(subject.salt.bytes);
  survey_sequence_ = std::max(survey_sequence_ + 1, runtime_.scheduler.get_wall_time_ms());
  const SignedSurvey signed_survey =
      sign_survey(*chain, SigningKey(request.key_seed), survey_sequence_, subject.compute_nonce(), import_tip);
  survey = signed_survey.survey;
  // A holder closes the link after an unauthorized survey, and its hand-overs may be what authorizes the key.
  if (check_survey_signer(*chain, survey.signer)) return broadcast_request(signed_survey);
  request_ = nullptr;
  request_time_ = runtime_.scheduler.get_time();
}

std::optional<Result<RecoveryDraft>> RecoveryClient::advance_draft() {
  const TimePoint now = runtime_.scheduler.get_time();
  const std::shared_ptr<const ChainContext> chain = epochs_.get_chain();
  const Membership& membership = chain->membership;
  if (drafting_->survey.epoch == membership.epoch) {
    const bool is_complete =
        drafting_->reports.size() == count_members(membership.producers) + count_members(membership.validators);
    if (now < request_time_ + (is_complete ? survey_duration_min : answer_timeout)) return std::nullopt;
    if (drafting_->has_subject || drafting_->reports.empty()) {
      Result<RecoveryDraft> draft = build_draft();
      if (now >= deadline_ ||
          (draft && check_warnings_accepted(review_recovery(*draft, runtime_.scheduler.get_wall_time_ms()).warnings,
                                            drafting_->request.accepted_warnings))) {
        return draft;
      }
    }
  } else {
    // The members of the new epoch need time to get its hand-over, and would otherwise be reported as missing.
    deadline_ = now + drafting_->request.timeout;
  }
  start_survey();
  return std::nullopt;
}

std::vector<SignedReport> RecoveryClient::list_reports() const {
  const DraftRequest& request = drafting_->request;
  std::vector<SignedReport> reports;
  for (const auto& [node, report] : drafting_->reports) {
    if (node.role != NodeRole::validator || std::ranges::count(request.excluded_validator_indexes, node.index) == 0) {
      reports.push_back(report);
    }
  }
  return reports;
}

Result<RecoveryDraft> RecoveryClient::build_draft() const {
  const DraftRequest& request = drafting_->request;
  if (drafting_->reports.empty()) {
    const std::shared_ptr<const ChainContext> chain = epochs_.get_chain();
    PROOFLEDGER_RETURN_IF_ERROR(check_survey_signer(*chain, drafting_->survey.signer));
    return make_error("cluster_unreachable", "no node of epoch {} answered the survey; {} holders are connected",
                      chain->membership.epoch, holders_.size());
  }
  auto draft = draft_recovery(epochs_, drafting_->subject, list_reports(), request.certificates,
                              request.view_floor.value_or(derive_view_floor(runtime_.scheduler.get_wall_time_ms())),
                              request.generation_choices);
  PROOFLEDGER_RETURN_IF_ERROR(draft);
  for (const StoredTip& tip : request.stored_tips) PROOFLEDGER_RETURN_IF_ERROR(draft->check_stored_tip(tip));
  PROOFLEDGER_RETURN_IF_ERROR(check_replicas_reported(draft->reports, request.stored_tips));
  return draft;
}

void RecoveryClient::release_withheld_request(bool is_start_adopted) {
  const std::shared_ptr<const ChainContext> chain = epochs_.get_chain();
  std::set<NodeId> answering_holders = application_->unnamed_holders;
  for (const NodeId holder : application_->generation_numbers.value() | std::views::keys) {
    answering_holders.insert(holder);
  }
  std::vector<uint32_t> holder_indexes;
  for (const NodeId holder : answering_holders) {
    if (chain->is_member(holder)) holder_indexes.push_back(holder.index);
  }
  const bool have_all_answered = std::ranges::includes(answering_holders, holders_);
  const bool has_waited = runtime_.scheduler.get_time() >= application_->start_time + answer_timeout;
  const size_t named_count = answering_holders.size() - application_->unnamed_holders.size();
  if (is_start_adopted || (application_->refusing_holders.empty() && (have_all_answered || has_waited) &&
                           has_release_quorum(chain->membership, holder_indexes) && can_spread_start(named_count))) {
    broadcast_request(std::exchange(application_->withheld_request, std::nullopt).value());
  }
}

Status RecoveryClient::make_refusal_error() const {
  const HaltRecovery& recovery = application_->signed_recovery.recovery;
  return make_error("recovery_outdated",
                    "{} refuses the recovery with the lock at height {}: its chain has resumed since the draft, or the "
                    "draft is of another copy of the cluster. If this chain still needs a recovery, draft again",
                    format_node_id(*application_->refusing_holders.begin()), recovery.locked_block.key.height);
}

bool RecoveryClient::can_spread_start(size_t named_count) const {
  return 3 * named_count >= count_members(epochs_.get_chain()->membership.producers);
}

std::optional<Status> RecoveryClient::advance_declaration() {
  auto& [signed_recovery, on_done, generation_numbers, start_time, answers, withheld_request, refusing_holders,
         unnamed_holders] = *application_;
  const TimePoint now = runtime_.scheduler.get_time();
  const std::shared_ptr<const ChainContext> chain = epochs_.get_chain();
  const Membership& membership = chain->membership;
  const uint64_t number = signed_recovery.recovery.view_floor;
  if (membership.epoch > signed_recovery.recovery.lock.vote.epoch) return find_application_result();
  std::vector<uint32_t> holder_indexes;
  uint64_t highest_number = 0;
  for (const auto& [holder, announced_number] : *generation_numbers) {
    if (announced_number == number && chain->is_member(holder)) holder_indexes.push_back(holder.index);
    highest_number = std::max(highest_number, announced_number);
  }
  const bool has_waited = now >= start_time + answer_timeout;
  if (holder_indexes.empty() && !refusing_holders.empty() &&
      (has_waited || refusing_holders.size() == count_members(membership.producers))) {
    return make_refusal_error();
  }
  if (holder_indexes.empty() && has_waited &&
      !can_spread_start(count_members(membership.producers) - unnamed_holders.size())) {
    return make_error("recovery_outdated",
                      "the recovery names no process of {} holders, such as {}: they have restarted since the draft, "
                      "or it is of another copy of the cluster. If this chain still needs a recovery, draft again",
                      unnamed_holders.size(), format_node_id(*unnamed_holders.begin()));
  }
  if (withheld_request) release_withheld_request(!holder_indexes.empty());
  if (holder_indexes.size() == count_members(membership.producers) ||
      (has_waited && has_release_quorum(membership, holder_indexes))) {
    generation_numbers.reset();
    refusing_holders.clear();
    broadcast_request(signed_recovery);
    return std::nullopt;
  }
  if (has_waited && highest_number > number) {
    return make_error("recovery_outdated", "the recovery has generation {}, but a holder has generation {}", number,
                      highest_number);
  }
  if (now >= deadline_) {
    return make_error("cluster_unreachable", "{} holders have synced generation {}, expected {} in two failure domains",
                      holder_indexes.size(), number, compute_release_count(membership));
  }
  // A holder answers at once, so only a repetition shows that its write has finished.
  for (const NodeId holder : holders_) {
    if (std::ranges::count(holder_indexes, holder.index) == 0) {
      runtime_.transport.send(holder, Channel::membership, request_);
    }
  }
  return std::nullopt;
}

std::optional<Status> RecoveryClient::find_application_result() const {
  const std::map<NodeId, View>& answers = application_->answers;
  const Epoch epoch = application_->signed_recovery.recovery.lock.vote.epoch;
  const View view_floor = application_->signed_recovery.recovery.view_floor;
  const TimePoint now = runtime_.scheduler.get_time();
  const std::shared_ptr<const ChainContext> chain = epochs_.get_chain();
  const bool is_confirmed = std::ranges::count(std::views::values(answers), view_floor) != 0;
  if (chain->membership.epoch > epoch) {
    // A membership change that was pending during the halt ends the epoch as soon as the chain resumes.
    if (is_confirmed) return Status();
    return make_error("recovery_outdated", "the recovery is for epoch {}, but the chain has reached epoch {}", epoch,
                      chain->membership.epoch);
  }
  const size_t answer_count = answers.size() + application_->refusing_holders.size();
  if (answer_count < count_members(chain->membership.producers) && now < request_time_ + answer_timeout) {
    return std::nullopt;
  }
  if (is_confirmed) return Status();
  for (const auto& [holder, announced_floor] : answers) {
    if (announced_floor < view_floor) continue;
    return make_error("recovery_outdated", "the recovery has view_floor {}, but {} has adopted one with {}", view_floor,
                      format_node_id(holder), announced_floor);
  }
  if (!application_->refusing_holders.empty()) return make_refusal_error();
  if (now < deadline_) return std::nullopt;
  return make_error("cluster_unreachable", "no holder confirmed the recovery of epoch {}; {} are connected", epoch,
                    holders_.size());
}

void RecoveryClient::run_tick() {
  follower_.handle_tick();
  if (auto draft = drafting_ ? advance_draft() : std::nullopt) {
    request_ = nullptr;
    std::exchange(drafting_, std::nullopt)->on_done(std::move(*draft));
  }
  if (!application_) return;
  if (const auto status = application_->generation_numbers ? advance_declaration() : find_application_result()) {
    request_ = nullptr;
    std::exchange(application_, std::nullopt)->on_done(*status);
  }
}

}  // namespace proofledger
