#include "leadership/producer_engine.hpp"

#include "chain/stake_margin.hpp"
#include "leadership/acknowledgement_table.hpp"
#include "leadership/acknowledger.hpp"
#include "leadership/challenge_monitor.hpp"
#include "leadership/evidence_file.hpp"
#include "leadership/leader.hpp"
#include "leadership/pacemaker.hpp"
#include "leadership/stall_detector.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 25ms;
constexpr Duration status_interval = 100ms;
constexpr Duration slow_notice_interval = 250ms;
constexpr Duration voter_report_interval = 1s;
/// A proposal is overdue this fraction of leader_timeout after the leader's pacing allows it.
constexpr int proposal_timeout_divisor = 5;
/// The leader needs its own commit of a block, so it gets at least this multiple of the time that this producer takes.
constexpr int commit_duration_factor = 2;

constexpr int view_bit_count = 40;
static_assert(view_floor_max < View{1} << view_bit_count);

class EpochEngine final : public ProducerEngine, private FollowerListener {
 public:
  EpochEngine(const Dependencies& dependencies, const EpochEngine* previous)
      : context_(dependencies.runtime, dependencies.epoch, dependencies.producer.settings,
                 make_producer_id(dependencies.producer.producer_index)),
        verifier_(create_proof_verifier(context_.chain, context_.runtime.cpu_burner)),
        on_finalized_(dependencies.on_finalized),
        identity_key_(dependencies.producer.identity_key),
        directory_(dependencies.producer.directory),
        host_(dependencies.producer.host),
        incarnation_(context_.draw_hash()),
        follower_(context_, *verifier_, dependencies.producer.header_store, *this),
        acknowledger_(context_, follower_, dependencies.record_file, [this] { send_acknowledgement(); }),
        acknowledgements_(context_.chain.membership),
        pacemaker_(context_, identity_key_),
        challenge_monitor_(context_, follower_),
        evidence_queue_(context_.runtime.scheduler.create_job_queue("evidence", 1)),
        peer_states_(context_.chain.membership.producers.size()) {
    follower_.set_on_certificate_assembled([this](const QuorumCertificate& certificate) {
      if (leader_) return leader_->add_certificate(certificate);
      follower_.publish_certificate(certificate);
    });
    context_.runtime.scheduler.schedule_periodic(tick_interval, [this] { run_tick(); });
    if (previous != nullptr) inherit_state(*previous);
    may_lead_implicit_view_ = follower_.is_first_process();
  }

  void on_connected(NodeId peer) override {
    if (peer.role != NodeRole::producer) return;
    context_.links.add_upstream(peer);
    context_.send(peer, make_status());
    follower_.request_sync(peer);
  }

  void on_disconnected(NodeId peer) override {
    follower_.remove_peer(peer);
    if (peer.role != NodeRole::producer) return;
    pacemaker_.handle_disconnection(peer.index);
    peer_states_[peer.index] = {};
    set_overdue_challenges(peer, {});
    schedule_update(0ms);
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return follower_.handle_message(peer, channel, message);
  }

  void notify_extension_available() override {
    if (leader_) schedule_update(0ms);
  }

  void add_executed_header(const BlockHeader& header) override { follower_.add_header(header); }
  void add_finality_proof(const FinalityProof& proof) override { follower_.add_finality_proof(proof); }
  Vote get_highest_vote() const override { return follower_.get_highest_certificate().vote; }
  const Follower& get_follower() const override { return follower_; }

  void suspect_leader(std::string_view reason) override {
    // Until the host learns of a new view, it still reports on the previous leader.
    if (reported_view_ != pacemaker_.get_view()) return;
    pacemaker_.suspect_leader(reason, false);
    schedule_update(0ms);
  }

  void set_leader_preference(LeaderPreference preference) override {
    const bool is_slow = std::ranges::count(preference.slow_indexes, context_.self.index) != 0;
    context_.links.set_slow(is_slow);
    if (is_slow && context_.get_time() >= next_slow_notice_time_) {
      next_slow_notice_time_ = context_.get_time() + slow_notice_interval;
      for (const NodeId peer : context_.links.list_subscribers()) {
        if (peer.role == NodeRole::validator) context_.send(peer, SlowNotice{2 * slow_notice_interval / 1ms});
      }
    }
    commit_duration_ = preference.commit_duration;
    pacemaker_.set_preference(std::move(preference));
  }

