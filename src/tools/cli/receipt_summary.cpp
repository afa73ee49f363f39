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

const char* get_displayed_outcome(const Transaction& transaction, Outcome outcome) {
  return std::holds_alternative<CancelNonces>(transaction.operation) ? "cancelled" : get_outcome_name(outcome);
}

boost::json::object summarize_receipt(const Receipt& receipt) {
  const OutcomeRecord& record = receipt.proof.records.front();
  boost::json::object summary{{"status", get_submission_status_name(SubmissionStatus::finalized)},
                              {"outcome", get_displayed_outcome(receipt.transaction, record.outcome)},
                              {"height", receipt.proof.finality.headers.front().height}};
  const boost::json::object transaction = summarize_transaction(receipt.transaction);
  summary.insert(transaction.begin(), transaction.end());
  summary["transaction_hash"] = format_hex(record.transaction_hash);
  return summary;
}

}  // namespace proofledger
