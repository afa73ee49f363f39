#include "cli/commands.hpp"
#include "cli/operation_command.hpp"

namespace proofledger {

void add_entry_count_command(CommandLine& command_line, CLI::App& wallet_group) {
  const auto options = std::make_shared<OperationOptions>();
  const auto run_command = [options] {
    return connect_wallets(options->wallet).and_then([&](const WalletConnection& connection) {
      return run_operation(*options, connection, {options->wallet.account_id, EnableEntryCount()});
    });
  };
  CLI::App& command = command_line.add_command(
      wallet_group, "enable-entry-count",
      "Let statements of a wallet be proven complete; clients before version 0.3.0 can then no longer verify it",
      run_command);
  add_wallet_options(command, options->wallet);
  add_control_operation_options(command, *options);
}

}  // namespace proofledger
