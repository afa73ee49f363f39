#include "availability/answer_quorums.hpp"

#include <algorithm>

#include "chain/release_quorum.hpp"

namespace proofledger {

AnswerQuorums compute_answer_quorums(const Membership& membership) {
  const auto holder_count =
      static_cast<size_t>(std::ranges::count(membership.producers, false, &ProducerMember::is_vacant));
  const size_t fault_count = (holder_count - 1) / 3;
  const size_t signer_count = membership.custody_policy.signer_count_min;
  const size_t release_count = compute_release_count(membership);
  const size_t byzantine_safe_count = holder_count + fault_count + 1 - release_count;
  const size_t available_count = holder_count - std::max(fault_count, (holder_count + 3) / 4);
  // Intersects every release quorum and every custody certificate.
  const size_t crash_safe_count = holder_count + 1 - std::min(release_count, signer_count);
  return {holder_count, release_count, std::max(crash_safe_count, std::min(byzantine_safe_count, available_count))};
}

}  // namespace proofledger
