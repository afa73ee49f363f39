#pragma once

#include <deque>
#include <map>

#include "ledger/transaction.hpp"

namespace proofledger {

/// Account::entry_count of the accounts that have one, in two versions: current and finalized.
class EntryCounts {
 public:
  using Counts = std::map<AccountId, uint64_t>;

  /// Sets both versions of an account that has no unfinalized entry.
  void load_count(AccountId account_id, uint64_t count);

  /// Counts the entries of an outcome in the block at `height`.
  void apply_outcome(const Transaction& transaction, Outcome outcome, Height height) {
    if (!counts_.empty() || std::holds_alternative<EnableEntryCount>(transaction.operation)) {
      add_entries(transaction, outcome, height);
    }
  }
  /// Undoes the last apply_outcome(), which must be unfinalized.
  void revert_outcome(const Transaction& transaction, Outcome outcome) {
    if (!counts_.empty()) remove_entries(transaction, outcome);
  }
  void finalize(Height height);

  // The next two return 0 for an account without a count.
  uint64_t get_count(AccountId account_id) const { return is_counted(account_id) ? counts_.at(account_id) : 0; }
  uint64_t get_finalized_count(AccountId account_id) const;
  bool is_empty() const { return counts_.empty(); }
  const Counts& get_finalized_counts() const { return finalized_counts_; }

 private:
  bool is_counted(AccountId account_id) const { return account_id < is_counted_.size() && is_counted_[account_id]; }
  void set_count(AccountId account_id, uint64_t count);
  /// Returns the accounts whose counts the outcome raises. The result is the same before and after it applies.
  std::span<const AccountId> list_counted_accounts(const Transaction& transaction, Outcome outcome);
  void add_entries(const Transaction& transaction, Outcome outcome, Height height);
  void remove_entries(const Transaction& transaction, Outcome outcome);

  /// Spares other accounts a search of `counts_`.
  std::vector<bool> is_counted_;
  Counts counts_;
  Counts finalized_counts_;
  /// The height and the account of each unfinalized entry, in order.
  std::deque<std::pair<Height, AccountId>> unfinalized_entries_;
  /// The result of list_counted_accounts().
  std::vector<AccountId> account_ids_;
};

}  // namespace proofledger
