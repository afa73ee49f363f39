#pragma once

// Searches everything that a wallet has paid for the transfers that rows of a file may repeat.

#include "payout/fingerprint_cache.hpp"
#include "payout/paid_transfer.hpp"
#include "payout/row_store.hpp"
#include "payout/row_table.hpp"

namespace proofledger {

struct HistorySearch {
  /// The nonces to search, which must all be used.
  NonceSet nonces;
  /// Transfers in earlier blocks do not match.
  Height first_height = 0;
  MatchRule rule = MatchRule::similar;
  /// Called once for each row, in their order.
  std::function<bool(const PayoutRow&)> selects_row = [](const PayoutRow& row) { return !row.result.is_paid(); };
};

class PaymentHistory {
 public:
  using MatchHandler = std::function<void(uint64_t line_number, const PaidTransfer&)>;
  using FetchHandler = std::function<void(uint64_t nonce_count)>;

  /// `on_fetch` is called before the receipts of the nonces that the cache lacks are fetched.
  PaymentHistory(Wallet& wallet, const std::filesystem::path& cache_directory, FetchHandler on_fetch);

  /// Calls `on_match` for each selected row that matches a paid transfer, in the order of the rows.
  Status search_rows(const RowStore& rows, HistorySearch search, const MatchHandler& on_match);
  /// Caches the results of the rows that have one of `nonces`, so that no later search fetches them.
  void record_rows(const RowStore& rows, const NonceSet& nonces);

 private:
  Status search_table(RowTable& table, NonceSet nonces, Height first_height);

  Wallet& wallet_;
  FingerprintCache cache_;
  FetchHandler on_fetch_;
};

}  // namespace proofledger
