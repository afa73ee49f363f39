#include <csignal>
#include <iostream>

#include "cli/commands.hpp"
#include "files/standard_streams.hpp"

int main(int argument_count, char** arguments) try {
  using namespace proofledger;
  reserve_standard_descriptors();
  std::signal(SIGPIPE, SIG_IGN);

  CommandLine command_line;
  add_cluster_commands(command_line);
  add_diagnose_command(command_line);
  add_node_commands(command_line);
  add_membership_commands(command_line);
  add_validator_commands(command_line);
  add_registry_commands(command_line);
  add_recovery_commands(command_line);
  add_transfer_command(command_line);
  add_transaction_commands(command_line);
  add_reservation_commands(command_line);
  add_supply_commands(command_line);
  add_payout_command(command_line);
  add_key_commands(command_line);
  add_wallet_commands(command_line);
  add_salt_command(command_line);
  add_receipt_commands(command_line);
  add_webhook_commands(command_line);
  add_token_commands(command_line);
  add_bench_command(command_line);
  add_audit_commands(command_line);
  add_backup_commands(command_line);
  return command_line.run(argument_count, arguments);
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