  void start_draining() override {
    pacemaker_.start_draining();
    next_status_time_ = TimePoint::min();
    schedule_update(0ms);
  }

  ConsensusState get_consensus_state() const override {
    const StoredFinality stored = get_stored_finality(follower_.get_headers().get_store());
    HolderInventory inventory = host_.collect_inventory(stored.height);
    inventory.finality_certificate = follower_.get_finality_certificate();
    return {.highest_certificate = follower_.get_highest_certificate(),
            .previous_certificate = follower_.get_previous_certificate(),
            .durable_height = host_.get_durable_height(),
            .stored_epoch = stored.epoch,
            .final_height = stored.height,
            .holder = std::move(inventory)};
  }

  void adopt_generation_start(const StartGeneration& operation) override { host_.adopt_generation_start(operation); }
  uint64_t get_generation_number() const override { return host_.get_generation_number(); }

  std::vector<uint32_t> list_empty_holders() const override {
    if (follower_.get_recovery_height() || follower_.get_highest_certificate().vote.rank != Rank()) return {};
    std::vector<uint32_t> indexes{context_.self.index};
    for (uint32_t index = 0; index < peer_states_.size(); ++index) {
      const auto& [state, time] = peer_states_[index];
      if (time != TimePoint() && state.highest_rank == Rank()) indexes.push_back(index);
    }
    return indexes;
  }

  void on_survey_received(const Survey& survey) override { host_.on_survey_received(survey); }
  bool is_first_process_after_epoch(const ChainContext& later_chain) const override {
    return follower_.get_restart_tracker().is_first_process_after_epoch(later_chain);
  }

  void on_recovery_adopted(const SignedRecovery& recovery) override { host_.on_recovery_adopted(recovery); }

  void apply_recovery(const HaltRecovery& recovery, bool /*is_named*/) override {
    view_floor_ = recovery.view_floor;
    recovery_rank_ = recovery.lock.vote.rank;
    recovery_block_ = recovery.locked_block.key;
    release_lock_if_lost(recovery);
    if (recovery.starts_generation && !recovery.process_ids.empty()) lossy_recovery_ = recovery;
    follower_.restore_state(recovery.view_floor, recovery.lock);
    schedule_update(0ms);
  }

  NodeStatus get_status() const override {
    NodeStatus status;
    follower_.add_status(status);
    add_stake_status(status);
    add_aggregator_status(status);
    status.numbers["view"] = pacemaker_.get_view();
    status.numbers["views_started_total"] = started_view_count_;
    status.numbers["proposals_rejected_total"] = rejected_proposal_count_;
    status.numbers["equivocations_total"] = equivocation_count_;
    status.node_lists["faulty_producers"].assign(faulty_leaders_.begin(), faulty_leaders_.end());
    if (reported_view_ != 0 && reported_view_ == pacemaker_.get_view()) {
      status.labels["leader"] = format_node_id(make_producer_id(context_.chain.get_leader(reported_view_)));
    }
    return status;
  }

 private:
  struct PeerState {
    SyncState state;
    TimePoint time;
  };

  // The chain needs the blocks up to base_height with or without this lock, so their loss does not release it.
  void release_lock_if_lost(const HaltRecovery& recovery) {
    const BlockKey locked_block = acknowledger_.get_locked_block();
    const Height base_height = std::max(recovery_block_.height, follower_.get_headers().get_final_header().height);
    run_job(
        context_.runtime.scheduler.create_job_queue("lock-check", 1),
        [&host = host_, locked_block, base_height] { return host.has_intact_chain(locked_block, base_height); },
        [this, locked_block, recovery](bool is_intact) {
          if (is_intact || acknowledger_.get_locked_block() != locked_block) return;
          acknowledger_.release_lost_block(recovery);
        });
  }

