#pragma once

// Searches everything that a wallet has paid for the transfers that rows of a file may repeat.

#include "payout/cosigned_legs.hpp"
#include "payout/fingerprint_cache.hpp"
#include "payout/payment_set.hpp"
#include "payout/row_store.hpp"
#include "payout/row_table.hpp"

namespace proofledger {

using RowSelector = std::function<bool(const PayoutRow&)>;

inline bool is_row_unpaid(const PayoutRow& row) {
  return !row.result.is_paid();
}

struct HistorySearch {
  /// The payments to search, whose nonces must all be used.
  PaymentSet payments;
  /// Transfers in earlier blocks do not match.
  Height first_height = 0;
  MatchRule rule = MatchRule::similar;
  RowSelector selects_row = is_row_unpaid;
  /// Searched in addition to `payments`.
  std::vector<PaidTransfer> cosigned_legs;

  void remove_payment(const PaidTransfer& paid) {
    if (paid.foreign_sender) {
      std::erase(cosigned_legs, paid);
    } else {
      payments.remove_payment(paid);
    }
  }
};

class PaymentHistory {
 public:
  using MatchHandler = std::function<void(uint64_t line_number, const PaidTransfer&)>;
  using FetchHandler = std::function<void(uint64_t nonce_count)>;

  /// `on_fetch` is called before the receipts of the nonces that the cache lacks are fetched.
  PaymentHistory(Wallet& wallet, AnchorSource& anchors, const std::filesystem::path& cache_directory,
                 FetchHandler on_fetch);

  /// Calls `on_match` for each selected row that matches a paid transfer, in the order of the rows.
  Status search_rows(const RowStore& rows, HistorySearch search, const MatchHandler& on_match);
  /// Returns those of the used `nonces` that paid nothing.
  Result<NonceSet> find_unpaid_nonces(NonceSet nonces);
  Result<std::vector<PaidTransfer>> fetch_cosigned_legs(Height first_height) {
    return cosigned_legs_.fetch_legs(first_height);
  }
  /// Caches the results of the rows that have one of `nonces`, so that no later search fetches them.
  void record_rows(const RowStore& rows, const NonceSet& nonces);

 private:
  Status search_table(MatchTable& table, const HistorySearch& search);
  Status fetch_into_cache(const NonceSet& nonces, const std::function<void(const FinalTransaction&)>& visit);
  /// Adds nothing if no anchor is available.
  void cache_transactions(std::span<const FinalTransaction> consumers);
  /// Returns false after a failure.
  bool update_anchor();

  Wallet& wallet_;
  AnchorSource& anchors_;
  FingerprintCache cache_;
  CosignedLegs cosigned_legs_;
  FetchHandler on_fetch_;
};

}  // namespace proofledger
