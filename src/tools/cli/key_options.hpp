#pragma once

// The options that name an idempotency key and its attempt.

#include "cli/wallet_session.hpp"
#include "client/payer.hpp"

namespace proofledger {

struct KeyOptions {
  std::optional<std::string> idempotency_key;
  bool retries_failed = false;
  std::optional<uint16_t> replaced_attempt;

  /// idempotency_key must be set and valid, which the option's parser checks.
  KeyedPayment make_payment(const Hash& chain_id, AccountId account_id, const Operation& operation) const;
};

/// Returns the reason why `key` is invalid, or an empty string.
std::string validate_idempotency_key(const std::string& key);

CLI::Option* add_idempotency_key_option(CLI::App& command, std::optional<std::string>& key,
                                        const std::string& description);
/// Adds --idempotency-key, --retry-failed and --replace-attempt.
void add_key_options(CLI::App& command, KeyOptions& options, const std::string& description);

/// The attempt that a wallet may sign, or else the result that its key has already.
struct AttemptPlan {
  PaymentAttempt payment;
  std::optional<PaymentResult> result;
};

/// Looks the key up. If the token may not read the wallet, it plans attempt 0, and fails for a retry or a correction.
/// A cosigner's key is unused after the sender's failure, so payment.replaced_attempt applies only if it is used.
Result<AttemptPlan> plan_attempt(Client& client, AccountId account_id, KeyedPayment payment, bool is_cosigner);

Error make_import_error(AccountId account_id);

}  // namespace proofledger
