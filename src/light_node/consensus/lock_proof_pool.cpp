#include "consensus/lock_proof_pool.hpp"

namespace proofledger {
namespace {

constexpr Duration forwarding_interval_min = 200ms;

}  // namespace

bool LockProofPool::is_current(const Rank& justify_rank) const {
  return justify_rank == certificates_.get_highest_rank() || certificates_.is_previous_rank(justify_rank);
}

bool LockProofPool::is_new(const LockProof& proof) const {
  const auto known = proofs_.find(proof.justify.vote.rank);
  return is_current(proof.justify.vote.rank) &&
         (known == proofs_.end() || known->second.block.links.size() < proof.block.links.size());
}

void LockProofPool::add_proof(const LockProof& proof) {
  if (!is_new(proof)) return;
  proofs_[proof.justify.vote.rank] = proof;
  request_forwarding();
}

void LockProofPool::run_maintenance() {
  std::erase_if(proofs_, [this](const auto& entry) { return !is_current(entry.first); });
  if (context_.get_time() < next_forwarding_time_ || !std::exchange(is_forwarding_due_, false)) return;
  next_forwarding_time_ = context_.get_time() + forwarding_interval_min;
  for (const auto& [rank, proof] : proofs_) context_.links.send_to_upstreams(encode_consensus_message(proof));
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
