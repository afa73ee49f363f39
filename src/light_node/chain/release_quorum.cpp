#include "chain/release_quorum.hpp"

namespace proofledger {

size_t compute_release_count(const Membership& membership) {
  const size_t holder_count = count_holders(membership);
  return (holder_count + (holder_count - 1) / 3) / 2 + 1;
}

size_t count_handover_signers_min(const ChainContext& chain, const BlockHeader& header) {
  return header.next_membership_hash == chain.membership_hash ? 0 : compute_release_count(chain.membership);
}

}  // namespace proofledger
