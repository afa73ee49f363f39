#include "cli/commands.hpp"
#include "cli/operation_command.hpp"
#include "payout/payout_log.hpp"

namespace proofledger {
namespace {

struct TransferOptions {
  OperationOptions operation;
  std::optional<AccountId> sender;
  std::optional<AccountId> recipient;
  std::optional<std::string> amount;
  LegsOptions legs;
};

/// Returns the error of an amount that is invalid in every currency, so that it is reported without a connection.
Status check_amount_syntax(const std::string& text, const Genesis& genesis) {
  for (uint8_t decimal_count = 0; decimal_count <= 18; ++decimal_count) {
    if (parse_amount_option(text, decimal_count)) return {};
  }
  return tl::unexpected(parse_amount_option(text, genesis.currencies.front().decimal_count).error());
}

Result<CommandOutput> run_plain_transfer(const OperationOptions& options, AccountId sender_id, AccountId recipient,
                                         const std::string& amount_text) {
  if (options.key_files.size() > 1) return make_error(usage_error_code, "--key-file may be repeated only with --legs");
  if (options.nonce && is_log_entry(*options.nonce, Transfer{recipient})) {
    return make_error(usage_error_code, "--nonce {} with --to {} would be an entry of the payout log", *options.nonce,
                      recipient);
  }
  WalletOptions sender = options.wallet;
  sender.account_id = sender_id;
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
  const Result<FinalAccount> state = connection->prove_account(sender_id);
  if (!state && state.error().code == "unknown_account")
    return make_error("unknown_sender", "--from: {}", state.error().message);
  PROOFLEDGER_RETURN_IF_ERROR(state);
  // The currency comes from a verified proof: a false one would scale the amount by a power of ten.
  const Result<Amount> amount = parse_amount_option(amount_text, state->currency.decimal_count);
  PROOFLEDGER_RETURN_IF_ERROR(amount);
  return run_operation(options, *connection,
                       {.sender = sender_id,
                        .operation = Transfer{recipient, *amount, *reference, state->currency.code},
                        .sender_mode = state->account.mode,
                        .sender_key = *key_seed,
                        .failure_message = fmt::format("the transfer of {} from wallet {} to wallet {} paid nothing",
                                                       amount_text, sender_id, recipient)});
}

Result<CommandOutput> run_transfer(const TransferOptions& options) {
  if (!options.legs.file.empty()) return run_atomic_transfer(options.operation, options.legs, options.sender);
  if (!options.sender || !options.recipient || !options.amount) {
    return make_error(usage_error_code, "--from, --to and --amount are required without --legs");
  }
  return run_plain_transfer(options.operation, *options.sender, *options.recipient, *options.amount);
}

}  // namespace

void add_transfer_command(CommandLine& command_line) {
  const auto options = std::make_shared<TransferOptions>();
  CLI::App& command =
      command_line.add_command(command_line.get_root(), "transfer", "Pay, and wait for a verified receipt",
                               [options] { return run_transfer(*options); });
  command
      .add_option("--from", options->sender,
                  "Sender's id or address; with --legs, the wallet that sends them (default: the first row's)")
      ->transform(make_address_parser())
      ->type_name("ID");
  command.add_option("--to", options->recipient, "Recipient's id or address")
      ->transform(make_address_parser())
      ->type_name("ID");
  command.add_option("--amount", options->amount, "In the sender's currency, such as 12.50")->type_name("DECIMAL");
  add_legs_options(command, options->legs, "Up to 16 rows sender,recipient,amount, of which all apply or none");
  command.get_option("--legs")->excludes("--to", "--amount");
  add_connection_options(command, options->operation.wallet.connection);
  add_replicas_option(command, options->operation.wallet.connection);
  add_timeout_option(command, options->operation.wallet);
  add_operation_options(command, options->operation);
}

}  // namespace proofledger
