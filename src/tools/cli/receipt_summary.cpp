#include "cli/receipt_summary.hpp"

#include "api/batch_json.hpp"
#include "base/hex.hpp"
#include "client/submission.hpp"

namespace proofledger {

boost::json::object summarize_transaction(const Transaction& transaction) {
  boost::json::object summary{{"nonce", std::to_string(transaction.nonce)}, {"sender", transaction.sender}};
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    summary["recipient"] = transfer->recipient;
    summary["amount_minor_units"] = std::to_string(transfer->amount);
    summary["reference"] = format_hex(transfer->reference);
  } else if (find_membership_change(transaction) == nullptr) {
    summary["operation"] = to_json(transaction.operation);
    for (const char* name : {"cosignatures", "signatures"}) summary["operation"].as_object().erase(name);
  }
  return summary;
}

boost::json::object summarize_receipt(const Receipt& receipt) {
  const OutcomeRecord& record = receipt.proof.records.front();
  // The outcome of a cancellation would read as that of the payment whose nonce it took.
  const bool is_cancelled = std::holds_alternative<CancelNonces>(receipt.transaction.operation);
  boost::json::object summary{{"status", get_submission_status_name(SubmissionStatus::finalized)},
                              {"outcome", is_cancelled ? "cancelled" : get_outcome_name(record.outcome)},
                              {"height", receipt.proof.finality.headers.front().height}};
  const boost::json::object transaction = summarize_transaction(receipt.transaction);
  summary.insert(transaction.begin(), transaction.end());
  summary["transaction_hash"] = format_hex(record.transaction_hash);
  return summary;
}

}  // namespace proofledger
