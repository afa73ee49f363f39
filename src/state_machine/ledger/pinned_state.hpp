#pragma once

#include <deque>
#include <map>

#include "ledger/account_store.hpp"
#include "ledger/currency_totals.hpp"

namespace proofledger {

/// Reads the finalized version of an AccountStore as of construction, in order of id, while finalization continues. It
/// keeps a copy of only those unread accounts that finalization has overwritten.
class PinnedState {
 public:
  /// `store` must outlive this object. Reading the last account aborts unless the balances sum to `supply`.
  PinnedState(const AccountStore& store, const CurrencyTotals& supply);

  /// Must be called before the store finalizes its oldest block.
  void save_overwritten_accounts();
  /// Copies the next at most `count_max` accounts.
  AccountChunkReader copy_accounts(uint32_t count_max);

  bool is_fully_read() const { return next_account_id_ == account_count_; }

 private:
  /// All that transfers change in an account that had no nonce set.
  struct SavedCounters {
    AccountId account_id = 0;
    Amount balance = 0;
    Nonce next_nonce = 0;
  };

  /// Each list takes precedence over the ones before it.
  struct Chunk {
    AccountId first_id = 0;
    std::vector<AccountRecord> records;
    std::vector<PublicKey> keys;
    std::map<AccountId, Account> accounts;
    std::vector<SavedCounters> counters;
    EntryCounts::Counts entry_counts;
    ReservationTable::Sets reservations;
  };

  struct Totals {
    CurrencyTotals expected;
    CurrencyTotals read;
  };

  static std::vector<Account> expand_chunk(Chunk chunk);
  void save_account(AccountId account_id, const AccountRecord& record, bool has_attribute_change);
  Account export_account(AccountId account_id) const;

  const AccountStore& store_;
  AccountId next_account_id_ = 0;
  uint32_t account_count_;
  /// One bit for each pinned account.
  std::vector<uint64_t> saved_bits_;
  /// Each bucket holds the counters of a fixed range of ids, unsorted. They take precedence over `saved_accounts_`.
  std::vector<std::deque<SavedCounters>> buckets_;
  /// The accounts that had a nonce set or controls, or of which an Attribute changed.
  std::map<AccountId, Account> saved_accounts_;
  /// Those of the unread accounts.
  EntryCounts::Counts entry_counts_;
  ReservationTable::Sets reservations_;
  /// Used only by the chunks' readers.
  std::shared_ptr<Totals> totals_;
};

}  // namespace proofledger
