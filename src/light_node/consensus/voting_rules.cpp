#include "consensus/voting_rules.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace proofledger {
namespace {

Status check_extends_justify(const Vote& vote, const Vote& justify, const ChainEvidence& evidence) {
  if (evidence.is_ancestor(get_commit_tip(justify), vote.justify_tip)) return {};
  return make_error("justify_not_extended", "commit tip at height {} does not extend the justify's at height {}",
                    vote.justify_tip.height, get_commit_tip(justify).height);
}

// The justify's own range was verified by the honest validators of its quorum.
Status check_proof_and_custody(const Vote& vote, const Vote& justify, const ChainEvidence& evidence,
                               uint64_t generation_min) {
  if (evidence.is_range_verified(get_commit_tip(justify), vote.justify_tip, generation_min)) return {};
  return make_error(
      "range_unverified",
      "blocks after height {} up to {} lack a verified proof, or a custody certificate of at least generation {}",
      get_commit_tip(justify).height, vote.justify_tip.height, generation_min);
}

bool locks_new_block(const Vote& vote, const Vote& justify) {
  return justify.rank.view == vote.rank.view && vote.justify_tip != get_commit_tip(justify);
}

// A new leader finds the locked block by fetching the chain down from that order tip.
Status check_order_tip_custody(const Vote& vote, const Vote& justify, const ChainEvidence& evidence) {
  if (!locks_new_block(vote, justify) || evidence.find_custody(get_block_key(justify.tip)) != nullptr) return {};
  return make_error("custody_missing", "the justify's order tip at height {} has no verified custody certificate",
                    justify.tip.height);
}

bool contains_block(std::span<const BlockKey> keys, const BlockReference& block) {
  return std::ranges::count(keys, get_block_key(block)) != 0;
}

/// `proposal` must lock a new block, and have passed check_order().
LockProof make_lock_proof(const Proposal& proposal, const QuorumCertificate& justify,
                          const CustodyCertificate& custody) {
  LockProof proof{
      justify, {get_block_key(proposal.commit_tip), proposal.links}, custody.attestations, custody.generation};
  proof.block.links.resize(std::min<size_t>(proposal.links.size(), custody.block.height - proposal.commit_tip.height));
  return proof;
}

}  // namespace

Status check_evidence(const Vote& vote, const Vote& justify, const ChainEvidence& evidence, uint64_t generation_min) {
  PROOFLEDGER_RETURN_IF_ERROR(check_proof_and_custody(vote, justify, evidence, generation_min));
  return check_order_tip_custody(vote, justify, evidence);
}

Status check_order(const Proposal& proposal) {
  const std::vector<BlockKey> keys = list_ordered_keys(proposal);
  const Vote& justify = proposal.justify.vote;
  const bool may_drop_blocks =
      proposal.rank.round > justify.rank.round + 1 && proposal.commit_tip == get_commit_tip(justify);
  if (justify.rank.view != proposal.rank.view || may_drop_blocks || contains_block(keys, justify.tip)) return {};
  return make_error("order_not_extended",
                    "the justify's order tip at height {} is not among the ordered heights {} to {}",
                    justify.tip.height, keys.front().height, keys.back().height);
}

Status check_justify_is_recent(const Vote& vote, const Join& view_join) {
  const bool is_in_view = vote.justify_rank.view == vote.rank.view;
  const bool is_base = vote.justify_rank == view_join.base_rank;
  const uint64_t justify_round = is_in_view ? vote.justify_rank.round : 0;
  if (view_join.view == vote.rank.view && (is_in_view || is_base) && vote.rank.round > justify_round &&
      vote.rank.round - justify_round <= pipeline_depth) {
    return {};
  }
  return make_error("justify_not_recent", "rank ({}, {}) cannot follow a justify of rank ({}, {})", vote.rank.view,
                    vote.rank.round, vote.justify_rank.view, vote.justify_rank.round);
}

VotingRules::VotingRules(std::optional<VotingRecord> record, const QuorumCertificate& genesis_certificate)
    : has_record_(record.has_value()),
      is_epoch_left_(record && record->get_epoch() > genesis_certificate.vote.epoch),
      is_record_unused_(record && is_record_unused(*record)),
      record_(record && record->get_epoch() == genesis_certificate.vote.epoch
                  ? std::move(*record)
                  : VotingRecord{.lock = genesis_certificate,
                                 .custody_generation_min = record ? record->custody_generation_min : 0}) {}

