#include "chain/handover.hpp"

namespace proofledger {

Result<std::shared_ptr<const ChainContext>> verify_handover(const ChainContext& chain, const Handover& handover) {
  if (handover.finality.headers.size() != 1) {
    return make_error("handover_invalid", "hand-over has {} headers, expected 1", handover.finality.headers.size());
  }
  const BlockHeader& header = handover.finality.headers.front();
  if (header.epoch != chain.membership.epoch) {
    return make_error("epoch_mismatch", "hand-over has epoch {}, expected {}", header.epoch, chain.membership.epoch);
  }
  if (header.height <= chain.base_header.height) {
    return make_error("handover_invalid", "hand-over has height {}, expected over the epoch's base height {}",
                      header.height, chain.base_header.height);
  }
  PROOFLEDGER_RETURN_IF_ERROR(verify_finality_proof(chain, handover.finality));
  Membership membership = chain.membership;
  PROOFLEDGER_RETURN_IF_ERROR(apply_slot_updates(membership, handover.delta));
  return create_epoch_context(chain, std::move(membership), header);
}

}  // namespace proofledger