  // Without the start, the recovery may be that of a copy of the cluster, whose generation never begins here.
  void enter_recovered_generation() {
    if (!lossy_recovery_ || host_.get_generation_number() < lossy_recovery_->view_floor) return;
    acknowledger_.enter_generation(*lossy_recovery_);
    lossy_recovery_.reset();
  }

  void add_stake_status(NodeStatus& status) const {
    const VoteParticipation& participation = follower_.get_aggregator().get_participation();
    const SignerSet voters = participation.get_voters(context_.get_time());
    const std::vector<ValidatorMember>& validators = context_.chain.membership.validators;
    uint64_t online_stake = 0;
    for (uint32_t index = 0; index < validators.size(); ++index) {
      if (voters.contains(index)) {
        online_stake += validators[index].stake;
      } else if (!validators[index].is_vacant()) {
        status.absent_members.push_back({make_validator_id(index), validators[index].stake});
      }
    }
    status.numbers["ballots_total"] = participation.get_ballot_count();
    status.numbers["stake_online"] = online_stake;
    status.numbers["stake_margin"] = compute_stake_margin(online_stake, context_.chain.total_stake);
    status.numbers["stake_margin_max"] = compute_stake_margin(context_.chain.total_stake, context_.chain.total_stake);
    status.node_lists["unreachable_relays"] = participation.list_unreachable_relays();
    status.numbers["unreachable_relay_count"] = status.node_lists["unreachable_relays"].size();
  }

  void add_aggregator_status(NodeStatus& status) const {
    const SumCollector& sums = follower_.get_aggregator().get_sums();
    status.numbers["aggregated_quorums_total"] = sums.get_quorum_count();
    status.node_lists["faulty_aggregators"] = sums.list_faulty_aggregators();
    status.numbers["faulty_aggregator_count"] = status.node_lists["faulty_aggregators"].size();
    // Aggregators dial no archive.
    if (context_.chain.membership.producers[context_.self.index].is_archive) return;
    status.numbers["aggregator_count"] =
        std::ranges::count(context_.chain.membership.aggregators, false, &AggregatorMember::is_vacant);
    status.numbers["live_aggregator_count"] =
        std::ranges::count(context_.links.list_subscribers(), NodeRole::aggregator, &NodeId::role);
  }

  void inherit_voters(const EpochEngine& previous) {
    const SignerSet voters = previous.follower_.get_aggregator().get_participation().get_voters(context_.get_time());
    const std::vector<ValidatorMember>& validators = context_.chain.membership.validators;
    const std::vector<ValidatorMember>& previous_validators = previous.context_.chain.membership.validators;
    for (uint32_t index = 0; index < std::min(validators.size(), previous_validators.size()); ++index) {
      if (voters.contains(index) && validators[index].identity_key == previous_validators[index].identity_key) {
        follower_.get_aggregator().get_participation().inherit_voter(index);
      }
    }
  }

  void inherit_state(const EpochEngine& previous) {
    inherit_voters(previous);
    follower_.inherit_state(previous.follower_);
    pacemaker_.inherit_state(previous.pacemaker_);
    has_reported_recovery_ = previous.has_reported_recovery_;
    schedule_update(0ms);
  }

  void on_state_changed() override { update_engine(); }

  void on_finalized(const FinalityProof& proof) override {
    host_.on_finalized(proof);
    on_finalized_();
  }

  void on_proposal_rejected(View view, const Error& error, RejectionBasis basis) override {
    ++rejected_proposal_count_;
    const bool is_leader_faulty = basis == RejectionBasis::proposal;
    if (is_leader_faulty) faulty_leaders_.insert(make_producer_id(context_.chain.get_leader(view)));
    context_.runtime.logger.warn("rejected a proposal of view {}: {}: {}", view, error.code, error.message);
    if (view == pacemaker_.get_view()) {
      pacemaker_.suspect_leader(
          is_leader_faulty ? "the leader signed an invalid proposal" : "this producer cannot verify its proposal",
          true);
    }
    schedule_update(0ms);
  }

