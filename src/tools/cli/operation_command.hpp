#pragma once

// What the commands share that send one operation, which several wallets may have to sign.

#include "cli/submission_report.hpp"
#include "cli/wallet_session.hpp"

namespace proofledger {

struct OperationOptions {
  /// Its account_id is the wallet that the command names, and its key_file is unused.
  WalletOptions wallet;
  std::vector<std::filesystem::path> key_files;
  std::optional<Nonce> nonce;
  std::optional<AttemptId> attempt_id;
  std::optional<std::string> reference;
  std::filesystem::path receipt_file;
  std::filesystem::path draft_file;
  uint32_t validity_seconds = 3600;
};

/// Adds --key-file, --wallet-seed-file, --nonce, --attempt, --reference, --receipt, --draft and --valid-for.
void add_operation_options(CLI::App& command, OperationOptions& options);

/// Returns zeros without --reference.
Result<ClientReference> parse_reference_option(const OperationOptions& options);
/// Parses --amount, which must be positive.
Result<Amount> parse_amount_option(const std::string& text, uint8_t decimal_count);

/// Prints the retry options of the signed `transaction`, and stores their attempt id in `submission`.
void record_attempt(const OperationOptions& options, SubmissionRequest& submission, const Transaction& transaction);

/// Signs `operation` for `sender` and each cosigner, sends it and reports its outcome. With --draft, only writes it.
/// If the command chose `sender` itself, `sender_option` is the option with which a retry names it.
Result<CommandOutput> run_operation(const OperationOptions& options, const WalletConnection& connection,
                                    AccountId sender, const Operation& operation,
                                    const std::string& sender_option = {});

/// Sends the rows of `legs_file` as one atomic transfer. `sender` defaults to choose_default_sender().
Result<CommandOutput> run_atomic_transfer(const OperationOptions& options, const std::filesystem::path& legs_file,
                                          char decimal_separator, std::optional<AccountId> sender);

}  // namespace proofledger
