#include "availability/answer_quorums.hpp"

#include "chain/release_quorum.hpp"

namespace proofledger {

AnswerQuorums compute_answer_quorums(const Membership& membership) {
  return {count_holders(membership), compute_release_count(membership), compute_read_count(membership)};
}

std::vector<uint32_t> list_replaced_holders(const Membership& previous, const Membership& next) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < std::min(previous.producers.size(), next.producers.size()); ++index) {
    if (previous.producers[index].identity_key != next.producers[index].identity_key) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace proofledger
