#pragma once

// A transaction that travels between its signers as a file.

#include <map>

#include "base/result.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// Every cosigner has an entry. A public key or signature is zero until it is known. A signature covers the public keys
/// and attempts of all signers, and the approvals. So nobody signs before those are known, and a change of one removes
/// all signatures.
struct TransactionDraft {
  Hash chain_id;
  Transaction transaction;
  /// The sender's key, if the transaction has a payment.
  std::optional<std::string> idempotency_key;

  /// Returns the digest of what the parties agree to. It covers no public key, approval or attempt of a cosigner.
  Hash compute_digest() const;
  /// Returns the accounts that have yet to sign, the sender last.
  std::vector<AccountId> list_missing_signers() const;
  /// Returns the accounts whose public keys are unknown.
  std::vector<AccountId> list_undeclared_signers() const;
  /// Returns the public key of each signature that is present.
  std::map<AccountId, PublicKey> list_signer_keys() const;
  /// Returns null unless `account_id` is a cosigner.
  const Cosignature* find_cosignature(AccountId account_id) const;

  /// Does nothing unless `account_id` is a signer.
  void set_public_key(AccountId account_id, const PublicKey& key);
  /// `account_id` must be a cosigner. A change also removes the approvals.
  void set_cosigner_payment(AccountId account_id, const std::optional<PaymentAttempt>& payment);
  /// Sets the public key, and signs unless another signer's is unknown. Fails with "not_a_signer", or with
  /// "cosignature_missing" if the sender of a format 1 draft signs before a cosigner.
  Status add_signature(AccountId account_id, const SigningKey& key);
  /// Adds the approval of one of the signers of `account_id`. Fails with "not_a_signer", "format_invalid" or
  /// "operation_too_large".
  Status add_approval(AccountId account_id, const SigningKey& key);
  /// Takes the signatures and approvals of another copy. Fails if the copies differ in a field that signatures cover.
  Status merge_signatures(TransactionDraft other);
};

std::string format_draft_file(const TransactionDraft& draft);
/// Checks the chain id, the idempotency key and each signature and approval that is present, but not that the public
/// keys are those of the accounts.
Result<TransactionDraft> parse_draft_file(std::string_view text, const Hash& chain_id);

/// Returns the reserved attempt of a BeginImport or an EnableIds, whose draft has no idempotency_key.
std::optional<PaymentAttempt> find_mode_change_attempt(const Operation& operation);

}  // namespace proofledger
