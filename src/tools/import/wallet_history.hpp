#pragma once

// The transactions that a wallet has sent with nonces or cosigned, from verified receipts.

#include <map>

#include "api/unmatched_payments.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

struct HistoryEntry {
  OriginalTransaction name;
  Operation operation;
  Outcome outcome = Outcome::applied;
  Height expiry_height = 0;
  Height height = 0;
  /// A producer's claim. Below first_cosigned_height, only the entries of the payout log have one: their header's.
  uint64_t time_ms = 0;

  KeyTag get_key_tag() const { return static_cast<KeyTag>(expiry_height); }
  bool is_applied() const { return outcome == Outcome::applied; }
};

/// Returns a text such as "nonce 7 of wallet 100".
std::string describe_original(const OriginalTransaction& original);

struct WalletHistory {
  AccountId account_id = 0;
  /// Other senders' transactions below this height are omitted.
  Height first_cosigned_height = 1;
  /// By sender and nonce. It has no cancellation of nonces, and of other senders only applied transactions. One
  /// whose sender used a key has no_nonce in its name, and is listed by its position, after all others.
  std::map<std::pair<AccountId, Nonce>, HistoryEntry> entries;
  Height last_height = 0;
  /// The wallet's nonces that were used up to last_height.
  NonceSet used_nonces;

  const HistoryEntry* find_entry(const OriginalTransaction& name) const;
};

/// Extends `history` to the final `last_height`. Fails if a receipt is unavailable, or if fewer than two producers
/// serve the statement, since no proof shows that a list of cosigned transactions is complete.
Status extend_history(Wallet& wallet, Height last_height, WalletHistory& history);

}  // namespace proofledger
