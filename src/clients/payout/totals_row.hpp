#pragma once

// A totals row can have a valid recipient, such as the row count.

#include "ledger/transaction.hpp"
#include "payout/payout_table.hpp"

namespace proofledger {

/// Returns true if `field` contains "total", or is a word such as "Sum".
bool may_be_total_label(std::string_view field);

/// Finds the labelled rows whose amount is the sum of all rows above them, of all other rows, of any number of
/// unlabelled rows directly above them, or of all unlabelled rows directly below them.
class TotalsRowCheck {
 public:
  explicit TotalsRowCheck(RowErrors& errors) : errors_(errors) {}

  /// Takes the rows in order. `label` is empty or satisfies may_be_total_label().
  void add_row(uint64_t line_number, Amount amount, std::string_view label);
  void finish_file();

 private:
  struct LabelledRow {
    uint64_t line_number = 0;
    Amount amount = 0;
    std::string label;
  };

  bool is_sum_of_rows_above(const LabelledRow& row) const;
  /// Checks heading_row_, and starts the next group.
  void finish_group();
  void report_row(const LabelledRow& row);

  RowErrors& errors_;
  uint64_t row_count_ = 0;
  Amount sum_ = 0;
  std::optional<LabelledRow> first_row_;
  /// The labelled row directly above the group, unless it is reported.
  std::optional<LabelledRow> heading_row_;
  /// For each row of the group, which is the unlabelled rows since the last labelled one: sum_ before that row.
  std::vector<Amount> group_start_sums_;
};

}  // namespace proofledger
