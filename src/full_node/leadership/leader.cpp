#include "leadership/leader.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration join_retry_step = 50ms;
constexpr Duration join_retry_interval_max = 1s;
/// Faulty validators can report new challenges for ever, so challenges alone cause only this many proposals.
constexpr Duration challenge_interval_min = 250ms;
/// Keeps one stalled round from delaying the next proposals.
constexpr Duration round_duration_max = 400ms;
/// A proposal is deferred for at most this fraction of leader_timeout, which is half of what followers allow.
constexpr int deferral_timeout_divisor = 10;
constexpr Duration idle_heartbeat_interval = 500ms;
/// With 16 holders, the confirmations take 7 kbit/s on each link.
constexpr Duration confirmation_interval = 1s;
/// A ballot that is open for longer, and for half as long again as a usual round, gets a tally in each heartbeat, which
/// makes nodes fetch and send again.
constexpr Duration slow_ballot_age = 300ms;
constexpr Duration slow_heartbeat_interval = 150ms;
/// A ballot that is open for longer, and for half as long again as a usual round, ends the bypass of the relays.
constexpr Duration late_ballot_age = 150ms;
/// With fewer, the verified path costs little.
constexpr size_t deferral_relay_count_min = 8;

}  // namespace

Leader::Leader(const Dependencies& dependencies, View view, std::vector<ViewRequest> view_requests)
    : dependencies_(dependencies), view_(view), view_requests_(std::move(view_requests)) {
  if (view_requests_.empty()) bases_.emplace(Rank{}, make_genesis_certificate(dependencies.context.chain));
}

bool Leader::is_valid() const {
  const Follower& follower = dependencies_.follower;
  if (follower.get_certified_view() != view_) return follower.get_highest_certificate().vote.rank.view < view_;
  return follower.get_view_certificate()->join.leader_incarnation == dependencies_.incarnation;
}

void Leader::add_certificate(const QuorumCertificate& certificate) {
  unsent_certificates_.push_back(certificate);
  const auto ballot_time = ballot_times_.find(hash_vote(dependencies_.context.chain.chain_id, certificate.vote));
  if (ballot_time == ballot_times_.end()) return;
  const Duration sample = std::min(dependencies_.context.get_time() - ballot_time->second, round_duration_max);
  round_duration_ += (sample - round_duration_) / 2;
}

Status Leader::add_endorsement(const EndorsedJoin& endorsed_join) {
  const ChainContext& chain = dependencies_.context.chain;
  const auto& [join_digest, endorsement] = endorsed_join;
  const auto position =
      std::ranges::lower_bound(endorsements_, endorsement.holder_index, {}, &JoinEndorsement::holder_index);
  const bool is_known = position != endorsements_.end() && position->holder_index == endorsement.holder_index;
  if (is_known || join_digest != hash_join(chain.chain_id, join_)) return {};
  PROOFLEDGER_RETURN_IF_ERROR(verify_join_endorsement(chain, join_digest, endorsement));
  endorsements_.insert(position, endorsement);
  return {};
}

std::optional<TimePoint> Leader::advance() {
  std::optional<TimePoint> next_time;
  if (dependencies_.follower.get_certified_view() == view_) {
    deferral_.record_committable_height(dependencies_.host.get_committable_height(), dependencies_.context.get_time());
    next_time = propose();
  } else {
    request_joins();
  }
  for (const QuorumCertificate& certificate : std::exchange(unsent_certificates_, {})) {
    dependencies_.follower.publish_certificate(certificate);
  }
  send_heartbeat();
  return next_time;
}

// Another attempt follows when a validator has a higher lock, or a restarted one needs its challenge in the Join.
void Leader::request_joins() {
  const ChainContext& chain = dependencies_.context.chain;
  Follower& follower = dependencies_.follower;
  const TimePoint now = dependencies_.context.get_time();
  const QuorumCertificate base = follower.get_highest_certificate();
  if (bases_.contains(base.vote.rank)) {
    if (!has_published_endorsements_ && has_endorsement_quorum(chain.membership, endorsements_)) {
      join_time_ = now;
      return publish_join(endorsements_);
    }
    const Duration interval = std::min<Duration>(join_retry_step * join_count_, join_retry_interval_max);
    if (now < join_time_ + interval || !follower.get_challenge_router().has_due_challenges()) return;
  }
  bases_.emplace(base.vote.rank, base);
  join_time_ = now;
  ++join_count_;
  join_ = {.epoch = chain.membership.epoch,
           .view = view_,
           .base_rank = base.vote.rank,
           .base_tip = get_commit_tip(base.vote),
           .challenge_root = follower.get_challenge_router().cover_challenges(),
           .leader_incarnation = dependencies_.incarnation};
  endorsements_.clear();
  publish_join({});
}

void Leader::publish_join(std::vector<JoinEndorsement> endorsements) {
  has_published_endorsements_ = !endorsements.empty();
  has_endorsed_join_ = has_endorsed_join_ || has_published_endorsements_;
  JoinRequest request{.join = join_,
                      .attempt = ++join_attempt_,
                      .base = bases_.at(join_.base_rank),
                      .view_requests = view_requests_,
                      .endorsements = std::move(endorsements)};
  request.signature =
      dependencies_.identity_key.sign(hash_join_request(dependencies_.context.chain.chain_id, request).bytes);
  dependencies_.follower.publish_join_request(std::move(request));
}

