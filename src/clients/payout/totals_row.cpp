#include "payout/totals_row.hpp"

#include <algorithm>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"

namespace proofledger {
namespace {

constexpr std::array<std::string_view, 7> plain_labels{"total", "totals", "subtotal", "grandtotal",
                                                       "sum",   "summe",  "gesamt"};

bool is_plain_label(std::string_view field) {
  return std::ranges::count(plain_labels, normalize_column_name(field)) != 0;
}

}  // namespace

bool may_be_total_label(std::string_view field) {
  const auto contains_word = [&](std::string_view word) {
    return !std::ranges::search(field, word, {}, [](char byte) { return static_cast<char>(byte | 0x20); }).empty();
  };
  return contains_word("total") || ((contains_word("sum") || contains_word("gesamt")) && is_plain_label(field));
}

void TotalsRowCheck::add_row(uint64_t line_number, Amount amount, std::string_view label) {
  if (!label.empty()) {
    const LabelledRow row{line_number, amount, std::string(label)};
    if (amount == sum_ && (row_count_ >= 2 || is_plain_label(label))) {
      report_row(row);
      return;
    }
    if (row_count_ == 0 && is_plain_label(label)) first_row_ = row;
  }
  ++row_count_;
  sum_ += amount;
}

void TotalsRowCheck::finish_file() {
  if (first_row_ && first_row_->amount == sum_ - first_row_->amount) report_row(*first_row_);
}

void TotalsRowCheck::report_row(const LabelledRow& row) {
  errors_.add_error(
      row.line_number,
      {"totals_row",
       fmt::format("the amount is the sum of other rows, and the row has the label {}; remove this totals row",
                   quote_field(row.label))});
}

}  // namespace proofledger