  void on_equivocation(const SignedProposal& first, const SignedProposal& second) override {
    const View view = first.proposal.rank.view;
    if (view <= equivocation_view_) return;
    equivocation_view_ = view;
    ++equivocation_count_;
    faulty_leaders_.insert(make_producer_id(context_.chain.get_leader(view)));
    save_evidence(context_.chain.get_leader(view),
                  encode(EquivocationEvidence{context_.chain.membership.epoch, first, second}));
    if (view == pacemaker_.get_view()) pacemaker_.suspect_leader("the leader signed conflicting proposals", true);
    schedule_update(0ms);
  }

  void on_challenge_paths(NodeId peer, const ChallengePaths& paths) override {
    if (peer == make_producer_id(context_.chain.get_leader(entered_view_))) challenge_monitor_.add_paths(paths);
  }

  void on_view_reported(View view, const std::vector<ViewRequest>& view_requests) override {
    pacemaker_.raise_view(view, view_requests);
    schedule_update(0ms);
  }

  Status on_acknowledgement(NodeId peer, const Acknowledgement& acknowledgement) override {
    if (peer.role != NodeRole::producer) return {};
    PROOFLEDGER_RETURN_IF_ERROR(acknowledgements_.set_acknowledgement(peer.index, acknowledgement));
    follower_.adopt_held_quorums();
    return {};
  }

  // Only the first certificate of a view can leave out a locked block. Another leader may have had endorsements.
  bool is_acknowledged(const ProposalPool::Entry& proposal) const override {
    const View view = proposal.vote.rank.view;
    const bool may_be_endorsed = !leader_ || leader_->get_view() != view || leader_->has_endorsed_join();
    return acknowledgements_.is_acknowledged(proposal.digest,
                                             proposal.vote.justify_rank.view != view && may_be_endorsed);
  }

  // Holders can endorse a Join and then acknowledge nothing. Running validators need neither, so the view after such a
  // failure goes without endorsements. If it gets no view certificate, the next one has them again.
  Status add_endorsement(const EndorsedJoin& endorsed_join) {
    const auto lacks_only_endorsement_quorum = [this](const auto& item) {
      const Hash& digest = item.second->digest;
      return acknowledgements_.is_acknowledged(digest, false) && !acknowledgements_.is_acknowledged(digest, true);
    };
    const bool has_opening_failed = previous_view_ == follower_.get_certified_view() &&
                                    follower_.get_highest_certificate().vote.rank.view < previous_view_ &&
                                    std::ranges::any_of(follower_.get_proposals(), lacks_only_endorsement_quorum);
    return leader_ && !has_opening_failed ? leader_->add_endorsement(endorsed_join) : Status();
  }

  Acknowledgement make_acknowledgement() const {
    return {acknowledger_.get_digests(), follower_.get_recovery_height().has_value()};
  }

  void send_acknowledgement() {
    const NodeId leader = make_producer_id(context_.chain.get_leader(std::max<View>(entered_view_, 1)));
    for (const NodeId collector : context_.topology.list_collectors(leader)) {
      if (collector != context_.self) context_.send(collector, make_acknowledgement());
    }
    std::ignore = on_acknowledgement(context_.self, make_acknowledgement());
  }

  Status on_producer_status(NodeId peer, const ProducerStatus& status) override {
    if (peer.role != NodeRole::producer) return FollowerListener::on_producer_status(peer, status);
    if (!status.overdue_challenges.empty() && status.overdue_challenges.size() != peer_states_.size()) {
      return make_error("overdue_challenges_invalid", "status has {} overdue_challenges, expected 0 or {}",
                        status.overdue_challenges.size(), peer_states_.size());
    }
    PROOFLEDGER_RETURN_IF_ERROR(pacemaker_.handle_status(peer.index, status));
    set_overdue_challenges(peer, status.overdue_challenges);
    if (status.voters) {
      PROOFLEDGER_RETURN_IF_ERROR(follower_.get_aggregator().get_participation().set_peer_voters(
          peer.index, *status.voters, context_.get_time()));
    }
    if (status.endorsed_join) PROOFLEDGER_RETURN_IF_ERROR(add_endorsement(*status.endorsed_join));
    PROOFLEDGER_RETURN_IF_ERROR(on_acknowledgement(peer, status.acknowledgement));
    if (leader_) leader_->set_confirmation(peer.index, status.confirmation);
    request_missed_state(peer, status.state);
    if (status.view_request || !status.is_leading || status.is_draining) update_engine();
    return {};
  }

