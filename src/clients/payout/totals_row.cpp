#include "payout/totals_row.hpp"

#include <algorithm>
#include <utility>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"

namespace proofledger {
namespace {

constexpr std::array<std::string_view, 7> plain_labels{"total", "totals", "subtotal", "grandtotal",
                                                       "sum",   "summe",  "gesamt"};

bool is_plain_label(std::string_view field) {
  return std::ranges::count(plain_labels, normalize_column_name(field)) != 0;
}

/// A label such as "Total Energies" may be a payee's name, so an equal amount in one other row shows nothing.
size_t get_summand_count_min(std::string_view label) {
  return is_plain_label(label) || normalize_column_name(label).ends_with("total") ? 1 : 2;
}

}  // namespace

bool may_be_total_label(std::string_view field) {
  const auto contains_word = [&](std::string_view word) {
    return !std::ranges::search(field, word, {}, [](char byte) { return static_cast<char>(byte | 0x20); }).empty();
  };
  return contains_word("total") || ((contains_word("sum") || contains_word("gesamt")) && is_plain_label(field));
}

void TotalsRowCheck::add_row(uint64_t line_number, Amount amount, std::string_view label) {
  if (label.empty()) {
    group_start_sums_.push_back(sum_);
  } else {
    const LabelledRow row{line_number, amount, std::string(label)};
    const bool is_total = is_sum_of_rows_above(row);
    finish_group();
    if (is_total) {
      report_row(row);
      return;
    }
    heading_row_ = row;
    if (row_count_ == 0) first_row_ = row;
  }
  ++row_count_;
  sum_ += amount;
}

bool TotalsRowCheck::is_sum_of_rows_above(const LabelledRow& row) const {
  if (row.amount == sum_ && (row_count_ >= 2 || is_plain_label(row.label))) return true;
  const auto start = std::ranges::lower_bound(group_start_sums_, sum_ - row.amount);
  return row.amount <= sum_ && start != group_start_sums_.end() && *start == sum_ - row.amount &&
         std::cmp_greater_equal(group_start_sums_.end() - start, get_summand_count_min(row.label));
}

void TotalsRowCheck::finish_group() {
  if (heading_row_ && group_start_sums_.size() >= get_summand_count_min(heading_row_->label) &&
      heading_row_->amount == sum_ - group_start_sums_.front()) {
    report_row(*heading_row_);
    if (first_row_ && first_row_->line_number == heading_row_->line_number) first_row_.reset();
  }
  heading_row_.reset();
  group_start_sums_.clear();
}

void TotalsRowCheck::finish_file() {
  finish_group();
  if (first_row_ && is_plain_label(first_row_->label) && first_row_->amount == sum_ - first_row_->amount)
    report_row(*first_row_);
}

void TotalsRowCheck::report_row(const LabelledRow& row) {
  errors_.add_error(row.line_number,
                    {"totals_row", fmt::format("the amount is the sum of other rows, and the row has the label {}; "
                                               "remove this totals row, or change the label if it is a payment",
                                               quote_field(row.label))});
}

}  // namespace proofledger
