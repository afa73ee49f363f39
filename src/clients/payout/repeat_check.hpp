#pragma once

// Decides which of a wallet's transfers the unpaid rows of a file are compared with, and explains a refusal. A check
// fails with "payout_similar" if a row matches one of them by MatchRule::similar.

#include "payout/payment_history.hpp"
#include "payout/payout_file.hpp"
#include "payout/payout_log.hpp"
#include "payout/row_matching.hpp"

namespace proofledger {

class RepeatCheck {
 public:
  /// `open_nonces` are the unused nonces of the last batch of `log`. The caller keeps both up to date.
  RepeatCheck(Wallet& wallet, PaymentHistory& history, const PayoutFile& file, const Currency& currency,
              const PayoutLog& log, const NonceSet& open_nonces)
      : wallet_(wallet), history_(history), file_(file), currency_(currency), log_(log), open_nonces_(open_nonces) {}

  /// Compares with all transfers apart from those of `payout` and `skipped_nonces`. Fails with "payout_row_changed" if
  /// `match` has a surplus transfer, since any unpaid row may be its edited version.
  Status check_new_rows(const RowMatch& match, const Payout& payout, const NonceSet& skipped_nonces) const;
  /// A new name declares all rows due, so this compares only with the payouts whose name it may be a typing error of.
  Status check_new_name(const std::string& name) const;
  /// Compares by MatchRule::related with the transfers that the file lacks, of the payouts that have `skipped_nonces`.
  Status check_replaced_rows(const NonceSet& skipped_nonces) const;
  /// Fails for a further copy of a paid row, as in two concatenated versions of one file. `paid_nonces` paid the
  /// others.
  Status check_duplicated_rows(const NonceSet& paid_nonces) const;
  /// The entry of `batch` has accepted these rows, so this compares only with the transfers after it.
  Status check_retried_rows(const PayoutBatch& batch) const;
  /// The same for the last batch of the log, whose rows are the unpaid ones, and only for those with an open nonce.
  Status check_open_rows() const;

  /// Returns the nonce of one equal transfer outside `payout` for as many unpaid rows as possible.
  Result<NonceSet> find_equal_transfers(const Payout& payout) const;
  /// Returns the only payout that has paid rows of the file, or else the last payout if it has paid nothing. Fails with
  /// "payout_ambiguous" or "payout_not_found".
  Result<Payout> find_amended_payout() const;

 private:
  /// Returns the used nonces of `batches`, and those outside the log's entries and batches.
  Result<NonceSet> prove_searched_nonces(std::span<const PayoutBatch> batches) const;
  Result<uint64_t> count_similar_rows(const NonceSet& nonces) const;
  Status check_rows_since(const PayoutBatch& batch, HistorySearch search) const;
  Status check_rows(HistorySearch search, std::string_view advice) const;
  std::string describe_transfer(const PaidTransfer& paid) const;

  Wallet& wallet_;
  PaymentHistory& history_;
  const PayoutFile& file_;
  Currency currency_;
  const PayoutLog& log_;
  const NonceSet& open_nonces_;
};

}  // namespace proofledger
