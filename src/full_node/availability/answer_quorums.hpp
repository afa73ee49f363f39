#pragma once

#include "chain/membership.hpp"

namespace proofledger {

/// Numbers of holders, each including the holder that acts. A release quorum and a read quorum share an honest holder
/// while fewer than release_count + read_count - holder_count holders lie. See
/// journal/decisions/ordering/current-answers.md.
struct AnswerQuorums {
  size_t holder_count = 0;
  /// The grants that a holder needs before it gives receipts or state of a height.
  size_t release_count = 0;
  /// The reports that a holder needs before it serves its state as current.
  size_t read_count = 0;
};

AnswerQuorums compute_answer_quorums(const Membership& membership);

/// Returns the slots whose holder has changed, so that what the previous one has reported counts in no quorum.
std::vector<uint32_t> list_replaced_holders(const Membership& previous, const Membership& next);

}  // namespace proofledger
