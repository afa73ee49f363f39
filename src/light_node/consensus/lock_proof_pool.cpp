#include "consensus/lock_proof_pool.hpp"

namespace proofledger {
namespace {

constexpr Duration forwarding_interval_min = 200ms;
constexpr Duration broadcast_interval = 1s;

}  // namespace

bool LockProofPool::is_current(const Rank& justify_rank) const {
  return justify_rank == certificates_.get_highest_rank() || certificates_.is_previous_rank(justify_rank);
}

bool LockProofPool::is_new(const LockProof& proof) const {
  const auto known = proofs_.find(proof.justify.vote.rank);
  return proof.justify.vote.epoch == context_.chain.membership.epoch && is_current(proof.justify.vote.rank) &&
         (known == proofs_.end() || known->second.block.links.size() < proof.block.links.size());
}

void LockProofPool::add_proof(const LockProof& proof) {
  if (!is_new(proof)) return;
  proofs_[proof.justify.vote.rank] = proof;
  next_broadcast_time_ = TimePoint::min();
}

void LockProofPool::run_maintenance() {
  std::erase_if(proofs_, [this](const auto& entry) { return !is_current(entry.first); });
  const TimePoint now = context_.get_time();
  if (now < next_forwarding_time_) return;
  const bool is_broadcast_due = !proofs_.empty() && now >= next_broadcast_time_;
  if (!std::exchange(is_forwarding_due_, false) && !is_broadcast_due) return;
  next_forwarding_time_ = now + forwarding_interval_min;
  if (is_broadcast_due) next_broadcast_time_ = now + broadcast_interval;
  for (const auto& [rank, proof] : proofs_) {
    const SharedBytes message = encode_consensus_message(proof);
    context_.links.send_to_upstreams(message);
    if (is_broadcast_due) context_.links.send_down(message, context_.self);
  }
}

std::vector<BlockKey> LockProofPool::list_blocks() const {
  std::vector<BlockKey> blocks;
  for (const auto& [rank, proof] : proofs_) {
    if (!is_current(rank)) continue;
    std::ranges::copy(list_linked_keys(proof.block.key, proof.block.links), std::back_inserter(blocks));
  }
  return blocks;
}

}  // namespace proofledger