bool Leader::needs_empty_proposal() const {
  if (!last_vote_ || last_vote_->rank.round < required_round_) return true;
  // A commit tip becomes final only through a proposal whose justify is from this view.
  return dependencies_.follower.get_highest_certificate().vote.rank.view == view_ &&
         last_vote_->justify_rank.view != view_;
}

// Each certificate triggers the next proposal, so two proposals that leave close together stay so, and a block that
// just misses them waits almost a whole round. Spacing them nearly evenly shortens that wait; see
// journal/decisions/consensus/consensus.md.
Duration Leader::get_proposal_interval(bool has_open_proposal) const {
  const Duration spacing = has_open_proposal ? round_duration_ * 9 / 10 / int{pipeline_depth} : Duration{};
  return std::max(dependencies_.context.settings.proposal_interval_min, spacing);
}

// Half a round later the other open proposal completes, and its successor could commit the block.
Duration Leader::get_proof_delay_max() const {
  const Duration deferral_max = dependencies_.context.settings.leader_timeout / deferral_timeout_divisor;
  return round_duration_ + std::min(round_duration_ / int{pipeline_depth}, deferral_max);
}

void Leader::select_order_tip(Proposal& proposal) const {
  const std::vector<BlockDescriptor> blocks = dependencies_.host.list_ordered_blocks(
      get_block_key(proposal.commit_tip), last_vote_ ? last_vote_->tip.height : 0);
  proposal.links.clear();
  std::ranges::transform(blocks, std::back_inserter(proposal.links), make_block_link);
}

bool Leader::select_commit_tip(Proposal& proposal) const {
  ConsensusHost& host = dependencies_.host;
  const Vote& justify = proposal.justify.vote;
  const bool has_view_justify = justify.rank.view == view_;
  // A late certificate of the previous view can finalize blocks above the base. They need no extension.
  const BlockHeader& final_header = dependencies_.follower.get_headers().get_final_header();
  if (!has_view_justify && final_header.height > proposal.commit_tip.height)
    proposal.commit_tip = make_reference(final_header);
  select_order_tip(proposal);
  if (last_vote_ && last_vote_->tip.height >= proposal.commit_tip.height &&
      std::ranges::count(list_ordered_keys(proposal), get_block_key(last_vote_->tip)) == 0) {
    ++proposal.rank.round;
    return justify.rank == last_vote_->rank;
  }
  // If locks keep the first round from a quorum, the second is the view's last chance to commit the locked blocks.
  // Holders sign no Join, so a previous leader that still runs can lock them by a certificate above the base.
  const Height locked_height_max =
      std::max(justify.tip.height, dependencies_.follower.get_highest_certificate().vote.tip.height);
  const bool is_last_attempt = !has_view_justify && last_vote_ && proposal.commit_tip.height < locked_height_max;
  if (is_last_attempt && host.is_proving_inherited_blocks()) return false;
  if (dependencies_.context.get_time() >= push_end_) {
    proposal.extension = host.find_extension(
        proposal.commit_tip, has_view_justify ? std::optional(get_block_key(justify.tip)) : std::nullopt);
  }
  if (proposal.extension) {
    proposal.commit_tip = make_reference(proposal.extension->headers.back());
    return true;
  }
  if (!has_view_justify) return !is_last_attempt || proposal.commit_tip != last_vote_->justify_tip;
  // Only an extension brings the custody certificate for the justify's order tip.
  return proposal.commit_tip == get_commit_tip(justify) || justify.rank == last_vote_->justify_rank;
}

