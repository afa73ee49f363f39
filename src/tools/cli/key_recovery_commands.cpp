#include "cli/commands.hpp"
#include "cli/control_options.hpp"
#include "cli/operation_command.hpp"
#include "cli/stale_option.hpp"

namespace proofledger {
namespace {

/// The options of all recovery commands, of which one runs.
struct KeyRecoveryOptions {
  OperationOptions operation;
  RecoveryOptions recovery;
  std::string public_key;

  AccountId get_account_id() const { return operation.wallet.account_id; }
};

Result<CommandOutput> send_operation(const KeyRecoveryOptions& options, AccountId sender, const Operation& operation) {
  return connect_wallets(options.operation.wallet).and_then([&](const WalletConnection& connection) {
    return run_operation(options.operation, connection, {sender, operation});
  });
}

Result<CommandOutput> run_change(const KeyRecoveryOptions& options) {
  if (options.recovery.recovery_account == options.get_account_id())
    return make_error(usage_error_code, "--recovery-wallet must differ from --wallet {}", options.get_account_id());
  return send_operation(options, options.get_account_id(), SetRecovery{options.recovery.make_policy()});
}

template <typename Kind>
Result<CommandOutput> run_key_step(const KeyRecoveryOptions& options) {
  return parse_key_option("--public-key", options.public_key).and_then([&](const PublicKey& key) {
    return send_operation(options, options.recovery.recovery_account.value(), Kind{options.get_account_id(), key});
  });
}

Result<CommandOutput> run_cancellation(const KeyRecoveryOptions& options) {
  return send_operation(options, options.recovery.recovery_account.value_or(options.get_account_id()),
                        CancelRecovery{options.get_account_id()});
}

Result<CommandOutput> run_show(const KeyRecoveryOptions& options) {
  const Result<WalletSession> session = open_wallet(options.operation.wallet);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  boost::json::object summary{
      {"wallet", options.get_account_id()}, {"state", "disabled"}, {"final_height", session->state.height}};
  PROOFLEDGER_RETURN_IF_ERROR(add_recovery_members(*session, summary));
  if (summary.contains("recovery_wallet"))
    summary["state"] = summary.contains("recovery_request") ? "requested" : "enabled";
  return CommandOutput{.json = std::move(summary)};
}

}  // namespace

void add_key_recovery_commands(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<KeyRecoveryOptions>();
  CLI::App& group = CommandLine::add_group(wallet_group, "recovery", "Let another wallet replace a lost key");
  const auto add_command = [&](const char* name, const char* description, const auto& run) -> CLI::App& {
    CLI::App& command = command_line.add_command(group, name, description, [options, run] { return run(*options); });
    add_wallet_options(command, options->operation.wallet);
    add_control_operation_options(command, options->operation);
    return command;
  };
  const auto add_sender_option = [&](CLI::App& command, const char* description) {
    return command.add_option("--recovery-wallet", options->recovery.recovery_account, description)
        ->transform(make_address_parser())
        ->type_name("ID");
  };
  const auto add_key_step_options = [&](CLI::App& command) {
    add_sender_option(command, "The wallet's recovery wallet, which signs")->required();
    command.add_option("--public-key", options->public_key, "The new key, as \"key show\" prints it")
        ->required()
        ->type_name("KEY");
  };

  add_recovery_options(add_command("set", "Name the recovery wallet, and cancel any request", run_change),
                       options->recovery)
      ->required();
  add_command("remove", "Remove the recovery wallet and any request", run_change);
  add_key_step_options(add_command("request", "Start the delay for a new key", run_key_step<RequestRecovery>));
  add_sender_option(add_command("cancel", "Remove the request", run_cancellation),
                    "Sign as this recovery wallet, instead of the owner");
  add_key_step_options(add_command("complete", "After the delay, replace the key and remove any signers",
                                   run_key_step<CompleteRecovery>));
  add_wallet_options(
      add_read_command(command_line, group, "show", "Print the recovery wallet and any request, from a proof",
                       options->operation.wallet.connection, [options] { return run_show(*options); }),
      options->operation.wallet);
}

}  // namespace proofledger
