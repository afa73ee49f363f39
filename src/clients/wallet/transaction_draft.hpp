#pragma once

// A transaction that travels between its signers as a file.

#include "wallet/wallet.hpp"

namespace proofledger {

/// The cosignatures that are still missing are absent, and the sender's key and signature are zero until it signs.
struct TransactionDraft {
  Hash chain_id;
  Transaction transaction;

  /// Returns the accounts that have yet to sign, the sender last.
  std::vector<AccountId> list_missing_signers() const;
  /// Fails with "not_a_signer", or with "cosignature_missing" if the sender signs before a cosigner.
  Status add_signature(AccountId account_id, const SigningKey& key);
  /// Takes the signatures of another copy.
  Status merge_signatures(const TransactionDraft& other);
};

/// Returns an unused nonce that no other command takes while the draft collects its signatures.
Result<Nonce> choose_draft_nonce(Wallet& sender);

std::string format_draft_file(const TransactionDraft& draft);
/// Checks the chain id and each signature that is present, but not that the keys are those of the accounts.
Result<TransactionDraft> parse_draft_file(std::string_view text, const Hash& chain_id);

}  // namespace proofledger
