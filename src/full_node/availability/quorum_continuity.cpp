#include "availability/quorum_continuity.hpp"

#include <algorithm>

#include "availability/answer_quorums.hpp"

namespace proofledger {

size_t count_answering_holders_min(const Membership& membership) {
  const AnswerQuorums quorums = compute_answer_quorums(membership);
  return std::max(quorums.release_count, quorums.read_count);
}

Status check_quorum_continuity(const Membership& current, const MembershipDelta& delta) {
  Membership next = current;
  if (!apply_slot_updates(next, delta)) return {};
  size_t retained_count = 0;
  for (size_t index = 0; index < current.producers.size(); ++index) {
    const ProducerMember& holder = current.producers[index];
    if (!holder.is_vacant() && holder.identity_key == next.producers[index].identity_key) ++retained_count;
  }
  const size_t required_count = count_answering_holders_min(next);
  if (retained_count >= required_count) return {};
  return make_error("membership_change_unsafe",
                    "{} holders stay, but receipts and reads need {} after the change; split the change",
                    retained_count, required_count);
}

}  // namespace proofledger
