#include "cli/receipt_summary.hpp"

#include "api/batch_json.hpp"
#include "base/hex.hpp"
#include "client/submission.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {

boost::json::object summarize_transaction(const Transaction& transaction) {
  boost::json::object summary;
  if (transaction.payment) {
    summary = {{"payment_id", format_hex(transaction.payment->id)}, {"attempt", transaction.payment->attempt}};
  } else if (transaction.nonce != no_nonce) {
    summary["nonce"] = std::to_string(transaction.nonce);
  }
  summary["sender"] = transaction.sender;
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    summary["recipient"] = transfer->recipient;
    summary["amount_minor_units"] = std::to_string(transfer->amount);
    if (transfer->currency != CurrencyCode()) summary["currency"] = get_currency_code({transfer->currency});
    summary["reference"] = format_hex(transfer->reference);
  } else if (find_membership_change(transaction) == nullptr) {
    summary["operation"] = to_json(transaction.operation);
    for (const char* name : {"cosignatures", "signatures", "ids"}) summary["operation"].as_object().erase(name);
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
  if (opens_account(receipt.transaction, record.outcome)) summary["opened_wallet"] = record.opened_account;
  summary["transaction_hash"] = format_hex(record.transaction_hash);
  return summary;
}

}  // namespace proofledger
