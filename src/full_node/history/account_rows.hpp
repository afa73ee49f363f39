#pragma once

// The rows of the outcome index that list the postings of accounts. See journal/decisions/storage/account-history.md.
//
// A row also has the account's running total of changes, so the sum over any range is a difference of two totals. The
// totals are kept in memory and start from 0 whenever the database is opened; each such period is a generation.

#include <functional>

#include "history/block_summary.hpp"

namespace proofledger {

struct AccountRow {
  struct Entry {
    ChunkLocation location;
    BalanceChange change = 0;
  };

  /// The last height before the row's generation.
  Height base_height = 0;
  /// The sum of the account's changes in earlier rows of the generation.
  BalanceChange initial_total = 0;
  /// Ascending and not empty. The last location is part of the row's key.
  std::vector<Entry> entries;

  /// Returns the running total just before `location`.
  BalanceChange get_total_before(const ChunkLocation& location) const;
};

/// Returns nothing unless `value` is the encoding of a row.
std::optional<AccountRow> decode_account_row(const ChunkLocation& last_location, ByteSpan value);

/// Turns consecutive batches of blocks into rows. Takes 8 bytes of memory for each account.
class AccountRowBuilder {
 public:
  using RowHandler = std::function<void(AccountId, const ChunkLocation& last_location, ByteSpan value)>;

  explicit AccountRowBuilder(Height base_height) : base_height_(base_height) {}

  /// Calls `on_row` by ascending account and location.
  void build_rows(std::span<const BlockSummaryPtr> blocks, const RowHandler& on_row);

 private:
  BalanceChange& get_total(AccountId account_id);

  Height base_height_;
  /// By page of account ids.
  std::vector<std::vector<BalanceChange>> totals_;
};

}  // namespace proofledger