  void request_missed_state(NodeId peer, const SyncState& state) {
    // What the peer had about one status_interval ago is no longer in flight.
    PeerState& peer_state = peer_states_[peer.index];
    if (context_.get_time() < peer_state.time + status_interval - tick_interval) return;
    const SyncState previous_state = std::exchange(peer_state, {state, context_.get_time()}).state;
    if (context_.get_time() >= next_sync_time_ && follower_.is_behind(previous_state)) {
      // The jitter keeps a peer that advertises what it does not have from winning every turn.
      next_sync_time_ = context_.get_time() + Duration(context_.runtime.random.draw_uint64() % status_interval.count());
      follower_.request_sync(peer);
    }
  }

  void set_overdue_challenges(NodeId peer, const std::vector<Hash>& challenges) {
    challenge_monitor_.set_challenge(peer.index, challenges.empty() ? Hash() : challenges[peer.index]);
    follower_.get_challenge_router().set_overdue_challenges(peer, challenges);
  }

  void monitor_challenges() {
    if (leader_ || !is_view_certified() || follower_.get_highest_certificate().vote.rank.view != entered_view_) {
      return challenge_monitor_.reset_slots();
    }
    challenge_monitor_.update();
    if (challenge_monitor_.is_leader_omitting()) suspect_leader("it leaves a restart challenge out");
  }

  /// Keeps one file for each producer, so that a faulty one cannot fill the disk.
  void save_evidence(uint32_t producer_index, Bytes evidence) {
    const std::filesystem::path path =
        directory_ / fmt::format("equivocation-{}.evidence", format_node_id(make_producer_id(producer_index)));
    context_.runtime.logger.error("producer {} signed conflicting proposals; see {}", producer_index, path.string());
    evidence_queue_.submit([&file_system = context_.runtime.file_system, path,
                            evidence = std::move(evidence)] { write_evidence_file(file_system, path, evidence); },
                           [] {});
  }

  bool is_view_certified() const {
    return pacemaker_.get_view() != 0 && follower_.get_certified_view() == pacemaker_.get_view();
  }

  bool has_view_finality() const {
    const std::optional<QuorumCertificate>& finality = follower_.get_finality_certificate();
    return finality && finality->vote.rank.view == entered_view_;
  }

  void monitor_progress() {
    const TimePoint now = context_.get_time();
    waiting_since_ = stall_detector_.measure_stall(follower_, host_, now);
    if (waiting_since_) *waiting_since_ += 2 * host_.get_disk_delay();
    const Duration timeout =
        std::max(context_.settings.leader_timeout / proposal_timeout_divisor,
                 commit_duration_factor * commit_duration_) +
        std::max(context_.settings.proposal_interval_min, context_.estimate_push_duration(extension_proof_count_max));
    const std::optional<TimePoint> start_time = stall_detector_.measure_omission(follower_, host_, now);
    if (start_time && now >= *start_time + timeout) suspect_leader("it does not propose proven blocks");
  }

  void run_tick() {
    if (is_view_certified()) monitor_progress();
    monitor_challenges();
    follower_.run_maintenance();
  }

  void schedule_update(Duration delay) {
    const TimePoint time = context_.get_time() + delay;
    if (update_time_ && *update_time_ <= time) return;
    update_time_ = time;
    context_.runtime.scheduler.schedule(delay, [this, time] {
      if (update_time_ == time) update_time_.reset();
      update_engine();
    });
  }

