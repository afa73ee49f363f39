#include "client/submission.hpp"

namespace proofledger {

const char* get_submission_status_name(SubmissionStatus status) {
  constexpr std::array names{"final",          "conflict",        "rejected", "timeout", "before_checkpoint",
                             "chain_mismatch", "version_mismatch"};
  return names.at(static_cast<size_t>(status));
}

Error make_version_error() {
  return {"version_mismatch",
          "the producers cannot decode this client's requests, which need version 0.3.0 or later; upgrade the cluster, "
          "or use a client of its version"};
}

Error describe_missing_receipt(const SubmissionResult& result) {
  if (result.status == SubmissionStatus::version_mismatch) return make_version_error();
  const Transaction& transaction = result.transaction;
  const std::string subject = transaction.payment
                                  ? fmt::format("attempt {} of an idempotency key of wallet {}",
                                                transaction.payment->attempt, transaction.sender)
                                  : fmt::format("nonce {} of wallet {}", transaction.nonce, transaction.sender);
  if (result.status == SubmissionStatus::rejected) {
    const bool is_wrong_key = result.refusal == RefusalReason::wrong_key;
    return {ErrorCode::from_name(get_refusal_name(*result.refusal)),
            fmt::format("the producers refused {}{}", subject,
                        is_wrong_key ? ": the key is not the wallet's, or its signers must approve" : "")};
  }
  if (result.status == SubmissionStatus::before_checkpoint) {
    return {"before_checkpoint",
            fmt::format("the receipt for {} precedes the checkpoint, so it is not trusted; retry with the same {} and "
                        "without the checkpoint",
                        subject, transaction.payment ? "key" : "nonce")};
  }
  if (result.status == SubmissionStatus::chain_mismatch) {
    return {"chain_mismatch", fmt::format("the chain has lost a final block, and {} may still execute", subject)};
  }
  return {"timeout",
          fmt::format("no receipt for {} arrived in time{}, and it may still execute", subject,
                      result.refusal ? fmt::format(" (last refusal: {})", get_refusal_name(*result.refusal)) : "")};
}

bool is_same_payment(const Transaction& left, const Transaction& right) {
  return get_transaction_key(left) == get_transaction_key(right) && is_same_operation(left.operation, right.operation);
}

}  // namespace proofledger
