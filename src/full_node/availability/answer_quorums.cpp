#include "availability/answer_quorums.hpp"

#include "chain/release_quorum.hpp"

namespace proofledger {

AnswerQuorums compute_answer_quorums(const Membership& membership) {
  return {count_holders(membership), compute_release_count(membership), compute_read_count(membership)};
}

}  // namespace proofledger