  void update_engine() {
    // Publishing a ballot changes the follower's state, which calls this function again.
    needs_update_ = true;
    if (std::exchange(is_updating_, true)) return;
    while (std::exchange(needs_update_, false)) {
      enter_recovered_generation();
      acknowledger_.advance();
      update_view();
      report_to_host();
      endorse_pending_join();
      if (leader_) {
        if (endorsed_join_) std::ignore = add_endorsement(*endorsed_join_);
        if (const auto next_time = leader_->advance()) schedule_update(*next_time - context_.get_time());
      }
    }
    is_updating_ = false;
    send_status();
  }

  void endorse_pending_join() {
    const std::optional<PendingJoin>& pending = follower_.get_pending_join();
    if (!pending || pending->request.join.challenge_root == Hash() || has_state_above_base(pending->request.join)) {
      return endorsed_join_.reset();
    }
    if (endorsed_join_ && endorsed_join_->join_digest == pending->digest) return;
    const bool is_recovered = follower_.get_recovery_height().has_value();
    endorsed_join_ = {pending->digest,
                      sign_join_endorsement(pending->digest, context_.self.index, identity_key_, is_recovered)};
    next_status_time_ = TimePoint::min();
  }

  bool has_state_above_base(const Join& join) const {
    // A view with an acknowledged proposal may have a certificate that its leader has forgotten.
    if (acknowledger_.get_view() >= join.view) return true;
    // The certificate of the final header may be damaged, or from an epoch whose hand-over is lost.
    return follower_.get_highest_certificate().vote.rank > join.base_rank ||
           follower_.get_headers().get_final_header().height > join.base_tip.height;
  }

  void update_view() {
    pacemaker_.raise_refused_view(follower_.get_refused_view());
    const Rank highest_rank = follower_.get_highest_certificate().vote.rank;
    const View certified_view =
        std::max({follower_.get_certified_view(), highest_rank.view, view_floor_, acknowledger_.get_view()});
    pacemaker_.raise_view(certified_view, {});
    if (certified_view < entered_view_ && highest_rank > entry_rank_) pacemaker_.return_to_view(certified_view);
    // Each Join raises the view once, so that an abandoned one does not undo the return.
    if (const auto& pending = follower_.get_pending_join();
        pending && std::exchange(join_digest_, pending->digest) != pending->digest) {
      pacemaker_.raise_view(pending->request.join.view, pending->request.view_requests);
    }
    enter_view();
    pacemaker_.update_view({.is_certified = is_view_certified(),
                            .is_leading = leader_.has_value(),
                            .waiting_since = waiting_since_,
                            .has_quorum_certificate = highest_rank.view == entered_view_,
                            .has_finality_certificate = has_view_finality()});
    if (pacemaker_.get_view() != entered_view_) needs_update_ = true;
    enter_view();
  }

  void enter_view() {
    const View view = pacemaker_.get_view();
    if (view != entered_view_) {
      previous_view_ = std::exchange(entered_view_, view);
      entry_rank_ = follower_.get_highest_certificate().vote.rank;
      entry_time_ = context_.get_time();
      leader_.reset();
      stall_detector_ = {};
      waiting_since_.reset();
      challenge_monitor_.reset_slots();
      const NodeId leader = make_producer_id(context_.chain.get_leader(view));
      context_.links.set_leader(leader);
      // The previous leader's last proposals then finalize their blocks during the view change.
      follower_.get_aggregator().change_collector(leader == context_.self);
      follower_.restart_challenge_routing();
      // A Join for a view that this process has just entered is the request of an earlier process.
      const bool is_unused = !follower_.get_pending_join() || follower_.get_pending_join()->request.join.view < view;
      if (leader == context_.self && is_unused && !pacemaker_.get_view_requests().empty()) {
        leader_.emplace(Leader::Dependencies{context_, follower_, host_, identity_key_, incarnation_}, view,
                        pacemaker_.get_view_requests());
      } else if (leader == context_.self && view == implicit_view && std::exchange(may_lead_implicit_view_, false)) {
        leader_.emplace(Leader::Dependencies{context_, follower_, host_, identity_key_, Hash()}, view,
                        std::vector<ViewRequest>());
      }
    }
    if (leader_ && !leader_->is_valid()) leader_.reset();
  }

