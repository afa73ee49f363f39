#pragma once

// What the commands of key recovery and signers share with the others.

#include "cli/wallet_session.hpp"

namespace proofledger {

struct RecoveryOptions {
  std::optional<AccountId> recovery_account;
  uint32_t delay_seconds = 0;

  /// Returns nothing without --recovery-wallet.
  std::optional<RecoveryPolicy> make_policy() const;
};

/// Adds --recovery-wallet, which it returns, and --recovery-delay.
CLI::Option* add_recovery_options(CLI::App& command, RecoveryOptions& options);

/// Parses the value of `option_name`, which must be a key that a wallet can have.
Result<PublicKey> parse_key_option(std::string_view option_name, const std::string& text);

/// Adds the wallet's recovery account to `summary`, if it has one, and its request unless a generation has voided it.
Status add_recovery_members(const WalletSession& session, boost::json::object& summary);

/// Returns one sentence for each effect of `operation` on signers or on a recovery.
std::vector<std::string> describe_control_change(AccountId sender, const Operation& operation);

}  // namespace proofledger
