#include "payout/totals_row.hpp"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <regex>
#include <utility>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"
#include "csv/unit_vocabulary.hpp"

namespace proofledger {
namespace {

constexpr std::array<std::string_view, 7> plain_labels{"total", "totals", "subtotal", "grandtotal",
                                                       "sum",   "summe",  "gesamt"};

bool is_plain_label(std::string_view field) {
  return std::ranges::count(plain_labels, normalize_column_name(field)) != 0;
}

/// No payee or payment has such a label, so the amount need not be a sum: a filter may have removed rows.
bool is_subtotal_label(std::string_view label) {
  return is_listed_word("grandtotal subtotal subtotals zwischensumme", normalize_column_name(label));
}

/// A payment may have a label such as "Total Energies" or "Invoice total", so an equal amount in one row of another
/// recipient shows nothing.
size_t get_summand_count_min(std::string_view label) {
  static const std::regex pattern("(?!invoice).*(total|summe)|(subtotal|totalfor).*");
  return is_plain_label(label) || std::regex_match(normalize_column_name(label), pattern) ? 1 : 2;
}

std::string remove_digits(std::string label) {
  std::erase_if(label, [](uint8_t byte) { return std::isdigit(byte) != 0; });
  return label;
}

/// `word` has only ASCII letters. The suffixes cover compounds such as "Subtotal" and "Zwischensumme".
bool is_total_word(std::string_view word) {
  static constexpr auto suffixes = std::to_array<std::string_view>(
      {"total", "totals", "totale", "totales", "totaal", "totaux", "summe", "gesamt", "ergebnis"});
  static constexpr auto words =
      std::to_array<std::string_view>({"sum", "summa", "somma", "somme", "razem", "gesamtbetrag", "totalamount",
                                       "totaldue", "totalpaid", "totalpay", "totalpayable", "totalvalue"});
  const auto ends_with = [&](std::string_view suffix) {
    return boost::ends_with(word, suffix, [](char left, char right) { return (left | 0x20) == right; });
  };
  return std::ranges::any_of(suffixes, ends_with) || std::ranges::any_of(words, [&](std::string_view other) {
           return word.size() == other.size() && ends_with(other);
         });
}

}  // namespace

bool may_be_total_label(std::string_view field) {
  // Before a surname, these are given names.
  if (field == "Suma" || field == "Soma") return true;
  const auto is_letter = [](uint8_t byte) { return std::isalpha(byte) != 0; };
  while (!field.empty()) {
    const std::string_view word(field.begin(), std::ranges::find_if_not(field, is_letter));
    if (word.size() >= 3 && is_total_word(word)) return true;
    field.remove_prefix(std::min(word.size() + 1, field.size()));
  }
  return false;
}

void TotalsRowCheck::add_row(uint64_t line_number, AccountId recipient, Amount amount, std::string_view label) {
  const bool follows_same_recipient = std::exchange(previous_recipient_, recipient) == recipient;
  if (label.empty()) {
    ++group_row_count_;
    unsummed_rows_.emplace_back(recipient, amount);
  } else {
    const LabelledRow row{line_number, amount, std::string(label)};
    const bool is_total = is_subtotal_label(label) || is_sum_of_rows_above(row, follows_same_recipient) ||
                          amount == compute_recipient_sum(recipient);
    finish_group();
    if (is_total) {
      report_row(row);
      start_sums_.clear();
      return;
    }
    heading_row_ = row;
    if (row_count_ == 0) first_row_ = row;
  }
  start_sums_.push_back(sum_);
  ++row_count_;
  sum_ += amount;
}

bool TotalsRowCheck::is_sum_of_rows_above(const LabelledRow& row, bool follows_same_recipient) const {
  if (row.amount == sum_ && is_plain_label(row.label)) return true;
  // A label that the previous payment has too, such as "Invoice total", does not distinguish this row from it.
  if (group_row_count_ == 0 && heading_row_ && remove_digits(heading_row_->label) == remove_digits(row.label))
    return false;
  if (row.amount == sum_ && row_count_ >= 2) return true;
  const auto start = std::ranges::lower_bound(start_sums_, sum_ - row.amount);
  return row.amount <= sum_ && start != start_sums_.end() && *start == sum_ - row.amount &&
         (follows_same_recipient ||
          std::cmp_greater_equal(start_sums_.end() - start, get_summand_count_min(row.label)));
}

Amount TotalsRowCheck::compute_recipient_sum(AccountId recipient) {
  for (const auto& [row_recipient, amount] : std::exchange(unsummed_rows_, {}))
    recipient_sums_[row_recipient] += amount;
  const auto entry = recipient_sums_.find(recipient);
  return entry == recipient_sums_.end() ? 0 : entry->second;
}

void TotalsRowCheck::finish_group() {
  if (heading_row_ && group_row_count_ >= get_summand_count_min(heading_row_->label) &&
      heading_row_->amount == sum_ - start_sums_[start_sums_.size() - group_row_count_]) {
    report_row(*heading_row_);
    if (first_row_ && first_row_->line_number == heading_row_->line_number) first_row_.reset();
  }
  heading_row_.reset();
  group_row_count_ = 0;
}

void TotalsRowCheck::finish_file() {
  finish_group();
  if (first_row_ && is_plain_label(first_row_->label) && first_row_->amount == sum_ - first_row_->amount)
    report_row(*first_row_);
}

void TotalsRowCheck::report_row(const LabelledRow& row) {
  errors_.add_error(row.line_number,
                    {"totals_row", fmt::format("the row has the label {}, and its amount may be the sum of other rows; "
                                               "remove this totals row, or change the label if it is a payment",
                                               quote_field(row.label))});
}

}  // namespace proofledger
