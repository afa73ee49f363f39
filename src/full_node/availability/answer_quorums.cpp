#include "availability/answer_quorums.hpp"

#include "chain/release_quorum.hpp"

namespace proofledger {

AnswerQuorums compute_answer_quorums(const Membership& membership) {
  const size_t holder_count = count_holders(membership);
  const size_t fault_count = (holder_count - 1) / 3;
  const size_t release_count = compute_release_count(membership);
  return {holder_count, release_count, holder_count + fault_count + 1 - release_count};
}

}  // namespace proofledger
