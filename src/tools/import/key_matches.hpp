#pragma once

#include <set>

#include "import/wallet_history.hpp"

namespace proofledger {

/// What an import records. Each id has at most one transaction, and each transaction at most one id.
class KeyMatches {
 public:
  /// The original of each paid id, and nothing for a cancelled one.
  using Originals = std::map<PaymentId, std::optional<OriginalTransaction>>;

  /// Accepts a repetition. Fails with "import_ambiguous" if the id or the original has another match. `key` only
  /// appears in errors, and is empty for an id that the ledger has.
  Status add_match(const ImportedId& match, std::string_view key);
  /// Records that a listed key has the failed `transaction`.
  void add_failure(const OriginalTransaction& transaction) { failures_.emplace(transaction.sender, transaction.nonce); }

  const Originals& get_originals() const { return originals_; }
  /// Returns null if no id has `original`.
  const PaymentId* find_id(const OriginalTransaction& original) const;
  bool has_key(const OriginalTransaction& transaction) const {
    return find_id(transaction) != nullptr || failures_.contains({transaction.sender, transaction.nonce});
  }

 private:
  struct Key {
    PaymentId id;
    std::string text;
  };

  Originals originals_;
  /// By the sender and nonce of the original.
  std::map<std::pair<AccountId, Nonce>, Key> keys_;
  std::set<std::pair<AccountId, Nonce>> failures_;
};

/// Returns the applied transactions that moved money or opened a wallet and have no id, by sender and nonce.
std::vector<const HistoryEntry*> list_unmatched_payments(const WalletHistory& history, const KeyMatches& matches);

/// Returns 16 hexadecimal digits that identify the list.
std::string compute_payments_digest(const Hash& chain_id, AccountId account_id,
                                    std::span<const HistoryEntry* const> payments);

}  // namespace proofledger