Status VotingRules::accept_vote(const Vote& vote, const Proposal& proposal, const QuorumCertificate& justify,
                                const Join& view_join, const ChainEvidence& evidence) {
  PROOFLEDGER_ASSERT(vote.justify_rank == justify.vote.rank && vote.justify_tip == proposal.commit_tip,
                     "vote of round {} does not name its justify and commit tip", vote.rank.round);
  PROOFLEDGER_RETURN_IF_ERROR(check_not_abstaining());
  PROOFLEDGER_RETURN_IF_ERROR(check_view_not_left(vote.rank.view));
  PROOFLEDGER_RETURN_IF_ERROR(check_rank_above_last_vote(vote));
  PROOFLEDGER_RETURN_IF_ERROR(check_justify_is_recent(vote, view_join));
  PROOFLEDGER_RETURN_IF_ERROR(check_order(proposal));
  PROOFLEDGER_RETURN_IF_ERROR(check_extends_justify(vote, justify.vote, evidence));
  PROOFLEDGER_RETURN_IF_ERROR(check_extends_lock(vote, evidence));
  PROOFLEDGER_RETURN_IF_ERROR(check_extends_last_vote(vote, list_ordered_keys(proposal), evidence));
  PROOFLEDGER_RETURN_IF_ERROR(check_evidence(vote, justify.vote, evidence, record_.custody_generation_min));
  raise_view(vote.rank.view);
  raise_lock(justify);
  if (vote.justify_rank.view == vote.rank.view) lock_block(vote.justify_tip, vote.rank, proposal.links);
  if (const CustodyCertificate* custody = evidence.find_custody(get_block_key(justify.vote.tip));
      custody != nullptr && locks_new_block(vote, justify.vote)) {
    record_.lock_proof = make_lock_proof(proposal, justify, *custody);
  } else if (record_.lock_proof && record_.locked_block == get_commit_tip(record_.lock.vote)) {
    record_.lock_proof.reset();
  }
  record_.last_vote_rank = vote.rank;
  record_.last_vote_tip = vote.tip;
  return {};
}

Status VotingRules::accept_join(const Join& join, bool is_stalled) {
  PROOFLEDGER_RETURN_IF_ERROR(check_view_not_left(join.view));
  PROOFLEDGER_RETURN_IF_ERROR(check_one_incarnation_per_view(join));
  PROOFLEDGER_RETURN_IF_ERROR(check_base_reaches_lock(join));
  PROOFLEDGER_RETURN_IF_ERROR(check_may_sign_join(is_stalled));
  raise_view(join.view);
  record_.leader_incarnation = join.leader_incarnation;
  joined_view_ = join.view;
  return {};
}

// A rolled-back record would otherwise let the validator vote in a later view whose base is not endorsed.
void VotingRules::adopt_endorsed_base(const QuorumCertificate& base) {
  if (!is_abstaining_) return;
  raise_lock(base);
  lock_block(get_commit_tip(base.vote), base.vote.rank, {});
}

void VotingRules::discard_unused_record() {
  if (is_record_unused_ && is_abstaining_) has_record_ = false;
}

void VotingRules::rejoin_as_first_process() {
  if (is_epoch_left_) return;
  has_record_ = true;
  is_abstaining_ = false;
  is_recovered_ = true;
}

bool VotingRules::rejoin_by_finality(const RestartChallenge& challenge, const QuorumCertificate& finality_certificate) {
  if (is_recovered_ || is_epoch_left_ || !challenge.is_confirmed_by(finality_certificate)) return false;
  adopt_finality(finality_certificate);
  has_record_ = true;
  is_abstaining_ = false;
  is_recovered_ = true;
  return true;
}

// The view floor keeps every forgotten promise not to vote below a view, and the locks stand in for the forgotten ones.
bool VotingRules::rejoin_by_recovery(const HaltRecovery& recovery, const std::optional<VotingRecord>& restored_record) {
  if (!is_abstaining_ || is_epoch_left_) return false;
  if (!has_record_ && restored_record && restored_record->get_epoch() == record_.get_epoch()) {
    record_.lock_proof = restored_record->lock_proof;
  }
  const Vote& lock = recovery.lock.vote;
  const auto& [key, links] = recovery.locked_block;
  if (record_.locked_rank <= lock.rank || record_.locked_block.height < key.height) {
    const BlockReference& commit_tip = get_commit_tip(lock);
    // This is the highest rank of a vote that the lock can justify.
    lock_block(key.height == commit_tip.height ? commit_tip : BlockReference{key.height, {}, key.ordering_id},
               {lock.rank.view, lock.rank.round + pipeline_depth}, links);
  }
  if (recovery.starts_generation) require_generation(recovery.view_floor);
  raise_view(recovery.view_floor);
  raise_lock(recovery.lock);
  has_record_ = true;
  is_abstaining_ = false;
  return true;
}

void VotingRules::require_generation(uint64_t number) {
  record_.custody_generation_min = std::max(record_.custody_generation_min, number);
}

bool VotingRules::adopt_lock_proof(const LockProof& proof) {
  const auto covers_lock = [this](const LockProof& candidate) {
    return contains_block(list_linked_keys(candidate.block.key, candidate.block.links), record_.locked_block);
  };
  if (is_abstaining_ || !covers_lock(proof) || (record_.lock_proof && covers_lock(*record_.lock_proof))) return false;
  record_.lock_proof = proof;
  return true;
}

void VotingRules::release_lost_block(const HaltRecovery& recovery) {
  const Vote& lock = recovery.lock.vote;
  if (record_.view >= recovery.view_floor || record_.lock.vote.rank > lock.rank ||
      record_.locked_block.height <= recovery.locked_block.key.height) {
    return;
  }
  record_.locked_rank = {};
  lock_block(get_commit_tip(lock), lock.rank, {});
}

