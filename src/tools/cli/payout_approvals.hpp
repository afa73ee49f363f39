#pragma once

// The part of the payout commands that concerns a wallet with signers.

#include "cli/wallet_session.hpp"
#include "payout/payout.hpp"

namespace proofledger {

struct ApprovalOptions {
  /// From --approval.
  std::vector<std::filesystem::path> input_files;
  /// Set exactly for "payout approve".
  std::optional<std::filesystem::path> output_file;
  uint32_t validity_seconds = 86400;
};

/// Adds --approval.
void add_approval_input_option(CLI::App& command, ApprovalOptions& options);
/// Adds --output and --valid-for.
void add_approval_output_options(CLI::App& command, ApprovalOptions& options);

// The next two follow plan_payout().
/// Approves the due rows, writes options.output_file, and adds what was approved to `summary`.
Status write_approval(const ApprovalOptions& options, const WalletSession& session, const KeySeed& key_seed,
                      const PayoutFile& file, const PayoutPlan& plan, boost::json::object& summary);
/// Reads options.input_files. Fails unless they and `key_seed` suffice for all due rows. A dry run may have no key,
/// which then counts as that of one more signer.
Result<ApprovalSource> load_approvals(const ApprovalOptions& options, const WalletSession& session,
                                      const std::optional<KeySeed>& key_seed, const PayoutFile& file,
                                      const PayoutPlan& plan);

}  // namespace proofledger
