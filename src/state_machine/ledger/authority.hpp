#pragma once

// What the keys of a transaction may do for an account that has signers.

#include "ledger/transaction.hpp"

namespace proofledger {

enum class Authority : uint8_t {
  none,
  /// May pay, up to the limit.
  hot_key,
  full,
};

/// Returns true if `signing_key`, which signs for `account_id`, and the approvals reach the threshold of `policy`.
bool reaches_threshold(const Transaction& transaction, AccountId account_id, const PublicKey& signing_key,
                       const SignerPolicy& policy);

/// Returns true if `signing_key` is the key, the hot key or a signer of an account with `account_key` and `controls`.
bool accepts_key(const PublicKey& signing_key, const PublicKey& account_key, const OptionalControls& controls);

/// `signing_key` signs `transaction` for `account_id`, which has `account_key` and `controls`.
Authority get_authority(const Transaction& transaction, AccountId account_id, const PublicKey& signing_key,
                        const PublicKey& account_key, const OptionalControls& controls);

/// Returns true if the keys of `transaction` may send its kind from an account with `account_key` and `controls`.
bool is_sender_authorized(const Transaction& transaction, const PublicKey& account_key,
                          const OptionalControls& controls);

/// Returns what `transaction` counts against the hot key's limit of `account_id`: the account's
/// signed debits and its reserve, or 0 if its signers approve. The sum saturates.
Amount sum_hot_key_debits(const Transaction& transaction, AccountId account_id, const OptionalControls& controls);

/// Checks the order, the accounts and the expiry times of the approvals.
bool has_valid_approvals(const Transaction& transaction);

}  // namespace proofledger