void VotingRules::adopt_finality(const QuorumCertificate& finality_certificate) {
  const Vote& vote = finality_certificate.vote;
  raise_view(vote.rank.view);
  raise_lock(finality_certificate);
  lock_block(get_commit_tip(vote), vote.rank, {});
  if (vote.rank > record_.last_vote_rank) {
    record_.last_vote_rank = vote.rank;
    record_.last_vote_tip = vote.tip;
  }
}

// A view certificate alone does not make an old disk safe, because it does not restore the locked block. So the rule is
// reserved for a validator that already had to rely on its record to sign this view's Join. Any other waits for (a).
bool VotingRules::rejoin_by_view_certificate(const RestartChallenge& challenge, const Join& view_join) {
  if (!is_abstaining_ || view_join.view != joined_view_ || !challenge.is_covered_by(view_join.challenge_root)) {
    return false;
  }
  is_abstaining_ = false;
  is_record_unused_ = false;
  awaits_first_certificate_ = true;
  return true;
}

// The holders' locks stand in for a rolled-back one only in a view whose Join is endorsed. Its first certificate
// extends them, so later views are safe.
void VotingRules::update_views(View certified_view, View latest_view) {
  if (certified_view >= joined_view_ || is_recovered_) awaits_first_certificate_ = false;
  if (!awaits_first_certificate_ || latest_view <= joined_view_) return;
  awaits_first_certificate_ = false;
  is_abstaining_ = true;
}

Status VotingRules::check_not_abstaining() const {
  if (!is_abstaining_) return {};
  return make_error("abstaining", "the restart challenge is not covered yet");
}

// A Join promises not to vote below its view, so no block can finalize there behind the new leader's back.
Status VotingRules::check_view_not_left(View view) const {
  if (view >= record_.view) return {};
  return make_error("view_left", "view {} is below the entered view {}", view, record_.view);
}

Status VotingRules::check_rank_above_last_vote(const Vote& vote) const {
  if (vote.rank > record_.last_vote_rank) return {};
  return make_error("rank_used", "rank ({}, {}) is not above the last vote ({}, {})", vote.rank.view, vote.rank.round,
                    record_.last_vote_rank.view, record_.last_vote_rank.round);
}

Status VotingRules::check_extends_lock(const Vote& vote, const ChainEvidence& evidence) const {
  if (vote.justify_rank >= record_.locked_rank || evidence.is_ancestor(record_.locked_block, vote.justify_tip))
    return {};
  return make_error("lock_not_extended", "commit tip at height {} does not extend the locked block at height {}",
                    vote.justify_tip.height, record_.locked_block.height);
}

// With K > 1, two proposals can share a justify. Without this check, both could be certified although they conflict.
Status VotingRules::check_extends_last_vote(const Vote& vote, std::span<const BlockKey> ordered_keys,
                                            const ChainEvidence& evidence) const {
  if (record_.last_vote_rank.view != vote.rank.view || record_.last_vote_rank <= vote.justify_rank ||
      contains_block(ordered_keys, record_.last_vote_tip) ||
      evidence.is_ancestor(record_.last_vote_tip, vote.justify_tip)) {
    return {};
  }
  return make_error("last_vote_not_extended", "tip at height {} does not extend the last vote at height {}",
                    vote.tip.height, record_.last_vote_tip.height);
}

// Mass restart: if a third of the stake restarts at once, no certificate can form to cover the challenges, so the
// records have to be trusted. An empty disk has lost its lock, and would let a view start below a final block.
Status VotingRules::check_may_sign_join(bool is_stalled) const {
  if (!is_abstaining_ || (has_record_ && is_stalled && !is_epoch_left_)) return {};
  return make_error("abstaining", "the chain is not stalled, or there is no voting record");
}

// Two certificates of one view share a signer, and so name the same process of the leader.
Status VotingRules::check_one_incarnation_per_view(const Join& join) const {
  if (join.view > record_.view ||
      (record_.leader_incarnation == join.leader_incarnation && record_.last_vote_rank.view < join.view)) {
    return {};
  }
  return make_error("view_used", "view {} has started, or was joined for another process of its leader", join.view);
}

Status VotingRules::check_base_reaches_lock(const Join& join) const {
  const Rank& lock_rank = record_.lock.vote.rank;
  if (join.base_rank >= lock_rank && join.base_rank.view < join.view) return {};
  return make_error("base_below_lock", "base ({}, {}) is below the lock ({}, {}) or not below view {}",
                    join.base_rank.view, join.base_rank.round, lock_rank.view, lock_rank.round, join.view);
}

void VotingRules::raise_view(View view) {
  if (view <= record_.view) return;
  record_.view = view;
  record_.leader_incarnation.reset();
}

void VotingRules::raise_lock(const QuorumCertificate& certificate) {
  if (certificate.vote.rank > record_.lock.vote.rank) record_.lock = certificate;
}

void VotingRules::lock_block(const BlockReference& block, const Rank& rank, const std::vector<BlockLink>& links) {
  if (rank <= record_.locked_rank) return;
  record_.locked_block = block;
  record_.locked_rank = rank;
  record_.locked_links = links;
}

}  // namespace proofledger