  std::vector<BlockKey> list_inherited_tips() const {
    const Vote& highest = follower_.get_highest_certificate().vote;
    if (highest.rank.view >= reported_view_) return {};
    std::vector tips{get_block_key(highest.tip)};
    if (const auto& previous = follower_.get_previous_certificate()) {
      tips.push_back(get_block_key(previous->vote.tip));
      tips.push_back(get_block_key(get_commit_tip(previous->vote)));
    }
    if (highest.rank == recovery_rank_) tips.push_back(recovery_block_);
    std::erase_if(tips, [&](const BlockKey& tip) { return tip.height <= get_commit_tip(highest).height; });
    std::ranges::sort(tips, std::greater());
    tips.erase(std::ranges::unique(tips).begin(), tips.end());
    return tips;
  }

  std::vector<BlockKey> list_locked_blocks() const {
    std::vector<BlockKey> blocks = follower_.get_lock_proofs().list_blocks();
    std::ranges::copy(follower_.get_lock_claims().list_blocks(), std::back_inserter(blocks));
    // A lock on the commit tip of its justify has no LockProof, and a faulty leader's next round can commit less.
    if (const auto& previous = follower_.get_previous_certificate();
        previous &&
        get_commit_tip(previous->vote).height > get_commit_tip(follower_.get_highest_certificate().vote).height) {
      blocks.push_back(get_block_key(get_commit_tip(previous->vote)));
    }
    return blocks;
  }

  bool is_challenge_joined() const {
    const RestartChallenge& challenge = follower_.get_challenge();
    const auto& certificate = follower_.get_view_certificate();
    // A covered challenge is no longer reported, so a later Join may omit it.
    return (certificate && challenge.is_covered_by(certificate->join.challenge_root)) ||
           (challenge.is_covered() && !inherited_tips_.empty());
  }

  void report_to_host() {
    if (const View view = follower_.get_certified_view(); view > reported_view_) {
      const Join join = follower_.get_view_certificate()->join;
      const uint32_t leader = context_.chain.get_leader(view);
      if (leader != context_.self.index || (leader_ && leader_->get_view() == view)) {
        reported_view_ = view;
        ++started_view_count_;
        context_.runtime.logger.info("view {} started: leader producer-{}, base height {}", view, leader,
                                     join.base_tip.height);
        host_.on_view_started({(context_.chain.membership.epoch << view_bit_count) + view, leader, join.base_tip,
                               context_.get_time() - entry_time_});
      }
    }
    // A certificate from before the active view can be above its base, and yet be abandoned.
    if (const Vote vote = follower_.get_highest_certificate().vote;
        vote.rank > reported_rank_ && vote.rank.view >= reported_view_) {
      reported_rank_ = vote.rank;
      host_.on_block_certified(vote);
    }
    for (const auto& [round, entry] : follower_.get_proposals()) {
      if (entry->stage != ProposalPool::Stage::verified || entry->vote.rank <= reported_proposal_rank_) continue;
      reported_proposal_rank_ = entry->vote.rank;
      host_.on_proposal_verified(entry->vote);
    }
    if (std::vector<BlockKey> tips = list_inherited_tips(); tips != inherited_tips_) {
      inherited_tips_ = tips;
      host_.set_inherited_tips(std::move(tips));
    }
    if (std::vector<BlockKey> blocks = list_locked_blocks(); blocks != locked_blocks_) {
      locked_blocks_ = blocks;
      host_.set_locked_blocks(std::move(blocks));
    }
    if (!has_reported_join_ && is_challenge_joined()) {
      has_reported_join_ = true;
      host_.on_challenge_joined();
    }
    if (follower_.get_recovery_height() && !std::exchange(has_reported_recovery_, true)) {
      host_.on_challenge_covered(*follower_.get_recovery_height());
    }
  }

