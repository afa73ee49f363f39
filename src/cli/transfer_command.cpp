#include <iostream>

#include "api/json.hpp"
#include "base/hex.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/receipt_summary.hpp"
#include "cli/result_file.hpp"
#include "cli/wallet_session.hpp"
#include "client/payment.hpp"
#include "ledger/amount.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

struct TransferOptions {
  WalletOptions sender;
  std::filesystem::path receipt_file;
  AccountId recipient = 0;
  std::string amount;
  std::optional<Nonce> nonce;
  std::optional<std::string> reference;
};

template <typename Value>
Result<Value> require_valid_option(std::string_view option_name, Result<Value> result) {
  if (result) return result;
  return make_error(usage_error_code, "{}: {}", option_name, result.error().message);
}

/// Leaves the amount 0, because its scale depends on the sender's currency.
Result<Payment> parse_payment(const TransferOptions& options) {
  Payment payment{.sender = options.sender.account_id, .recipient = options.recipient, .nonce = options.nonce};
  if (options.reference) {
    const auto reference = require_valid_option("--reference", encode_reference(*options.reference));
    PROOFLEDGER_RETURN_IF_ERROR(reference);
    payment.reference = *reference;
  }
  return payment;
}

Result<Amount> parse_positive_amount(const std::string& text, const Currency& currency) {
  Result<Amount> amount = require_valid_option("--amount", parse_amount(text, currency.decimal_count));
  if (amount && *amount == 0) return make_error(usage_error_code, "--amount must be positive, got \"{}\"", text);
  return amount;
}

/// Returns the options that make a repeated command the same payment as `transaction`.
std::string format_retry_options(const Transaction& transaction) {
  const ClientReference& reference = std::get<Transfer>(transaction.operation).reference;
  return fmt::format("--nonce {}{}", transaction.nonce,
                     reference == ClientReference{} ? "" : " --reference " + format_hex(reference));
}

CommandOutput report_final_result(const TransferOptions& options, const Client& client,
                                  const SubmissionResult& result) {
  const Receipt receipt = result.extract_receipt();
  boost::json::object summary = summarize_receipt(receipt);
  if (!options.receipt_file.empty()) {
    if (const Status status = write_result_file(
            options.receipt_file, format_receipt_file(receipt, list_receipt_handovers(client.get_epochs(), receipt)));
        !status) {
      const std::string message = fmt::format("the outcome is final, but {}; repeat with {} to fetch the receipt again",
                                              status.error().message, format_retry_options(result.transaction));
      return make_failure(std::move(summary), {status.error().code, message});
    }
  }
  const Outcome outcome = result.get_record().outcome;
  if (outcome == Outcome::applied) return {.json = std::move(summary)};
  const std::string message = fmt::format("the transfer of {} from wallet {} to wallet {} paid nothing", options.amount,
                                          options.sender.account_id, options.recipient);
  return make_failure(std::move(summary), {get_outcome_name(outcome), message});
}

CommandOutput report_conflict(const Payment& payment, const SubmissionResult& result) {
  return make_failure(
      {{"status", get_submission_status_name(result.status)},
       {"nonce", std::to_string(*payment.nonce)},
       {"conflicting_transaction", summarize_transaction(result.transaction)}},
      {"nonce_conflict",
       fmt::format("a different transaction used nonce {} of wallet {} at height {}; this one paid nothing",
                   *payment.nonce, payment.sender, result.get_height())});
}

CommandOutput report_missing_receipt(const SubmissionResult& result) {
  boost::json::object summary{{"status", get_submission_status_name(result.status)}};
  const boost::json::object transaction = summarize_transaction(result.transaction);
  summary.insert(transaction.begin(), transaction.end());

  if (result.status == SubmissionStatus::before_checkpoint) {
    return make_failure(std::move(summary), describe_missing_receipt(result));
  }
  const bool is_rejected = result.status == SubmissionStatus::rejected;
  const std::string cause =
      is_rejected ? "the producers refused the transfer" : "no receipt arrived in time, and the transfer may still pay";
  const std::string refusal =
      result.refusal ? fmt::format(" (last refusal: {})", get_refusal_name(*result.refusal)) : "";
  return make_failure(std::move(summary),
                      {is_rejected ? get_refusal_name(*result.refusal) : "timeout",
                       fmt::format("{}{}; to retry without paying twice, repeat the command with {}", cause, refusal,
                                   format_retry_options(result.transaction))});
}

Result<CommandOutput> run_transfer(const TransferOptions& options) {
  Result<Payment> payment = parse_payment(options);
  PROOFLEDGER_RETURN_IF_ERROR(payment);
  const auto chain = load_client_chain(options.sender.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const Genesis& genesis = (*chain)->genesis;
  // With one currency, a bad amount is reported even if the cluster is unreachable.
  if (genesis.currencies.size() == 1) {
    PROOFLEDGER_RETURN_IF_ERROR(parse_positive_amount(options.amount, genesis.currencies.front()));
  }
  const Result<KeySeed> key_seed = load_wallet_key(options.sender);
  PROOFLEDGER_RETURN_IF_ERROR(key_seed);
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));

  const Result<WalletSession> session = open_wallet(options.sender);
  if (!session && session.error().code == "unknown_account")
    return make_error("unknown_sender", "--from: {}", session.error().message);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  // The currency comes from a verified proof: a false one would scale the amount by a power of ten.
  const Result<Amount> amount = parse_positive_amount(options.amount, session->state.currency);
  PROOFLEDGER_RETURN_IF_ERROR(amount);

  payment->amount = *amount;
  payment->on_signed = [](const Transaction& transaction) {
    std::cerr << fmt::format("sending with {}\n", format_retry_options(transaction));
  };
  const Result<SubmissionResult> result = send_payment(*session->client, SigningKey(*key_seed), *payment);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  report_repeat(*result);
  if (result->status == SubmissionStatus::finalized) return report_final_result(options, *session->client, *result);
  return result->proof ? report_conflict(*payment, *result) : report_missing_receipt(*result);
}

}  // namespace

void add_transfer_command(CommandLine& command_line) {
  const auto options = std::make_shared<TransferOptions>();
  CLI::App& command =
      command_line.add_command(command_line.get_root(), "transfer", "Pay, and wait for a verified receipt",
                               [options] { return run_transfer(*options); });
  add_wallet_options(command, options->sender, "--from", "Sender's id or address");
  add_signing_options(command, options->sender);
  command.add_option("--to", options->recipient, "Recipient's id or address")
      ->transform(make_address_parser())
      ->required()
      ->type_name("ID");
  command.add_option("--amount", options->amount, "In the sender's currency, such as 12.50")
      ->required()
      ->type_name("DECIMAL");
  command
      .add_option("--nonce", options->nonce, "Idempotency key: a repeat returns the original outcome (default: unused)")
      ->transform(make_decimal_range(0, nonce_max))
      ->type_name("N");
  command
      .add_option("--reference", options->reference,
                  "Shown on both statements: text, a UUID or 32 hexadecimal digits. It is not an idempotency key.")
      ->type_name("TEXT");
  command.add_option("--receipt", options->receipt_file, "Write the receipt to this file")->type_name("FILE");
}

}  // namespace proofledger
