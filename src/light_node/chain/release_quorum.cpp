#include "chain/release_quorum.hpp"

#include <algorithm>

namespace proofledger {

size_t compute_release_count(const Membership& membership) {
  const size_t holder_count = count_holders(membership);
  const size_t release_count = (holder_count + (holder_count - 1) / 3) / 2 + 1;
  const size_t signer_count = membership.custody_policy.signer_count_min;
  // A policy below the default asks for receipts with that few holders.
  const bool is_policy_weak = signer_count < make_default_custody_policy(membership.producers).signer_count_min;
  return is_policy_weak ? std::min(release_count, signer_count) : release_count;
}

}  // namespace proofledger
