#include "consensus/lock_claim_pool.hpp"

namespace proofledger {
namespace {

constexpr Duration offer_interval = 500ms;
constexpr Duration forwarding_interval_min = offer_interval / 2;

}  // namespace

void LockClaimPool::offer_claim(const VotingRecord& record, const SigningKey& identity_key) {
  const Vote& highest = certificates_.get_highest().vote;
  // Without a header hash, the lock is from a recovery, to which a lying validator can report a block without custody.
  if (record.lock_proof || !has_header_hash(record.locked_block) || record.get_epoch() != highest.epoch ||
      record.locked_rank <= highest.rank || record.locked_block.height <= get_commit_tip(highest).height ||
      context_.get_time() < next_offer_time_) {
    return;
  }
  next_offer_time_ = context_.get_time() + offer_interval;
  LockClaim claim{highest.rank, context_.self.index, {get_block_key(record.locked_block), record.locked_links}};
  claim.signature = identity_key.sign(hash_lock_claim(context_.chain, claim).bytes);
  context_.links.send_to_upstreams(encode_consensus_message(claim));
}

bool LockClaimPool::is_new(const LockClaim& claim) const {
  return claim.highest_rank == certificates_.get_highest_rank() &&
         !(is_current() && claims_.contains(claim.validator_index));
}

Status LockClaimPool::add_claim(const LockClaim& claim) {
  const ChainContext& chain = context_.chain;
  const NodeId validator = make_validator_id(claim.validator_index);
  if (!chain.is_member(validator) || claim.block.links.size() > locked_link_count_max ||
      !verify_signature(chain.get_identity_key(validator), hash_lock_claim(chain, claim).bytes, claim.signature)) {
    return make_error("lock_claim_invalid",
                      "the lock claim of {} has over {} links, or is not signed by that validator",
                      format_node_id(validator), locked_link_count_max);
  }
  if (std::exchange(rank_, claim.highest_rank) != claim.highest_rank) {
    claims_.clear();
    blocks_.clear();
  }
  claims_[claim.validator_index] = {claim};
  ClaimedBlock& block = blocks_[claim.block.key];
  block.stake += chain.membership.validators[claim.validator_index].stake;
  const std::vector<BlockKey> keys = list_linked_keys(claim.block.key, claim.block.links);
  block.descendants.insert(keys.begin() + 1, keys.end());
  return {};
}

void LockClaimPool::forward_claim(uint32_t validator_index) {
  const auto stored = claims_.find(validator_index);
  if (!is_current() || stored == claims_.end() || context_.get_time() < stored->second.next_forwarding_time) return;
  stored->second.next_forwarding_time = context_.get_time() + forwarding_interval_min;
  context_.links.send_to_upstreams(encode_consensus_message(stored->second.claim));
}

std::vector<BlockKey> LockClaimPool::list_blocks() const {
  std::vector<BlockKey> keys;
  if (!is_current()) return keys;
  for (const auto& [key, block] : blocks_) {
    uint64_t locked_stake = block.stake;
    for (const BlockKey& descendant : block.descendants) {
      if (const auto claimed = blocks_.find(descendant); claimed != blocks_.end())
        locked_stake += claimed->second.stake;
    }
    if (!context_.chain.is_quorum(context_.chain.total_stake - locked_stake)) keys.push_back(key);
  }
  return keys;
}

}  // namespace proofledger