  ProducerStatus make_status() const {
    return {.view = entered_view_,
            .is_leading = leader_.has_value(),
            .refused_view = pacemaker_.get_refused_view(),
            .view_request = pacemaker_.get_own_request(),
            .state = follower_.get_sync_state(),
            .overdue_challenges = challenge_monitor_.list_challenges(),
            .is_draining = pacemaker_.is_draining(),
            .endorsed_join = endorsed_join_,
            .acknowledgement = make_acknowledgement(),
            .confirmation = sign_finality_confirmation(context_.chain, entered_view_, context_.self.index,
                                                       host_.get_released_height(), identity_key_)};
  }

  void send_status() {
    if (context_.get_time() < next_status_time_ && pacemaker_.get_own_request() == sent_request_) return;
    // A leader sends one at every tick, so that a short silence is significant.
    next_status_time_ = context_.get_time() + (leader_ ? tick_interval * 4 / 5 : status_interval);
    sent_request_ = pacemaker_.get_own_request();
    ProducerStatus status = make_status();
    if (leader_) leader_->set_confirmation(context_.self.index, status.confirmation);
    if (context_.get_time() >= next_voter_report_time_) {
      next_voter_report_time_ = context_.get_time() + voter_report_interval;
      status.voters = follower_.get_aggregator().get_participation().get_local_voters(context_.get_time());
    }
    context_.links.send_to_upstreams(encode_consensus_message(std::move(status)));
  }

  ConsensusContext context_;
  std::unique_ptr<ProofVerifier> verifier_;
  Callback on_finalized_;
  const SigningKey& identity_key_;
  std::filesystem::path directory_;
  ConsensusHost& host_;
  Hash incarnation_;
  Follower follower_;
  Acknowledger acknowledger_;
  AcknowledgementTable acknowledgements_;
  Pacemaker pacemaker_;
  ChallengeMonitor challenge_monitor_;
  JobQueue& evidence_queue_;
  std::optional<Leader> leader_;
  StallDetector stall_detector_;
  std::optional<TimePoint> waiting_since_;
  Duration commit_duration_{};
  /// The state in a recent status of each producer.
  std::vector<PeerState> peer_states_;

  /// Of a halt recovery. Nobody leads that view, so the next one is requested at once.
  View view_floor_ = 0;
  /// The rank of its lock, and its locked block.
  Rank recovery_rank_;
  BlockKey recovery_block_;
  /// One that names validators and starts a generation, until the acknowledger has applied it.
  std::optional<HaltRecovery> lossy_recovery_;
  View entered_view_ = 0;
  /// The view that was entered before entered_view_.
  View previous_view_ = 0;
  /// Rank of the highest certificate when entered_view_ was entered.
  Rank entry_rank_;
  TimePoint entry_time_;
  Hash join_digest_;
  std::optional<EndorsedJoin> endorsed_join_;
  View reported_view_ = 0;
  Rank reported_rank_;
  Rank reported_proposal_rank_;
  std::vector<BlockKey> inherited_tips_;
  std::vector<BlockKey> locked_blocks_;
  bool has_reported_join_ = false;
  bool has_reported_recovery_ = false;
  /// No Join names the incarnation of that view's leader, so only the first process of the epoch leads it, and once.
  bool may_lead_implicit_view_ = false;
  View equivocation_view_ = 0;
  std::optional<ViewRequest> sent_request_;
  TimePoint next_status_time_ = TimePoint::min();
  TimePoint next_slow_notice_time_ = TimePoint::min();
  TimePoint next_voter_report_time_ = TimePoint::min();
  TimePoint next_sync_time_ = TimePoint::min();
  std::optional<TimePoint> update_time_;
  bool is_updating_ = false;
  bool needs_update_ = false;
  uint64_t started_view_count_ = 0;
  uint64_t rejected_proposal_count_ = 0;
  uint64_t equivocation_count_ = 0;
  std::set<NodeId> faulty_leaders_;
};

}  // namespace

std::unique_ptr<ProducerEngine> ProducerEngine::create(const Dependencies& dependencies,
                                                       const ProducerEngine* previous) {
  return std::make_unique<EpochEngine>(dependencies, dynamic_cast<const EpochEngine*>(previous));
}

}  // namespace proofledger
