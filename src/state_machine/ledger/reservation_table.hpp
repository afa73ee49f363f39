#pragma once

#include <deque>
#include <map>
#include <set>

#include "chain/block_descriptor.hpp"
#include "ledger/account_record.hpp"

namespace proofledger {

/// The open reservations of the accounts that have any, in two versions: current and finalized. It maintains
/// AccountRecord::has_reservations, so other accounts cause no search.
class ReservationTable {
 public:
  using Sets = std::map<AccountId, ReservationSet>;

  /// Sets both versions of an account that has no unfinalized change.
  void load_set(AccountId account_id, const ReservationSet& set, AccountRecord& record);

  /// Applies `transaction`, which reserves or resolves, in the block of `descriptor`.
  void apply_change(const Transaction& transaction, const BlockDescriptor& descriptor, AccountRecord& payer);
  /// Undoes the last apply_change(), which must be unfinalized.
  void revert_change(AccountRecord& payer);
  void finalize(Height height);

  // The next two take the account's record of the same version.
  const ReservationSet& get_set(AccountId account_id, const AccountRecord& record) const {
    return record.has_reservations ? sets_.at(account_id) : empty_set_;
  }
  const ReservationSet& get_finalized_set(AccountId account_id, const AccountRecord& record) const {
    return record.has_reservations ? finalized_sets_.at(account_id) : empty_set_;
  }
  /// Returns the number of current reservations of all accounts.
  uint64_t get_total_count() const { return total_count_; }
  const Sets& get_finalized_sets() const { return finalized_sets_; }

  /// Returns at most `count_max` current reservations with an expiry_time_ms below `time_ms`. The accounts with the
  /// earliest come first.
  std::vector<OpenReservation> list_expired(uint64_t time_ms, size_t count_max) const;

 private:
  struct Change {
    OpenReservation entry;
    bool is_insertion = false;
  };
  struct ChangedBlock {
    Height height = 0;
    std::vector<Change> changes;
    /// The set of each payer after `changes`.
    Sets sets;
  };

  /// Changes the current version in the newest block.
  void update_set(const Change& change, AccountRecord& payer);
  void replace_set(AccountId account_id, const ReservationSet& set, AccountRecord& record);

  ReservationSet empty_set_;
  /// Neither has an empty set.
  Sets sets_;
  Sets finalized_sets_;
  uint64_t total_count_ = 0;
  /// The earliest expiry time and the account of each of `sets_`.
  std::set<std::pair<uint64_t, AccountId>> expiry_index_;
  /// Each has a change.
  std::deque<ChangedBlock> unfinalized_blocks_;
};

}  // namespace proofledger
