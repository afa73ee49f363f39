#pragma once

// A transaction that travels between its signers as a file.

#include <map>

#include "base/result.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// The cosignatures that are still missing are absent, and the sender's key and signature are zero until it signs.
struct TransactionDraft {
  Hash chain_id;
  Transaction transaction;

  /// Returns the accounts that have yet to sign, the sender last.
  std::vector<AccountId> list_missing_signers() const;
  /// Fails with "not_a_signer", or with "cosignature_missing" if the sender signs before a cosigner.
  Status add_signature(AccountId account_id, const SigningKey& key);
  /// Takes the signatures of another copy. Fails if the copies have different keys for one account.
  Status merge_signatures(const TransactionDraft& other);
  /// Returns the public key of each signature that is present.
  std::map<AccountId, PublicKey> list_signer_keys() const;
  /// Also removes the sender's signature, which covers the cosignatures.
  void remove_signature(AccountId account_id);
};

std::string format_draft_file(const TransactionDraft& draft);
/// Checks the chain id and each signature that is present, but not that the keys are those of the accounts.
Result<TransactionDraft> parse_draft_file(std::string_view text, const Hash& chain_id);

}  // namespace proofledger
