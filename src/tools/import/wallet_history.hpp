#pragma once

// The transactions with nonces that a wallet has sent or cosigned, from verified receipts.

#include <map>

#include "wallet/wallet.hpp"

namespace proofledger {

/// Versions 0.2.0 and 0.2.1 of the SDK signed a hash of the key as the expiry height modulo 2^16.
using KeyTag = uint16_t;

struct HistoryEntry {
  OriginalTransaction name;
  Operation operation;
  Outcome outcome = Outcome::applied;
  Height expiry_height = 0;
  Height height = 0;
  /// A producer's claim, which is only displayed. It is 0 below first_cosigned_height.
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
  /// By sender and nonce. It has no cancellation of nonces, and of other senders only applied transactions.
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
