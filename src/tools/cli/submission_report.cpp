#include "cli/submission_report.hpp"

#include "api/json.hpp"
#include "base/hex.hpp"
#include "cli/key_options.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/result_file.hpp"
#include "client/payment.hpp"
#include "client/transient_error.hpp"

namespace proofledger {
namespace {

/// Returns the options that make a repeated command the same payment as `transaction`.
std::string format_retry_options(const SubmissionRequest& request, const Transaction& transaction) {
  const std::string sender =
      request.sender_option.empty() ? "" : fmt::format(" {} {}", request.sender_option, transaction.sender);
  // A caller's key may need quoting in a shell, so it is not printed as an argument.
  if (request.idempotency_key && !request.is_key_generated)
    return "the same --idempotency-key" + (sender.empty() ? "" : " and" + sender);
  if (request.idempotency_key) return fmt::format("--idempotency-key {}{}", *request.idempotency_key, sender);
  const ClientReference reference = find_reference(transaction.operation).value_or(ClientReference());
  return fmt::format("{}{}{}", format_nonce_options(transaction),
                     reference == ClientReference{} ? "" : " --reference " + format_hex(reference), sender);
}

/// `failure` is set unless the operation was applied.
CommandOutput report_receipt(const SubmissionRequest& request, const Client& client, const SubmissionResult& result,
                             boost::json::object summary, const std::optional<Error>& failure) {
  if (!request.receipt_file.empty()) {
    if (const Status status = write_receipt_file(request.receipt_file, client, result.extract_receipt()); !status) {
      const std::string message =
          fmt::format("the outcome is final, but {}; repeat with {} to fetch the receipt again", status.error().message,
                      format_retry_options(request, result.transaction));
      return make_failure(std::move(summary), {status.error().code, message});
    }
  }
  return failure ? make_failure(std::move(summary), *failure) : CommandOutput{.json = std::move(summary)};
}

/// `timed_out` tells the caller to retry, so only an error that a retry can end has it.
SubmissionStatus select_error_status(const Error& error) {
  if (error.code == "chain_mismatch") return SubmissionStatus::chain_mismatch;
  if (error.code == "before_checkpoint") return SubmissionStatus::before_checkpoint;
  if (error.code == "version_mismatch") return SubmissionStatus::version_mismatch;
  if (error.code == "idempotency_conflict") return SubmissionStatus::conflict;
  // The key is used, and may have paid. A retry that reaches an archive gets its outcome.
  if (error.code == "pruned") return SubmissionStatus::timed_out;
  return is_transient_error(error) ? SubmissionStatus::timed_out : SubmissionStatus::rejected;
}

CommandOutput report_missing_receipt(const SubmissionRequest& request, Client& client, const SubmissionResult& result,
                                     Error error) {
  const Status chain_status = client.check_chain();
  if (!chain_status) error = chain_status.error();
  const SubmissionStatus status = select_error_status(error);
  boost::json::object summary{{"status", get_submission_status_name(status)}};
  if (request.idempotency_key) summary["idempotency_key"] = *request.idempotency_key;
  const boost::json::object transaction = summarize_transaction(result.transaction);
  summary.insert(transaction.begin(), transaction.end());
  if (status != SubmissionStatus::before_checkpoint && status != SubmissionStatus::conflict &&
      error.code != "possible_duplicate") {
    error.message += fmt::format("; to retry without paying twice, repeat the command with {}",
                                 format_retry_options(request, result.transaction));
  }
  return make_failure(std::move(summary), error);
}

const char* get_payment_outcome(const PaymentResult& result) {
  return result.status == PaymentState::cancelled ? "cancelled" : get_outcome_name(result.receipt.get_record().outcome);
}

/// Returns how to make another attempt after `result`, if there can be one.
std::string describe_next_attempt(const PaymentResult& result) {
  const Outcome outcome = result.receipt.get_record().outcome;
  if (result.status == PaymentState::cancelled || outcome == Outcome::applied || outcome == Outcome::unchanged)
    return "";
  if (result.status == PaymentState::failed && outcome != Outcome::aborted)
    return fmt::format("; --retry-failed makes another attempt, and --replace-attempt {} a correction", result.attempt);
  return fmt::format("; --replace-attempt {} makes a correction", result.attempt);
}

/// Returns nothing if the key has the state that `request` asks for.
std::optional<Error> find_payment_failure(const SubmissionRequest& request, const PaymentResult& result) {
  if (result.status == (request.is_cancellation ? PaymentState::cancelled : PaymentState::applied)) return std::nullopt;
  if (!request.is_cancellation) {
    return Error{ErrorCode::from_name(get_payment_outcome(result)),
                 request.failure_message + describe_next_attempt(result)};
  }
  if (result.status == PaymentState::applied) return describe_used_key(request.sender, result);
  return Error{"attempt_not_open",
               fmt::format("attempt {} has the outcome {}, so the key can still pay; draft the cancellation again",
                           result.attempt, get_payment_outcome(result))};
}

}  // namespace

std::string format_nonce_options(const Transaction& transaction) {
  const std::optional<AttemptId> attempt_id = find_attempt_id(transaction);
  return fmt::format("--nonce {}{}", transaction.nonce, attempt_id ? " --attempt " + format_hex(*attempt_id) : "");
}

void print_retry_options(const SubmissionRequest& request, const Transaction& transaction) {
  print_progress("sending with " + format_retry_options(request, transaction));
}

Status write_receipt_file(const std::filesystem::path& path, const Client& client, const Receipt& receipt) {
  return write_result_file(path, format_receipt_file(receipt, list_receipt_handovers(client.get_epochs(), receipt)));
}

boost::json::object summarize_payment(const std::string& idempotency_key, const PaymentResult& result) {
  boost::json::object summary = summarize_receipt(result.receipt.extract_receipt());
  summary["outcome"] = get_payment_outcome(result);
  summary["idempotency_key"] = idempotency_key;
  summary["attempt"] = result.attempt;
  if (result.is_imported) summary["is_imported"] = true;
  return summary;
}

Error describe_used_key(AccountId account_id, const PaymentResult& result) {
  const bool is_conflict = result.status == PaymentState::conflict;
  return {is_conflict ? ErrorCode("idempotency_conflict") : ErrorCode("idempotency_key_used"),
          fmt::format("the idempotency key of wallet {} has the outcome {} at height {}{}{}", account_id,
                      get_payment_outcome(result), result.receipt.get_height(),
                      is_conflict ? " for another operation, so this one had no effect" : "",
                      describe_next_attempt(result))};
}

CommandOutput report_submission(const SubmissionRequest& request, Client& client, const SubmissionResult& result) {
  if (!result.proof) return report_missing_receipt(request, client, result, describe_missing_receipt(result));
  if (result.status == SubmissionStatus::conflict) {
    const Nonce nonce = request.nonce.value();
    return make_failure(
        {{"status", "conflict"},
         {"nonce", std::to_string(nonce)},
         {"conflicting_transaction", summarize_transaction(result.transaction)}},
        {"nonce_conflict",
         fmt::format("a different transaction used nonce {} of wallet {} at height {}; this one paid nothing", nonce,
                     result.transaction.sender, result.get_height())});
  }
  if (result.is_repeat) {
    print_progress(
        fmt::format("this is a repeat and had no effect: the outcome is that of the earlier command with nonce {}",
                    result.transaction.nonce));
  }
  const Outcome outcome = result.get_record().outcome;
  std::optional<Error> failure;
  if (outcome != Outcome::applied && outcome != Outcome::unchanged)
    failure = {ErrorCode::from_name(get_outcome_name(outcome)), request.failure_message};
  return report_receipt(request, client, result, summarize_receipt(result.extract_receipt()), failure);
}

CommandOutput report_payment(const SubmissionRequest& request, Client& client, const PaymentResult& result) {
  // A change of the mode has a reserved id, and no key.
  const std::string key = request.idempotency_key.value_or("");
  // The attempt is refused before it is signed, so `result` has no submission.
  if (result.error && result.error->code == "attempt_not_open")
    return make_failure({{"status", "rejected"}, {"idempotency_key", key}}, *result.error);
  if (result.error) return report_missing_receipt(request, client, result.receipt, *result.error);
  const Transaction& transaction = result.receipt.transaction;
  if (result.status == PaymentState::conflict) {
    return make_failure({{"status", "conflict"},
                         {"idempotency_key", key},
                         {"attempt", result.attempt},
                         {"conflicting_outcome", get_payment_outcome(result)},
                         {"conflicting_transaction", summarize_transaction(transaction)}},
                        describe_used_key(request.cosigner.value_or(request.sender), result));
  }
  if (result.is_repeat)
    print_progress("this is a repeat and had no effect: the outcome is that of the key's last attempt");
  boost::json::object summary = summarize_payment(key, result);
  if (!request.idempotency_key) summary.erase("idempotency_key");
  return report_receipt(request, client, result.receipt, std::move(summary), find_payment_failure(request, result));
}

Result<CommandOutput> report_earlier_result(SubmissionRequest request, const WalletConnection& connection,
                                            const Transaction& transaction, const Error& refusal) {
  Client& client = *connection.client;
  if (request.idempotency_key) {
    const KeyedPayment payment = KeyOptions{request.idempotency_key}.make_payment(
        client.get_chain().chain_id, transaction.sender, transaction.operation);
    const Result<AttemptPlan> attempt = plan_attempt(client, transaction.sender, payment, /*is_cosigner=*/false);
    PROOFLEDGER_RETURN_IF_ERROR(attempt);
    if (!attempt->result || (request.makes_new_attempt && attempt->result->status != PaymentState::applied))
      return tl::unexpected(refusal);
    return report_payment(request, client, *attempt->result);
  }
  if (transaction.nonce == no_nonce) return tl::unexpected(refusal);
  const Result<LookupAnswer> answer = connection.make_wallet(transaction.sender).look_up_nonce(transaction.nonce);
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const std::optional<Receipt>& receipt = answer->receipt;
  if (!receipt) return tl::unexpected(refusal);
  request.nonce = transaction.nonce;
  const bool is_own = receipt->transaction == transaction;
  return resolve_given_nonce(transaction, {.status = is_own ? SubmissionStatus::finalized : SubmissionStatus::conflict,
                                           .transaction = receipt->transaction,
                                           .proof = std::make_shared<const OutcomeProof>(receipt->proof)})
      .map([&](const SubmissionResult& result) { return report_submission(request, client, result); });
}

}  // namespace proofledger
