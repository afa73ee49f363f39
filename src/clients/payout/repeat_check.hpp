#pragma once

// Decides which of a wallet's payments the unpaid rows of a file are compared with, and explains a refusal.

#include "payout/payout_selection.hpp"
#include "payout/row_hashes.hpp"
#include "payout/row_matching.hpp"

namespace proofledger {

/// The payments that may have paid a row although the payout does not count them. --skip-paid and the refusals use
/// the same set.
struct ComparisonSet {
  /// The payments that other payouts count.
  PaymentSet payout_payments;
  /// The retries and amendments that payouts older than the predecessor made after it, and that the predecessor
  /// made after this payout's first batch. They may belong to either period.
  PaymentSet late_payments;
  /// The payments that no payout counts, from first_height on.
  PaymentSet separate_payments;
  Height first_height = 0;
  /// No payout can count these, since a skip entry has only the wallet's own nonces.
  std::vector<PaidTransfer> cosigned_legs;
  RowSelector selects_row = is_row_unpaid;
  /// False if an entry has accepted the same rows.
  bool has_new_rows = true;
  /// Version 0.2.0 may have run the payout with --skip-paid, and the log does not say which payments it counted.
  bool has_unrecorded_skips = false;
};

class RepeatCheck {
 public:
  /// `open_nonces` are the unused nonces of the last batch of `log`. The caller keeps these two and `selection` up to
  /// date.
  RepeatCheck(Wallet& wallet, PaymentHistory& history, const PayoutFile& file, const Currency& currency,
              const PayoutOptions& options, const PayoutLog& log, const NonceSet& open_nonces,
              const PayoutSelection& selection)
      : wallet_(wallet),
        history_(history),
        file_(file),
        currency_(currency),
        options_(options),
        log_(log),
        open_nonces_(open_nonces),
        selection_(selection) {}

  /// Returns the payments since the predecessor, if any, for new rows, and otherwise those since the payout's last
  /// batch. `surplus_transfers` have nonces of the payout, and count for no row.
  Result<ComparisonSet> prove_comparison_set(bool has_new_rows, std::span<const PaidTransfer> surplus_transfers);
  /// Returns what --skip-paid counts: one equal payment for as many rows as possible. Empty without that option.
  /// A payment counts for at most one payout, so a row that equals another payout's fails with "payout_similar".
  Result<PaymentSet> find_skipped_payments(const ComparisonSet& set) const;
  /// Fails with "payout_repeated" if a new name repeats rows of another payout. Otherwise fails with one
  /// "payout_similar" for all the rows that --allow-repeats would admit. `counted_payments` are those of the payout.
  Status check_rows(const ComparisonSet& set, const PaymentSet& counted_payments) const;
  /// The part of check_rows() that no option overrides: see ComparisonSet::has_unrecorded_skips.
  Status check_unrecorded_skips(const ComparisonSet& set, const PaymentSet& counted_payments) const;
  /// Fails with "payout_row_changed" if `match` has a surplus transfer, since any unpaid row may be its edited version.
  Status check_changed_rows(const RowMatch& match) const;

  /// Returns whether an unpaid row may repeat a transaction that became final after the last comparison.
  Result<bool> has_concurrent_repeat();
  /// The last comparison covered all the wallet's transactions up to this height.
  Height get_checked_height() const { return checked_height_; }

 private:
  struct AdvisedSearch {
    HistorySearch search;
    std::string advice;
  };

  /// Sets separate_nonces_ and checked_height_.
  Status prove_separate_nonces();
  /// Returns the hashes of the rows of `batch` by their receipts, or nothing unless transfers have used all its nonces.
  Result<std::optional<RowHashes>> fetch_row_hashes(const PayoutBatch& batch) const;
  /// See ComparisonSet::has_unrecorded_skips. The file must have new rows.
  Result<bool> detect_unrecorded_skips() const;
  /// Returns true if version 0.2.0 may have skipped a row when it appended `batch`.
  Result<bool> detect_batch_skips(const PayoutBatch& batch) const;
  /// Returns the height of the last such entry among `batches` from `first_height` on, or 0.
  Result<Height> find_last_skip_height(std::span<const PayoutBatch> batches, Height first_height) const;
  /// Returns those of `payments` that version 0.2.0 may have counted for another payout.
  Result<PaymentSet> find_ambiguous_payments(const PaymentSet& payments) const;
  /// Fails if version 0.1.0, whose keys omit the extra columns, may have recorded the file of a new, unnamed payout.
  Status check_key_without_extra_columns() const;
  /// Finds the rows that may repeat one of set.separate_payments other than `skipped_payments`.
  Result<AdvisedSearch> make_separate_search(const ComparisonSet& set, const PaymentSet& skipped_payments) const;
  /// Fails if a row equals one of `payments` that the payout's first run may have excluded with --after.
  Status check_omitted_predecessor(const ComparisonSet& set, const PaymentSet& payments) const;
  AdvisedSearch make_late_search(const ComparisonSet& set, MatchRule rule) const;
  AdvisedSearch make_cosigned_search(const ComparisonSet& set, MatchRule rule) const;
  /// Finds the rows whose reference may revise that of another payout's payment.
  static AdvisedSearch make_revision_search(const ComparisonSet& set);
  Status check_new_name(const ComparisonSet& set) const;
  /// Fails with `code` if any search has a match, and lists the matches of each search with its advice.
  Status refuse_matches(const ErrorCode& code, const std::vector<AdvisedSearch>& searches) const;
  /// Has the line number of every matching row, and a description for the first 20.
  Result<std::map<uint64_t, std::string>> describe_matches(HistorySearch search) const;
  std::string describe_transfer(const PaidTransfer& paid) const;
  std::string format_removal_advice() const;

  Wallet& wallet_;
  PaymentHistory& history_;
  const PayoutFile& file_;
  Currency currency_;
  const PayoutOptions& options_;
  const PayoutLog& log_;
  const NonceSet& open_nonces_;
  const PayoutSelection& selection_;
  /// The used nonces outside the batches and their entries.
  NonceSet separate_nonces_;
  Height checked_height_ = 0;
};

/// Returns true for the errors of RepeatCheck::check_rows().
bool is_repeat_refusal(const Error& error);

}  // namespace proofledger
