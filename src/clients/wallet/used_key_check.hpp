#pragma once

#include "api/messages.hpp"
#include "ids/partial_id_trie.hpp"

namespace proofledger {

/// An account's proof commits to its used nonces and attempts, so its whole history must have a receipt for each. That
/// exposes the omission of an entry that used one, whatever its amount.
class UsedKeyCheck {
 public:
  /// Bounds the memory. With more attempts, only the nonces are checked.
  static constexpr uint64_t attempt_count_max = 100'000;

  explicit UsedKeyCheck(AccountId account_id) : account_id_(account_id) {}

  /// Takes the verified receipt of each entry from block 1 on once.
  void add_receipt(const Transaction& transaction, Outcome outcome);
  /// `account` is the proven state after the last entry. Fails with "statement_inconsistent".
  Status check_account(const Account& account) const;

 private:
  AccountId account_id_;
  uint64_t nonce_count_ = 0;
  uint64_t attempt_count_ = 0;
  /// Unset after attempt_count_max attempts.
  std::optional<PartialIdTrie> ids_{std::in_place};
};

}  // namespace proofledger
