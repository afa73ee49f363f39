#include "chain/copy_guarantee.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr uint32_t guaranteed_copy_count_min = 3;

/// Under a third of the holders, but at least one.
uint32_t count_tolerated_faults(const Membership& membership) {
  return (std::max(count_holders(membership), 4U) - 1) / 3;
}

uint32_t count_guaranteed_copies(const Membership& membership) {
  const uint32_t signer_count = membership.custody_policy.signer_count_min;
  return signer_count - std::min(signer_count, count_tolerated_faults(membership));
}

}  // namespace

uint32_t count_holders(const Membership& membership) {
  return static_cast<uint32_t>(std::ranges::count(membership.producers, false, &ProducerMember::is_vacant));
}

uint32_t count_required_signers(const Membership& membership) {
  return count_tolerated_faults(membership) + guaranteed_copy_count_min;
}

Status check_copy_guarantee(const Membership& membership) {
  if (count_guaranteed_copies(membership) >= guaranteed_copy_count_min) return {};
  const uint32_t required_count = count_required_signers(membership);
  return make_error("custody_too_weak",
                    "with {} signers among {} holders, {} of them faulty, a final block has {} copies, expected at "
                    "least {}; that takes --custody-holders {}, and {} or more holders so that one may be down",
                    membership.custody_policy.signer_count_min, count_holders(membership),
                    count_tolerated_faults(membership), count_guaranteed_copies(membership), guaranteed_copy_count_min,
                    required_count, required_count + 1);
}

Status check_copy_guarantee(const Membership& current, const Membership& next) {
  const bool is_guarantee_kept = count_guaranteed_copies(next) >= count_guaranteed_copies(current);
  return is_guarantee_kept ? Status() : check_copy_guarantee(next);
}

uint32_t select_signer_count(const Membership& current, const Membership& next) {
  const uint32_t signer_count = next.custody_policy.signer_count_min;
  if (count_holders(next) <= count_holders(current)) return signer_count;
  return std::max(signer_count, std::min(count_required_signers(next), count_holders(current)));
}

}  // namespace proofledger