std::optional<TimePoint> Leader::propose() {
  ConsensusContext& context = dependencies_.context;
  Follower& follower = dependencies_.follower;
  const Join join = follower.get_view_certificate()->join;
  const bool has_view_justify = follower.get_highest_certificate().vote.rank.view == view_;
  const QuorumCertificate& justify = has_view_justify ? follower.get_highest_certificate() : bases_.at(join.base_rank);
  const uint64_t justify_round = has_view_justify ? justify.vote.rank.round : 0;
  const uint64_t round = last_vote_ ? last_vote_->rank.round + 1 : 1;
  // Locks on the base's ordered blocks can deny the first round a quorum, so the second must not wait for it.
  const bool may_be_locked = !has_view_justify && justify.vote.tip.height > join.base_tip.height;
  const uint64_t open_count_max =
      may_be_locked ? pipeline_depth
                    : std::clamp<uint64_t>(context.settings.open_proposal_count_max, 1, pipeline_depth);
  if (round > justify_round + open_count_max) return std::nullopt;
  // A first round that orders nothing would delay the view's first new final block by a round.
  if (!last_vote_ && dependencies_.host.is_selecting_tail()) return std::nullopt;
  const TimePoint now = context.get_time();
  const TimePoint due_time = proposal_time_ + get_proposal_interval(round > justify_round + 1);
  if (now < due_time) return due_time;
  if (const auto deadline = deferral_.find_deadline(justify.vote.tip.height, get_proof_delay_max());
      has_view_justify && deadline && now < *deadline) {
    return deadline;
  }

  ChallengeRouter& challenges = follower.get_challenge_router();
  if (!last_vote_) challenges.restart_routing();
  Proposal proposal{
      .rank = {view_, round}, .commit_tip = last_vote_ ? last_vote_->justify_tip : join.base_tip, .justify = justify};
  if (!select_commit_tip(proposal)) return std::nullopt;
  const bool covers_challenges = now >= challenge_time_ + challenge_interval_min && challenges.has_due_challenges();
  if (!proposal.extension && !covers_challenges && !needs_empty_proposal() &&
      make_vote(context.chain, proposal).tip == last_vote_->tip) {
    return std::nullopt;
  }

  dependencies_.host.cut_block();
  select_order_tip(proposal);
  if (proposal.extension) push_end_ = now + context.estimate_push_duration(proposal.extension->proofs.size());
  if (covers_challenges) {
    proposal.challenge_root = challenges.cover_challenges();
    challenge_time_ = now;
    required_round_ = proposal.rank.round + pipeline_depth + 1;
  }
  std::erase(unsent_certificates_, proposal.justify);
  // A node that missed the previous view's last proposal can verify the commit tip only by this certificate.
  if (const std::optional<QuorumCertificate> finality = follower.get_finality_certificate();
      finality && finality->vote.rank > proposal.justify.vote.rank) {
    follower.publish_certificate(*finality);
  }
  last_vote_ = make_vote(context.chain, proposal);
  proposal_time_ = now;
  deferral_.record_proposal(last_vote_->tip.height, now);
  dependencies_.host.on_proposal_sent(*last_vote_);
  follower.publish_proposal(sign_proposal(context.chain, dependencies_.identity_key, std::move(proposal)));
  return now + context.settings.proposal_interval_min;
}

void Leader::set_confirmation(uint32_t holder_index, const FinalityConfirmation& confirmation) {
  confirmations_[holder_index] = confirmation;
}

void Leader::send_heartbeat() {
  ConsensusContext& context = dependencies_.context;
  const TimePoint now = context.get_time();
  Heartbeat heartbeat{.view = view_, .state = dependencies_.follower.get_sync_state()};
  VoteAggregator& aggregator = dependencies_.follower.get_aggregator();
  std::map<Hash, TimePoint> ballot_times;
  for (const BallotId& ballot : heartbeat.state.ballots) {
    if (ballot.rank.view != view_ || ballot.rank <= heartbeat.state.highest_rank) continue;
    const TimePoint ballot_time = ballot_times_.try_emplace(ballot.digest, now).first->second;
    ballot_times.emplace(ballot.digest, ballot_time);
    if (now >= ballot_time + std::max(late_ballot_age, round_duration_ * 3 / 2))
      aggregator.get_sums().note_late_ballot(ballot.digest);
    if (now >= std::max(push_end_, ballot_time + std::max(slow_ballot_age, round_duration_ * 3 / 2)))
      heartbeat.tallies.push_back({.digest = ballot.digest});
  }
  ballot_times_ = std::move(ballot_times);
  heartbeat.bypasses_relays =
      dependencies_.follower.get_certified_view() == view_ && aggregator.get_sums().are_sums_sufficient();
  const bool ends_bypass = dependencies_.follower.are_relays_bypassed() && !heartbeat.bypasses_relays;
  // With large proofs, the path of the votes is a small part of a round.
  heartbeat.defers_verification = context.topology.get_relays().size() >= deferral_relay_count_min &&
                                  context.estimate_relay_delay() == 0s && heartbeat.tallies.empty() &&
                                  aggregator.may_defer_verification();
  const bool ends_deferral = aggregator.is_verification_deferred() && !heartbeat.defers_verification;
  heartbeat.aggregation_faults = aggregator.get_sums().get_faults();
  if (!ends_deferral && !ends_bypass && heartbeat.aggregation_faults == sent_faults_ &&
      now < heartbeat_time_ + (heartbeat.tallies.empty() ? idle_heartbeat_interval : slow_heartbeat_interval)) {
    return;
  }

  sent_faults_ = heartbeat.aggregation_faults;
  heartbeat.sum_sample = aggregator.get_sums().take_sample();
  if (now >= confirmation_time_ + confirmation_interval) {
    for (const auto& [holder_index, confirmation] : confirmations_) heartbeat.confirmations.push_back(confirmation);
    heartbeat.confirmations = select_confirmation_quorum(context.chain, view_, std::move(heartbeat.confirmations));
    if (!heartbeat.confirmations.empty()) confirmation_time_ = now;
  }
  heartbeat_time_ = now;
  heartbeat.sequence = ++heartbeat_sequence_;
  for (Tally& tally : heartbeat.tallies) tally.counted = aggregator.get_counted_signers(tally.digest);
  const Signature signature = dependencies_.identity_key.sign(hash_heartbeat(context.chain, heartbeat).bytes);
  dependencies_.follower.publish_heartbeat({std::move(heartbeat), signature});
}

}  // namespace proofledger
