#include "ledger/entry_counts.hpp"

#include "ledger/effects.hpp"

namespace proofledger {

void EntryCounts::load_count(AccountId account_id, uint64_t count) {
  if (count == 0) return;
  set_count(account_id, count);
  finalized_counts_[account_id] = count;
}

void EntryCounts::finalize(Height height) {
  for (; !unfinalized_entries_.empty() && unfinalized_entries_.front().first <= height;
       unfinalized_entries_.pop_front()) {
    ++finalized_counts_[unfinalized_entries_.front().second];
  }
}

uint64_t EntryCounts::get_finalized_count(AccountId account_id) const {
  if (!is_counted(account_id)) return 0;
  const auto entry = finalized_counts_.find(account_id);
  return entry != finalized_counts_.end() ? entry->second : 0;
}

void EntryCounts::set_count(AccountId account_id, uint64_t count) {
  if (account_id >= is_counted_.size()) is_counted_.resize(size_t{account_id} + 1);
  is_counted_[account_id] = count != 0;
  if (count == 0) {
    counts_.erase(account_id);
  } else {
    counts_[account_id] = count;
  }
}

std::span<const AccountId> EntryCounts::list_counted_accounts(const Transaction& transaction, Outcome outcome) {
  // An opened account has no count, so the sender stands in for it.
  list_statement_accounts({.sender = transaction.sender, .outcome = outcome, .opened_account = transaction.sender},
                          transaction, account_ids_);
  if (!std::holds_alternative<EnableEntryCount>(transaction.operation)) {
    std::erase_if(account_ids_, [this](AccountId account_id) { return !is_counted(account_id); });
  }
  return account_ids_;
}

void EntryCounts::add_entries(const Transaction& transaction, Outcome outcome, Height height) {
  for (const AccountId account_id : list_counted_accounts(transaction, outcome)) {
    set_count(account_id, get_count(account_id) + 1);
    unfinalized_entries_.emplace_back(height, account_id);
  }
}

void EntryCounts::remove_entries(const Transaction& transaction, Outcome outcome) {
  for (const AccountId account_id : list_counted_accounts(transaction, outcome)) {
    set_count(account_id, get_count(account_id) - 1);
    unfinalized_entries_.pop_back();
  }
}

}  // namespace proofledger
