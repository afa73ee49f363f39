#include "client/submission.hpp"

namespace proofledger {

const char* get_submission_status_name(SubmissionStatus status) {
  constexpr std::array names{"final", "conflict", "rejected", "timeout", "before_checkpoint"};
  return names.at(static_cast<size_t>(status));
}

bool is_same_payment(const Transaction& left, const Transaction& right) {
  return left.sender == right.sender && left.nonce == right.nonce && is_same_operation(left.operation, right.operation);
}

}  // namespace proofledger
