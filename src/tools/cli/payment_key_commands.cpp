// The wallet commands that act on an idempotency key, or enable keys.

#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/operation_command.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {
namespace {

struct KeyCommandOptions {
  WalletOptions wallet;
  KeyOptions key;
  uint16_t attempt = 0;
  std::filesystem::path receipt_file;
  std::filesystem::path draft_file;
};

/// `operation` is an AbortAttempt or a CancelId.
Result<CommandOutput> run_key_operation(KeyCommandOptions options, const Operation& operation) {
  if (!options.draft_file.empty())
    return draft_operation({.wallet = options.wallet, .key = options.key, .draft_file = options.draft_file}, operation);
  if (!options.receipt_file.empty()) PROOFLEDGER_RETURN_IF_ERROR(check_output_file(options.receipt_file));
  const Result<KeySeed> seed = load_wallet_key(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  const Result<WalletSession> session = open_wallet(options.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  const AccountId account_id = options.wallet.account_id;
  if (session->state.account.mode != AccountMode::ids) return tl::unexpected(make_import_error(account_id));
  Client& client = *session->client;
  if (options.attempt > 0) options.key.replaced_attempt = options.attempt - 1;
  const PaymentResult result =
      Payer(client, account_id, {*seed})
          .send_payment(options.key.make_payment(client.get_chain().chain_id, account_id, operation));
  if (result.error) return tl::unexpected(*result.error);
  if (!options.receipt_file.empty())
    PROOFLEDGER_RETURN_IF_ERROR(write_receipt_file(options.receipt_file, client, result.receipt.extract_receipt()));
  boost::json::object summary = summarize_payment(options.key.idempotency_key.value(), result);
  if (result.status == PaymentState::applied)
    return make_failure(std::move(summary), describe_used_key(account_id, result));
  return CommandOutput{.json = std::move(summary)};
}

Result<CommandOutput> run_enabling(const WalletOptions& options, const std::filesystem::path& draft_file) {
  const Result<WalletSession> session = open_wallet(options);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  CommandOutput output{.json = {{"wallet", options.account_id}, {"mode", "ids"}, {"outcome", "unchanged"}}};
  const AccountMode mode = session->state.account.mode;
  if (mode == AccountMode::ids) return output;
  if (mode == AccountMode::importing) {
    return make_error("import_required", "the import of wallet {} is unfinished; repeat \"wallet import\"",
                      options.account_id);
  }
  if (!draft_file.empty()) return draft_operation({.wallet = options, .draft_file = draft_file}, EnableIds());
  const Result<KeySeed> seed = load_wallet_key(options);
  PROOFLEDGER_RETURN_IF_ERROR(seed);
  PROOFLEDGER_RETURN_IF_ERROR(
      check_payments_resumed(*session->client, "the new mode. Write it with --draft, for \"transaction approve\""));
  const PaymentResult result = Payer(*session->client, options.account_id, {*seed})
                                   .send_payment({.id = enable_ids_id, .operation = EnableIds()});
  if (result.error) return tl::unexpected(*result.error);
  if (result.status != PaymentState::applied) return tl::unexpected(describe_used_key(options.account_id, result));
  output.json["outcome"] = "applied";
  output.json["height"] = result.receipt.get_height();
  return output;
}

CLI::App& add_key_command(CommandLine& command_line, CLI::App& group, const char* name, const char* description,
                          const std::shared_ptr<KeyCommandOptions>& options, const Operation& operation) {
  CLI::App& command = command_line.add_command(group, name, description,
                                               [options, operation] { return run_key_operation(*options, operation); });
  add_wallet_options(command, options->wallet);
  add_signing_options(command, options->wallet);
  add_idempotency_key_option(command, options->key.idempotency_key, "The wallet's key of the payment")->required();
  command.add_option("--receipt", options->receipt_file, "Write the receipt to this file")->type_name("FILE");
  return command;
}

}  // namespace

void add_payment_key_commands(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<KeyCommandOptions>();
  add_key_command(command_line, wallet_group, "abort",
                  "Void the signatures of one attempt of an idempotency key, so that it can be corrected", options,
                  AbortAttempt())
      .add_option("--attempt", options->attempt, "The attempt to abort; the first is 0")
      ->required()
      ->transform(make_decimal_range(0, attempt_max))
      ->type_name("N");
  CLI::App& cancellation = add_key_command(command_line, wallet_group, "cancel",
                                           "Make sure that an idempotency key never pays", options, CancelId());
  add_draft_option(cancellation, options->draft_file, "a file for the wallet's signers")->excludes("--receipt");
  CLI::App& enabling = command_line.add_command(
      wallet_group, "enable-ids",
      "Let a wallet of an earlier version use idempotency keys, if nothing that it paid can be sent again with one",
      [options] { return run_enabling(options->wallet, options->draft_file); });
  add_wallet_options(enabling, options->wallet);
  add_signing_options(enabling, options->wallet);
  add_draft_option(enabling, options->draft_file, "a file for the approval of governance");
}

}  // namespace proofledger
