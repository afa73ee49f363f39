#pragma once

// A totals row can have a valid recipient, such as the row count.

#include "ledger/transaction.hpp"
#include "payout/payout_table.hpp"

namespace proofledger {

/// Returns true if `field` contains "total", or is a word such as "Sum".
bool may_be_total_label(std::string_view field);

/// Finds the labelled rows whose amount is the sum of the rows above them, or of all other rows.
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

  void report_row(const LabelledRow& row);

  RowErrors& errors_;
  uint64_t row_count_ = 0;
  Amount sum_ = 0;
  std::optional<LabelledRow> first_row_;
};

}  // namespace proofledger
