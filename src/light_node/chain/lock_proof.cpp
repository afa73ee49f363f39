#include "chain/lock_proof.hpp"

namespace proofledger {

Status verify_lock_proof(const ChainContext& chain, const LockProof& proof) {
  const auto& [key, links] = proof.block;
  const BlockKey order_tip = get_block_key(proof.justify.vote.tip);
  if (links.size() > locked_link_count_max || list_linked_keys(key, links).back() != order_tip) {
    return make_error(
        "custody_block_mismatch",
        "lock proof has {} links from height {}, expected at most {} that end at the order tip at height {}",
        links.size(), key.height, locked_link_count_max, order_tip.height);
  }
  return verify_custody_certificate(chain, {order_tip, proof.attestations, proof.generation});
}

}  // namespace proofledger
