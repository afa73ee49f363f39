#include "chain/release_quorum.hpp"

#include <algorithm>

namespace proofledger {

size_t compute_release_count(const Membership& membership) {
  const size_t holder_count = count_holders(membership);
  return (holder_count + (holder_count - 1) / 3) / 2 + 1;
}

size_t compute_read_count(const Membership& membership) {
  const size_t holder_count = count_holders(membership);
  return holder_count + ((holder_count - 1) / 3) + 1 - compute_release_count(membership);
}

bool has_release_quorum(const Membership& membership, std::span<const uint32_t> holder_indexes) {
  const auto get_domain = [&](uint32_t index) { return membership.producers[index].failure_domain; };
  return holder_indexes.size() >= compute_release_count(membership) &&
         std::ranges::adjacent_find(holder_indexes, std::not_equal_to(), get_domain) != holder_indexes.end();
}

size_t count_handover_signers_min(const ChainContext& chain, const BlockHeader& header) {
  return header.next_membership_hash == chain.membership_hash ? 0 : compute_release_count(chain.membership);
}

}  // namespace proofledger
