#include "cli/submission_report.hpp"

#include "api/json.hpp"
#include "base/hex.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/result_file.hpp"
#include "cli/wallet_session.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

/// Returns the options that make a repeated command the same payment as `transaction`.
std::string format_retry_options(const SubmissionRequest& request, const Transaction& transaction) {
  const ClientReference reference = find_reference(transaction.operation).value_or(ClientReference());
  return fmt::format(
      "--nonce {}{}{}{}", transaction.nonce,
      reference == ClientReference{} ? "" : " --reference " + format_hex(reference),
      request.sender_option.empty() ? "" : fmt::format(" {} {}", request.sender_option, transaction.sender),
      request.attempt_id ? " --attempt " + format_hex(*request.attempt_id) : "");
}

CommandOutput report_final_result(const SubmissionRequest& request, const Client& client,
                                  const SubmissionResult& result) {
  const Receipt receipt = result.extract_receipt();
  boost::json::object summary = summarize_receipt(receipt);
  if (!request.receipt_file.empty()) {
    if (const Status status = write_result_file(
            request.receipt_file, format_receipt_file(receipt, list_receipt_handovers(client.get_epochs(), receipt)));
        !status) {
      const std::string message =
          fmt::format("the outcome is final, but {}; repeat with {} to fetch the receipt again", status.error().message,
                      format_retry_options(request, result.transaction));
      return make_failure(std::move(summary), {status.error().code, message});
    }
  }
  const Outcome outcome = result.get_record().outcome;
  if (outcome == Outcome::applied || outcome == Outcome::unchanged) return {.json = std::move(summary)};
  return make_failure(std::move(summary), {ErrorCode::from_name(get_outcome_name(outcome)), request.failure_message});
}

CommandOutput report_conflict(Nonce nonce, const SubmissionResult& result) {
  return make_failure(
      {{"status", get_submission_status_name(result.status)},
       {"nonce", std::to_string(nonce)},
       {"conflicting_transaction", summarize_transaction(result.transaction)}},
      {"nonce_conflict",
       fmt::format("a different transaction used nonce {} of wallet {} at height {}; this one paid nothing", nonce,
                   result.transaction.sender, result.get_height())});
}

CommandOutput report_missing_receipt(const SubmissionRequest& request, const SubmissionResult& result) {
  boost::json::object summary{{"status", get_submission_status_name(result.status)}};
  const boost::json::object transaction = summarize_transaction(result.transaction);
  summary.insert(transaction.begin(), transaction.end());

  if (result.status == SubmissionStatus::before_checkpoint) {
    return make_failure(std::move(summary), describe_missing_receipt(result));
  }
  const bool is_rejected = result.status == SubmissionStatus::rejected;
  const std::string cause = is_rejected ? "the producers refused the transaction"
                                        : "no receipt arrived in time, and the transaction may still pay";
  const std::string refusal =
      result.refusal ? fmt::format(" (last refusal: {})", get_refusal_name(*result.refusal)) : "";
  return make_failure(std::move(summary),
                      {is_rejected ? ErrorCode::from_name(get_refusal_name(*result.refusal)) : ErrorCode("timeout"),
                       fmt::format("{}{}; to retry without paying twice, repeat the command with {}", cause, refusal,
                                   format_retry_options(request, result.transaction))});
}

}  // namespace

void print_retry_options(const SubmissionRequest& request, const Transaction& transaction) {
  print_progress("sending with " + format_retry_options(request, transaction));
}

CommandOutput report_submission(const SubmissionRequest& request, const Client& client,
                                const SubmissionResult& result) {
  report_repeat(result);
  if (result.status == SubmissionStatus::finalized) return report_final_result(request, client, result);
  return result.proof ? report_conflict(request.nonce.value(), result) : report_missing_receipt(request, result);
}

}  // namespace proofledger
