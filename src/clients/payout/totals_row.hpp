#pragma once

// A totals row can have a valid recipient, such as the row count.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "csv/csv_reader.hpp"
#include "ledger/transaction.hpp"
#include "payout/payout_table.hpp"

namespace proofledger {

/// Takes the rows of a file in order.
class RowTextReader {
 public:
  RowText read_text(const CsvFields& fields, std::span<const size_t> column_indexes);

 private:
  /// Those of the previous row, by column index.
  std::vector<size_t> column_digests_;
};

/// Finds, in any language, a row that sums the run or all rows above it, has another text than the previous row, and
/// has that row's recipient, the row count or the sum of the recipients' ids as its own. The last of six or more rows
/// may have any. A run is consecutive rows with one recipient and text.
///
/// A row with a label may also be the sum of all other rows, of any number of rows directly above it, of its
/// recipient's rows above it, or of a group. A group is any number of rows directly below it, none with the same label,
/// that all have its recipient or that end before a labelled row or at the end of the file.
class TotalsRowCheck {
 public:
  /// The rows at `payment_lines` are never reported.
  TotalsRowCheck(RowErrors& errors, std::span<const uint64_t> payment_lines)
      : errors_(errors), payment_lines_(payment_lines) {}

  /// Takes the rows in order.
  void add_row(uint64_t line_number, AccountId recipient, Amount amount, const RowText& text);
  void finish_file();

 private:
  struct LabelledRow {
    uint64_t line_number = 0;
    Amount amount = 0;
    std::string label;
    size_t label_digest = 0;
    /// row_count_ before the row.
    uint64_t index = 0;
    bool has_cleared_field = false;
  };

  struct LabelledPayments {
    Amount sum = 0;
    size_t last_label_digest = 0;
  };

  bool is_sum_of_recipient(const LabelledRow& row, AccountId recipient);
  bool is_sum_of_rows_above(const LabelledRow& row, bool follows_same_recipient) const;
  /// Returns the sum of the unlabelled rows of `recipient` so far.
  Amount compute_recipient_sum(AccountId recipient);
  /// Resolves the pending_headings_ that sum_ has reached.
  void match_headings();
  void report_heading(const LabelledRow& row);
  /// Reports group_headings_.
  void finish_group();
  void report_row(const LabelledRow& row);

  RowErrors& errors_;
  std::span<const uint64_t> payment_lines_;
  uint64_t row_count_ = 0;
  Amount sum_ = 0;
  uint64_t recipient_id_sum_ = 0;
  std::optional<LabelledRow> first_row_;
  /// The previous row, if it is a total in case the file ends with it.
  std::optional<LabelledRow> last_row_total_;
  /// The labelled rows, by the value of sum_ at which the rows below them add up to their amount.
  std::multimap<Amount, LabelledRow> pending_headings_;
  /// Those that are totals if their group ends with the previous row.
  std::vector<LabelledRow> group_headings_;
  /// By label digest: the index of the last row with it.
  boost::unordered_flat_map<size_t, uint64_t> last_label_indexes_;
  /// All rows from this index on have previous_recipient_.
  uint64_t recipient_start_index_ = 0;
  /// For each row since the last total of the rows above it: sum_ before that row.
  std::vector<Amount> start_sums_;
  std::optional<AccountId> previous_recipient_;
  size_t previous_text_digest_ = 0;
  size_t previous_label_digest_ = 0;
  /// The run that ends with the previous row.
  uint64_t run_row_count_ = 0;
  Amount run_sum_ = 0;
  /// The unlabelled rows that recipient_sums_ lacks. A file without labels never builds that map.
  std::vector<std::pair<AccountId, Amount>> unsummed_rows_;
  boost::unordered_flat_map<AccountId, Amount> recipient_sums_;
  boost::unordered_flat_map<AccountId, LabelledPayments> labelled_payments_;
};

}  // namespace proofledger
