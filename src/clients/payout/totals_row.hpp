#pragma once

// A totals row can have a valid recipient, such as the row count.

#include <boost/unordered/unordered_flat_map.hpp>

#include "ledger/transaction.hpp"
#include "payout/payout_table.hpp"

namespace proofledger {

/// Returns true if `field` has a whole word such as "Subtotal" or "Sum". "TotalEnergies" is none.
bool may_be_total_label(std::string_view field);

/// Finds the labelled rows whose amount is the sum of all rows above them, of all other rows, of any number of
/// rows directly above them, of their recipient's unlabelled rows above them, or of all unlabelled rows directly below
/// them.
class TotalsRowCheck {
 public:
  explicit TotalsRowCheck(RowErrors& errors) : errors_(errors) {}

  /// Takes the rows in order. `label` is empty or satisfies may_be_total_label().
  void add_row(uint64_t line_number, AccountId recipient, Amount amount, std::string_view label);
  void finish_file();

 private:
  struct LabelledRow {
    uint64_t line_number = 0;
    Amount amount = 0;
    std::string label;
  };

  bool is_sum_of_rows_above(const LabelledRow& row, bool follows_same_recipient) const;
  /// Returns the sum of the unlabelled rows of `recipient` so far.
  Amount compute_recipient_sum(AccountId recipient);
  /// Checks heading_row_, and starts the next group.
  void finish_group();
  void report_row(const LabelledRow& row);

  RowErrors& errors_;
  uint64_t row_count_ = 0;
  Amount sum_ = 0;
  std::optional<LabelledRow> first_row_;
  /// The labelled row directly above the group, unless it is reported.
  std::optional<LabelledRow> heading_row_;
  /// The group is the unlabelled rows since the last labelled one.
  size_t group_row_count_ = 0;
  /// For each row since the last total of the rows above it: sum_ before that row.
  std::vector<Amount> start_sums_;
  std::optional<AccountId> previous_recipient_;
  /// The unlabelled rows that recipient_sums_ lacks. A file without labels never builds that map.
  std::vector<std::pair<AccountId, Amount>> unsummed_rows_;
  boost::unordered_flat_map<AccountId, Amount> recipient_sums_;
};

}  // namespace proofledger
