#pragma once

// What the commands share that send one operation, which several wallets may have to sign.

#include "cli/key_options.hpp"
#include "cli/submission_report.hpp"

namespace proofledger {

struct OperationOptions {
  /// Its account_id is the wallet that the command names, and its key_file is unused.
  WalletOptions wallet;
  std::vector<std::filesystem::path> key_files;
  KeyOptions key;
  /// From --cosigner.
  std::map<AccountId, std::string> cosigner_keys;
  std::optional<Nonce> nonce;
  std::optional<AttemptId> attempt_id;
  std::optional<std::string> reference;
  std::filesystem::path receipt_file;
  std::filesystem::path draft_file;
  std::optional<uint32_t> validity_seconds;
};

struct LegsOptions {
  std::filesystem::path file;
  std::string decimal_separator;
};

/// Adds the options of add_key_options() and --nonce.
void add_identity_options(CLI::App& command, OperationOptions& options);
/// Also adds --key-file, --wallet-seed-file, --cosigner, --reference, --receipt, --draft and --valid-for.
void add_operation_options(CLI::App& command, OperationOptions& options);
/// The same for an operation that has neither a reference nor cosigners.
void add_control_operation_options(CLI::App& command, OperationOptions& options);

/// Returns zeros without --reference.
Result<ClientReference> parse_reference_option(const OperationOptions& options);
/// Parses --amount, which must be positive.
Result<Amount> parse_amount_option(const std::string& text, uint8_t decimal_count);

struct PlannedOperation {
  AccountId sender = 0;
  /// Without cosignatures.
  Operation operation;
  /// If the command chose `sender` itself, the option with which a retry names it.
  std::string sender_option;
  /// Saves a proof if the command has one.
  std::optional<AccountMode> sender_mode;
  /// Replaces the search of the key files for the sender's key.
  std::optional<KeySeed> sender_key;
  /// With it nothing is sent, but a repeat still returns the original outcome.
  std::optional<Error> refusal;
  /// For an outcome that is a failure.
  std::string failure_message = "the transaction had no effect";
};

/// Signs the operation for its sender and each cosigner, sends it and reports its outcome. With --draft, only writes
/// it.
Result<CommandOutput> run_operation(const OperationOptions& options, const WalletConnection& connection,
                                    const PlannedOperation& plan);

/// Writes options.draft_file with `operation` of options.wallet.
Result<CommandOutput> draft_operation(const OperationOptions& options, const Operation& operation);
/// Adds --draft to a command that has no OperationOptions.
CLI::Option* add_draft_option(CLI::App& command, std::filesystem::path& draft_file, const std::string& description);

/// Adds --legs and --decimal-separator.
void add_legs_options(CLI::App& command, LegsOptions& options, const std::string& description);

/// Connects, and calls `run` with the rows of the file, unless it has invalid ones to report.
Result<CommandOutput> run_with_legs(
    const OperationOptions& options, const LegsOptions& legs,
    const std::function<Result<CommandOutput>(const WalletConnection&, const std::vector<Leg>&)>& run);

/// Sends the rows of the file as one atomic transfer. `sender` defaults to that of the first row.
Result<CommandOutput> run_atomic_transfer(const OperationOptions& options, const LegsOptions& legs,
                                          std::optional<AccountId> sender);

}  // namespace proofledger
