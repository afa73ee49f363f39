#pragma once

#include "chain/certificate.hpp"
#include "chain/membership_delta.hpp"

namespace proofledger {

/// Leads from the epoch delta.epoch to the next one.
struct Handover {
  MembershipDelta delta;
  /// Has exactly one header, the epoch's last, and a certificate of that epoch's validators.
  FinalityProof finality;
};

/// Returns true if `header` is the last one of the epoch of `chain`.
inline bool is_last_of_epoch(const ChainContext& chain, const BlockHeader& header) {
  return header.epoch == chain.membership.epoch && header.next_membership_hash != chain.membership_hash;
}

/// Checks that the validators of `chain` finalized a header that names the result of the delta, and returns the next
/// epoch's context. Governance signatures and proofs of possession are not repeated: the block's proof covered them.
Result<std::shared_ptr<const ChainContext>> verify_handover(const ChainContext& chain, const Handover& handover);

}  // namespace proofledger
