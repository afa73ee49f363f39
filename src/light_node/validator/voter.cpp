#include "validator/voter.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "runtime/event_trace.hpp"
#include "storage/stored_finality.hpp"

namespace proofledger {
namespace {

/// While the disk is this far behind, ballots wait, and most of them become obsolete.
constexpr size_t running_job_count_max = pipeline_depth + 1;
constexpr size_t sent_signature_count_max = 2 * pipeline_depth;
/// A tally that lacks a signature this long after it was sent means that it was lost or left out.
constexpr Duration resend_age = 200ms;
/// If sending again has not helped by then, the upstreams are at fault.
constexpr Duration omission_age = 600ms;
/// Also the delay after a Join, in which proposals of the previous view may still arrive.
constexpr Duration view_report_interval = 1s;

}  // namespace

Voter::Voter(Dependencies dependencies, const KeySeed& key_seed, VotingRecordFile& record_file)
    : dependencies_(std::move(dependencies)),
      voting_key_(key_seed),
      identity_key_(key_seed),
      record_file_(record_file),
      rules_(record_file.get_newest_record(), make_genesis_certificate(dependencies_.context.chain)),
      is_genesis_member_(std::ranges::count(dependencies_.context.chain.genesis.membership.validators,
                                            voting_key_.get_public_key(), &ValidatorMember::voting_key) != 0),
      record_queue_(dependencies_.context.runtime.scheduler.create_job_queue("voting-record", 1)) {
  dependencies_.follower.restore_state(rules_.get_record().view, rules_.get_record().lock);
  if (const auto& restored = record_file.get_restored_record()) {
    dependencies_.follower.restore_state(restored->view, restored->lock);
  }
  if (is_past_first_ballot()) rules_.discard_unused_record();
  if (record_file.get_newest_record() == rules_.get_record()) view_requests_ = record_file.get_view_requests();
}

void Voter::advance() {
  dependencies_.follower.offer_lock_proofs(record_file_.get_initial_record(), rules_.get_record());
  if (const auto& record = record_file_.get_initial_record()) {
    dependencies_.follower.get_lock_claims().offer_claim(*record, identity_key_);
  }
  end_relay_bypass();
  apply_restart_rules();
  if (adopt_lock_proof()) write_and_sign(std::nullopt);
  consider_proposals();
  consider_join();
}

bool Voter::adopt_lock_proof() {
  return std::ranges::any_of(dependencies_.follower.get_lock_proofs().get_proofs(),
                             [this](const auto& entry) { return rules_.adopt_lock_proof(entry.second); });
}

bool Voter::is_past_first_ballot() const {
  return dependencies_.follower.get_highest_certificate().vote.rank != Rank{} ||
         (is_genesis_member_ && dependencies_.context.chain.membership.epoch != 0);
}

void Voter::apply_restart_rules() {
  const Follower& follower = dependencies_.follower;
  spdlog::logger& logger = dependencies_.context.runtime.logger;
  const RestartChallenge& challenge = follower.get_challenge();
  if (is_past_first_ballot()) rules_.discard_unused_record();
  if (follower.is_first_process()) rules_.rejoin_as_first_process();
  if (const auto& finality = follower.get_finality_certificate();
      finality && rules_.rejoin_by_finality(challenge, *finality)) {
    logger.info("recovered at rank ({}, {})", finality->vote.rank.view, finality->vote.rank.round);
    write_and_sign(std::nullopt);
  }
  const std::optional<PendingJoin>& pending = follower.get_pending_join();
  rules_.update_views(follower.get_highest_certificate().vote.rank.view,
                      pending ? pending->request.join.view : follower.get_certified_view());
  if (const auto& certificate = follower.get_view_certificate();
      certificate && !pending && rules_.rejoin_by_view_certificate(challenge, certificate->join)) {
    logger.info("voting from view {} on the strength of the voting record", certificate->join.view);
  }
}

void Voter::apply_recovery(const HaltRecovery& recovery) {
  if (!rules_.rejoin_by_recovery(recovery, record_file_.get_restored_record())) return;
  dependencies_.context.runtime.logger.warn("voting above view {}, as a recovery authorizes", recovery.view_floor);
  adopt_lock_proof();
  write_and_sign(std::nullopt);
}

void Voter::consider_proposals() {
  const Follower& follower = dependencies_.follower;
  if (rules_.is_abstaining()) return;
  for (const auto& [round, entry] : follower.get_proposals()) {
    const Vote& vote = entry->vote;
    if (entry->stage != ProposalPool::Stage::verified || running_job_count_ >= running_job_count_max ||
        vote.rank <= std::max(decided_rank_, follower.get_highest_certificate().vote.rank)) {
      continue;
    }
    const std::optional<Status> status = dependencies_.follower.apply_voting_rules(rules_, *entry);
    if (!status) continue;
    is_refusing_by_lock_ = !*status && (is_refusing_by_lock_ || status->error().code == "lock_not_extended");
    if (*status) {
      record_trace_event("proposal_verified", get_trace_key(entry->digest.bytes));
      ++vote_count_;
      view_requests_.clear();
      write_and_sign(entry->digest);
    } else {
      dependencies_.on_refused(status->error());
      if (status->error().code == "view_left") report_joined_view();
    }
    decided_rank_ = vote.rank;
  }
}

void Voter::report_joined_view() {
  ConsensusContext& context = dependencies_.context;
  if (view_requests_.empty() || context.get_time() < next_view_report_time_) return;
  next_view_report_time_ = context.get_time() + view_report_interval;
  context.links.send_to_upstreams(encode_consensus_message(ViewReport{view_requests_}));
}

bool Voter::is_stalled() {
  const Follower& follower = dependencies_.follower;
  const TimePoint now = dependencies_.context.get_time();
  const Rank highest_rank = follower.get_highest_certificate().vote.rank;
  // A certificate of an earlier view may be old, so it does not count as progress.
  if (highest_rank.view >= stall_view_) stall_start_.reset();
  if (!stall_start_) {
    stall_start_ = now;
    stall_view_ = follower.get_pending_join()->request.join.view;
  }
  // A new chain has no running validators to wait for.
  const bool is_new_chain =
      rules_.get_record().get_epoch() == 0 && highest_rank == Rank{} && rules_.get_record().last_vote_rank == Rank{};
  return is_new_chain || now >= *stall_start_ + dependencies_.context.settings.mass_restart_timeout;
}

void Voter::consider_join() {
  Follower& follower = dependencies_.follower;
  const std::optional<PendingJoin>& pending = follower.get_pending_join();
  if (!pending || !pending->is_base_verified || running_job_count_ >= running_job_count_max) return;
  const Join& join = pending->request.join;
  const std::pair attempt(join.view, pending->request.attempt);
  if (attempt <= decided_join_) return;
  // An abstaining validator signs only a Join that lets it vote, or the view could start without a voting quorum.
  const bool is_needed = is_stalled() && follower.get_challenge().is_covered_by(join.challenge_root);
  const bool is_endorsed = !pending->request.endorsements.empty();
  awaits_endorsements_ = is_needed && !is_endorsed && rules_.has_record() && join_count_ == 0;
  const Status status = rules_.accept_join(join, is_needed && is_endorsed);
  if (!status && status.error().code == "abstaining") return;
  decided_join_ = attempt;
  if (status) {
    ++join_count_;
    view_requests_ = pending->request.view_requests;
    next_view_report_time_ = dependencies_.context.get_time() + view_report_interval;
    rules_.adopt_endorsed_base(pending->request.base);
    write_and_sign(pending->digest);
  } else {
    dependencies_.context.runtime.logger.debug("refused to join view {}: {}", join.view, status.error().message);
    follower.refuse_join(rules_.get_record().view);
    if (status.error().code == "view_left") report_joined_view();
  }
}

void Voter::write_and_sign(std::optional<Hash> digest) {
  if (dependencies_.discarder.has_started()) return;
  dependencies_.discarder.forbid_discard();
  std::optional<VotingRecord> record;
  if (queued_record_ != rules_.get_record()) record = queued_record_ = rules_.get_record();
  ++running_job_count_;
  // The queue has one thread, so a job without a write of its own still follows the write that covers it.
  run_job(
      record_queue_,
      [this, record = std::move(record), view_requests = view_requests_, digest] {
        if (record) record_file_.write_record(*record, view_requests);
        return digest ? voting_key_.sign_uncompressed(digest->bytes) : BlsUncompressedSignature{};
      },
      [this, digest](const BlsUncompressedSignature& signature) {
        --running_job_count_;
        if (digest) publish_signature(*digest, signature);
        advance();
      });
}

const ProposalPool::Entry* Voter::find_proposal(const Hash& digest) const {
  for (const auto& [round, entry] : dependencies_.follower.get_proposals()) {
    if (entry->digest == digest) return entry.get();
  }
  return nullptr;
}

bool Voter::may_bypass_relays() const {
  return dependencies_.follower.are_relays_bypassed() && dependencies_.aggregators.is_reliable();
}

void Voter::publish_signature(const Hash& digest, const BlsUncompressedSignature& signature) {
  record_trace_event("vote_sent", get_trace_key(digest.bytes));
  SentSignature sent{.digest = digest, .signature = signature, .time = dependencies_.context.get_time()};
  if (const auto earlier = std::ranges::find(sent_signatures_, digest, &SentSignature::digest);
      earlier != sent_signatures_.end()) {
    sent.aggregator = earlier->aggregator;
    sent_signatures_.erase(earlier);
  }
  if (const ProposalPool::Entry* proposal = find_proposal(digest)) {
    sent.proposal_time = proposal->arrival_time;
    sent.bypasses_relays = proposal->bypasses_relays && may_bypass_relays();
  }
  // The aggregator is first because its path is the shortest.
  send_to_aggregator(sent);
  if (sent_signatures_.size() == sent_signature_count_max) sent_signatures_.pop_front();
  sent_signatures_.push_back(sent);
  if (!sent.bypasses_relays) send_signature(sent, false);
}

void Voter::end_relay_bypass() {
  if (may_bypass_relays()) return;
  for (SentSignature& sent : sent_signatures_) {
    if (!std::exchange(sent.bypasses_relays, false)) continue;
    const ProposalPool::Entry* proposal = find_proposal(sent.digest);
    if (proposal == nullptr || proposal->vote.rank <= dependencies_.follower.get_highest_certificate().vote.rank)
      continue;
    sent.time = dependencies_.context.get_time();
    send_signature(sent, false);
  }
}

VoteBatch Voter::make_batch(const SentSignature& sent, bool is_individual) const {
  const ConsensusContext& context = dependencies_.context;
  return {sent.digest,
          {{.group = context.topology.get_group(context.self.index),
            .members = context.topology.get_member_bit(context.self.index),
            .signature = sent.signature,
            .is_individual = is_individual}}};
}

void Voter::send_to_aggregator(SentSignature& sent) const {
  const std::optional<NodeId> aggregator = dependencies_.aggregators.get_aggregator();
  if (!aggregator || sent.aggregator.value_or(*aggregator) != aggregator) return;
  sent.aggregator = aggregator;
  dependencies_.aggregators.note_vote(sent.digest, sent.proposal_time);
  dependencies_.context.send(*aggregator, make_batch(sent, false));
}

void Voter::send_signature(const SentSignature& sent, bool is_individual) {
  ConsensusContext& context = dependencies_.context;
  const bool is_relay = context.topology.is_relay(context.self);
  if (is_relay) {
    const Status status =
        dependencies_.follower.get_aggregator().add_votes(context.self, make_batch(sent, is_individual));
    PROOFLEDGER_ASSERT(status, "own vote was refused: {}", status.error().message);
  }
  for (const NodeId peer : context.links.get_upstreams()) {
    // A relay's producers get its vote within its aggregate.
    if (peer.role == NodeRole::aggregator || (is_relay && peer.role == NodeRole::producer)) continue;
    context.send(peer, make_batch(sent, is_individual || !dependencies_.upstreams.is_home(peer)));
  }
}

void Voter::resend_signatures(NodeId peer) {
  for (const BallotId& ballot : dependencies_.follower.get_sync_state().ballots) {
    const auto sent = std::ranges::find(sent_signatures_, ballot.digest, &SentSignature::digest);
    if (sent == sent_signatures_.end()) continue;
    if (peer.role == NodeRole::aggregator) {
      send_to_aggregator(*sent);
    } else {
      dependencies_.context.send(peer, make_batch(*sent, true));
    }
  }
}

void Voter::handle_tallies(const std::vector<Tally>& tallies) {
  const TimePoint now = dependencies_.context.get_time();
  const Rank certified_rank = dependencies_.follower.get_highest_certificate().vote.rank;
  if (std::exchange(tally_certified_rank_, certified_rank) != certified_rank) uncounted_since_.reset();
  for (const Tally& tally : tallies) {
    const auto sent = std::ranges::find(sent_signatures_, tally.digest, &SentSignature::digest);
    if (sent == sent_signatures_.end()) continue;
    if (tally.counted.contains(dependencies_.context.self.index)) {
      uncounted_since_.reset();
    } else if (now >= sent->time + resend_age) {
      send_signature(*sent, true);
      uncounted_since_ = std::min(uncounted_since_.value_or(sent->time), sent->time);
      if (now >= *uncounted_since_ + omission_age) dependencies_.upstreams.note_omission();
    }
  }
}

ConsensusState Voter::get_consensus_state() const {
  static_assert(extension_header_count_max <= locked_link_count_max);
  const std::optional<VotingRecord>& restored = record_file_.get_restored_record();
  const bool uses_restored =
      !rules_.has_record() && restored && restored->get_epoch() == rules_.get_record().get_epoch();
  const VotingRecord& locks = uses_restored ? *restored : rules_.get_record();
  const StoredFinality stored = get_stored_finality(dependencies_.follower.get_headers().get_store());
  return {.highest_certificate = dependencies_.follower.get_highest_certificate(),
          .previous_certificate = dependencies_.follower.get_previous_certificate(),
          .stored_epoch = std::max({stored.epoch, locks.get_epoch(), restored ? restored->get_epoch() : 0}),
          .final_height = stored.height,
          // Without an endorsed Join, the record may be rolled back, and must not make the validator a witness.
          .has_record = rules_.has_record() && (!rules_.is_abstaining() || join_count_ != 0),
          .is_abstaining = rules_.is_abstaining(),
          .view = rules_.get_record().view,
          .last_vote_view = rules_.get_record().last_vote_rank.view,
          .locked_rank = locks.locked_rank,
          .locked_block = {get_block_key(locks.locked_block), locks.locked_links},
          .custody_generation_min = rules_.get_record().custody_generation_min};
}

void Voter::add_status(NodeStatus& status) const {
  status.numbers["view"] = std::max(rules_.get_record().view, dependencies_.follower.get_certified_view());
  status.numbers["abstaining"] = rules_.is_abstaining() ? 1 : 0;
  status.numbers["has_voting_record"] = rules_.has_record() ? 1 : 0;
  status.numbers["awaits_holders"] = rules_.is_abstaining() && awaits_endorsements_ ? 1 : 0;
  status.numbers["awaits_locked_block"] = is_refusing_by_lock_ ? 1 : 0;
  const ConsensusContext& context = dependencies_.context;
  status.numbers["validator_stake"] = context.chain.membership.validators[context.self.index].stake;
  status.numbers["votes_total"] = vote_count_;
  status.numbers["joins_total"] = join_count_;
  status.numbers["last_vote_height"] = rules_.get_record().locked_block.height;
}

}  // namespace proofledger
