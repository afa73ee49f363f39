#pragma once

// Each function adds one family of commands, and is defined in the file of the same family.

#include "cli/command.hpp"

namespace proofledger {

void add_cluster_commands(CommandLine& command_line);
void add_diagnose_command(CommandLine& command_line);
void add_cluster_membership_commands(CommandLine& command_line, CLI::App& cluster_group);
void add_cluster_recovery_command(CommandLine& command_line, CLI::App& cluster_group);
void add_cluster_install_command(CommandLine& command_line, CLI::App& cluster_group);
void add_validator_commands(CommandLine& command_line);
void add_recovery_commands(CommandLine& command_line);
void add_node_commands(CommandLine& command_line);
void add_membership_commands(CommandLine& command_line);
void add_audit_commands(CommandLine& command_line);
void add_backup_commands(CommandLine& command_line);
void add_transfer_command(CommandLine& command_line);
void add_transaction_commands(CommandLine& command_line);
void add_reservation_commands(CommandLine& command_line);
void add_registry_commands(CommandLine& command_line);
void add_registry_show_command(CommandLine& command_line, CLI::App& group);
void add_supply_commands(CommandLine& command_line);
void add_freezing_commands(CommandLine& command_line, CLI::App& wallet_group);
void add_payout_command(CommandLine& command_line);
void add_key_commands(CommandLine& command_line);
void add_wallet_commands(CommandLine& command_line);
void add_bulk_opening_command(CommandLine& command_line, CLI::App& wallet_group);
void add_entry_count_command(CommandLine& command_line, CLI::App& wallet_group);
void add_key_recovery_commands(CommandLine& command_line, CLI::App& wallet_group);
void add_signer_commands(CommandLine& command_line, CLI::App& wallet_group);
void add_statement_command(CommandLine& command_line, CLI::App& wallet_group);
void add_payment_key_commands(CommandLine& command_line, CLI::App& wallet_group);
void add_import_command(CommandLine& command_line, CLI::App& wallet_group);
void add_salt_command(CommandLine& command_line);
void add_receipt_commands(CommandLine& command_line);
void add_webhook_commands(CommandLine& command_line);
void add_token_commands(CommandLine& command_line);
void add_bench_command(CommandLine& command_line);

}  // namespace proofledger
