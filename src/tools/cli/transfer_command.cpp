#include "cli/commands.hpp"
#include "cli/operation_command.hpp"
#include "cli/submission_report.hpp"
#include "client/payment.hpp"
#include "payout/payout_log.hpp"

namespace proofledger {
namespace {

struct TransferOptions {
  OperationOptions operation;
  std::optional<AccountId> sender;
  std::optional<AccountId> recipient;
  std::optional<std::string> amount;
  std::filesystem::path legs_file;
  std::string decimal_separator;
};

/// Returns the error of an amount that is invalid in every currency, so that it is reported without a connection.
Status check_amount_syntax(const std::string& text, const Genesis& genesis) {
  for (uint8_t decimal_count = 0; decimal_count <= 18; ++decimal_count) {
    if (parse_amount_option(text, decimal_count)) return {};
  }
  return tl::unexpected(parse_amount_option(text, genesis.currencies.front().decimal_count).error());
}

/// `payment` has its sender and recipient.
Result<CommandOutput> run_plain_transfer(const OperationOptions& options, Payment payment,
                                         const std::string& amount_text) {
  if (options.key_files.size() > 1) return make_error(usage_error_code, "--key-file may be repeated only with --legs");
  if (options.nonce && is_log_entry(*options.nonce, Transfer{payment.recipient})) {
    return make_error(usage_error_code, "--nonce {} with --to {} would be an entry of the payout log", *options.nonce,
                      payment.recipient);
  }
  WalletOptions sender = options.wallet;
  sender.account_id = payment.sender;
  if (!options.key_files.empty()) sender.key_file = options.key_files.front();
  const Result<ClientReference> reference = parse_reference_option(options);
  PROOFLEDGER_RETURN_IF_ERROR(reference);
  const auto chain = load_client_chain(sender.connection);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  PROOFLEDGER_RETURN_IF_ERROR(check_amount_syntax(amount_text, (*chain)->genesis));
  const Result<KeySeed> key_seed = options.draft_file.empty() ? load_wallet_key(sender) : KeySeed();
  PROOFLEDGER_RETURN_IF_ERROR(key_seed);
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));

  const Result<WalletConnection> connection = connect_wallets(sender);
  PROOFLEDGER_RETURN_IF_ERROR(connection);
  const Result<FinalAccount> state = connection->prove_account(payment.sender);
  if (!state && state.error().code == "unknown_account")
    return make_error("unknown_sender", "--from: {}", state.error().message);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  // The currency comes from a verified proof: a false one would scale the amount by a power of ten.
  const Result<Amount> amount = parse_amount_option(amount_text, state->currency.decimal_count);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  if (!options.draft_file.empty()) {
    return run_operation(options, *connection, payment.sender, Transfer{payment.recipient, *amount, *reference});
  }

  payment.amount = *amount;
  payment.nonce = options.nonce;
  if (options.reference) payment.reference = *reference;
  payment.attempt_id = options.attempt_id;
  const std::string failure_message = fmt::format("the transfer of {} from wallet {} to wallet {} paid nothing",
                                                  amount_text, payment.sender, payment.recipient);
  SubmissionRequest submission{options.nonce, options.receipt_file, failure_message};
  payment.on_signed = std::bind_front(record_attempt, std::cref(options), std::ref(submission));
  const Result<SubmissionResult> result = send_payment(*connection->client, SigningKey(*key_seed), payment);
  PROOFLEDGER_RETURN_IF_ERROR(result);
  return report_submission(submission, *connection->client, *result);
}

Result<CommandOutput> run_transfer(const TransferOptions& options) {
  if (!options.legs_file.empty()) {
    const char separator = options.decimal_separator == "point" ? '.' : ',';
    return run_atomic_transfer(options.operation, options.legs_file,
                               options.decimal_separator.empty() ? '\0' : separator, options.sender);
  }
  if (!options.sender || !options.recipient || !options.amount) {
    return make_error(usage_error_code, "--from, --to and --amount are required without --legs");
  }
  return run_plain_transfer(options.operation, {.sender = *options.sender, .recipient = *options.recipient},
                            *options.amount);
}

}  // namespace

void add_transfer_command(CommandLine& command_line) {
  const auto options = std::make_shared<TransferOptions>();
  CLI::App& command =
      command_line.add_command(command_line.get_root(), "transfer", "Pay, and wait for a verified receipt",
                               [options] { return run_transfer(*options); });
  command
      .add_option("--from", options->sender,
                  "Sender's id or address; with --legs, the wallet whose nonce is used (default: the first row's, "
                  "or the lowest debited one with --reference)")
      ->transform(make_address_parser())
      ->type_name("ID");
  command.add_option("--to", options->recipient, "Recipient's id or address")
      ->transform(make_address_parser())
      ->type_name("ID");
  command.add_option("--amount", options->amount, "In the sender's currency, such as 12.50")->type_name("DECIMAL");
  command.add_option("--legs", options->legs_file, "Up to 16 rows sender,recipient,amount, of which all apply or none")
      ->excludes("--to", "--amount")
      ->type_name("CSV");
  command.add_option("--decimal-separator", options->decimal_separator, "For amounts of --legs such as 1.234")
      ->check(CLI::IsMember({"point", "comma"}))
      ->needs("--legs");
  add_connection_options(command, options->operation.wallet.connection);
  add_timeout_option(command, options->operation.wallet);
  add_operation_options(command, options->operation);
}

}  // namespace proofledger
