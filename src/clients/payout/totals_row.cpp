#include "payout/totals_row.hpp"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/container_hash/hash.hpp>
#include <regex>
#include <utility>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"
#include "csv/unit_vocabulary.hpp"

namespace proofledger {
namespace {

constexpr size_t label_size_max = 40;
/// Fewer round amounts often add up to the next one.
constexpr uint64_t last_row_summand_count_min = 5;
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

/// `word` has only lower-case ASCII letters.
bool is_total_word(std::string_view word) {
  return std::ranges::any_of(std::array{"total", "totaal", "totais", "totaux", "gesamt", "ergebnis"},
                             [&](const char* stem) { return word.find(stem) != std::string_view::npos; }) ||
         word.ends_with("summe") || is_listed_word("sum summa summen somma somme razem", word);
}

bool may_be_total_label(std::string_view field) {
  // Before a surname, these are given names.
  if (boost::iequals(field, "suma") || boost::iequals(field, "soma")) return true;
  const auto is_letter = [](uint8_t byte) { return std::isalpha(byte) != 0; };
  for (std::string word, previous_word; !field.empty(); previous_word = word) {
    word.assign(field.begin(), std::ranges::find_if_not(field, is_letter));
    for (char& letter : word) letter |= 0x20;
    if (word.size() >= 3 && is_total_word(word) && word != "totalenergies" &&
        !is_listed_word("lumpsum dimsum", previous_word + word)) {
      return true;
    }
    field.remove_prefix(std::min(word.size() + 1, field.size()));
  }
  return false;
}

}  // namespace

RowText RowTextReader::read_text(const CsvFields& fields, std::span<const size_t> column_indexes) {
  column_digests_.resize(fields.size());
  RowText text;
  std::pair<bool, bool> label_priority;
  for (const size_t index : column_indexes) {
    const std::string& field = fields[index];
    const size_t digest = std::hash<std::string>()(remove_digits(field));
    const bool has_changed = std::exchange(column_digests_[index], digest) != digest;
    boost::hash_combine(text.digest, digest);
    text.has_cleared_field |= has_changed && field.empty();
    if (!may_be_total_label(field)) continue;
    boost::hash_combine(text.label_digest, std::pair(index, digest));
    // A supplier "Total Wine" in every row must not hide a "Subtotal" in another column.
    if (const std::pair priority(has_changed, is_plain_label(field)); priority >= label_priority) {
      label_priority = priority;
      text.label = field.substr(0, label_size_max);
    }
  }
  return text;
}

void TotalsRowCheck::add_row(uint64_t line_number, AccountId recipient, Amount amount, const RowText& text) {
  const bool follows_same_recipient = std::exchange(previous_recipient_, recipient) == recipient;
  const bool has_same_text = std::exchange(previous_text_digest_, text.digest) == text.digest;
  const bool has_same_label = std::exchange(previous_label_digest_, text.label_digest) == text.label_digest;
  if (!follows_same_recipient) recipient_start_index_ = row_count_;
  const bool is_sum = (follows_same_recipient && run_row_count_ >= 2 && amount == run_sum_) ||
                      ((follows_same_recipient || recipient == row_count_ || recipient == recipient_id_sum_) &&
                       row_count_ >= 3 && amount == sum_);
  const bool extends_run = follows_same_recipient && has_same_text;
  run_row_count_ = (extends_run ? run_row_count_ : 0) + 1;
  run_sum_ = (extends_run ? run_sum_ : 0) + amount;

  const bool is_payment = std::ranges::count(payment_lines_, line_number) != 0;
  const bool is_evident_total = is_sum && !has_same_text;
  const LabelledRow row{line_number, amount, text.label, text.label_digest, row_count_, text.has_cleared_field};
  last_row_total_.reset();
  if (is_payment || (text.label.empty() && !is_evident_total)) {
    group_headings_.clear();
    unsummed_rows_.emplace_back(recipient, amount);
  } else {
    const bool ends_recipient_rows = follows_same_recipient && !has_same_label && is_plain_label(row.label);
    const bool is_total = is_evident_total || ends_recipient_rows || is_subtotal_label(row.label) ||
                          is_sum_of_rows_above(row, follows_same_recipient) || is_sum_of_recipient(row, recipient);
    finish_group();
    if (is_total) {
      report_row(row);
      start_sums_.clear();
      return;
    }
    LabelledPayments& payments = labelled_payments_[recipient];
    payments = {payments.sum + amount, row.label_digest};
    last_label_indexes_[row.label_digest] = row.index;
    pending_headings_.emplace(sum_ + 2 * amount, row);
    if (row_count_ == 0) first_row_ = row;
  }
  if (!is_payment && !has_same_text && row_count_ >= last_row_summand_count_min && amount == sum_)
    last_row_total_ = row;
  recipient_id_sum_ += recipient;
  start_sums_.push_back(sum_);
  ++row_count_;
  sum_ += amount;
  match_headings();
}

bool TotalsRowCheck::is_sum_of_rows_above(const LabelledRow& row, bool follows_same_recipient) const {
  if (row.amount == sum_ && is_plain_label(row.label)) return true;
  // A label that the previous payment has too, such as "Invoice total", does not distinguish this row from it.
  const auto last_index = last_label_indexes_.find(row.label_digest);
  const bool repeats_label = last_index != last_label_indexes_.end() && last_index->second + 1 == row.index;
  if (repeats_label && !(follows_same_recipient && row.has_cleared_field)) return false;
  if (row.amount == sum_ && row_count_ >= 2) return true;
  const auto start = std::ranges::lower_bound(start_sums_, sum_ - row.amount);
  const size_t summand_count_min =
      follows_same_recipient ? 1 + size_t{repeats_label} : get_summand_count_min(row.label);
  return row.amount <= sum_ && start != start_sums_.end() && *start == sum_ - row.amount &&
         std::cmp_greater_equal(start_sums_.end() - start, summand_count_min);
}

bool TotalsRowCheck::is_sum_of_recipient(const LabelledRow& row, AccountId recipient) {
  const Amount unlabelled_sum = compute_recipient_sum(recipient);
  const auto entry = labelled_payments_.find(recipient);
  return row.amount == unlabelled_sum ||
         (entry != labelled_payments_.end() && entry->second.last_label_digest != row.label_digest &&
          row.amount == unlabelled_sum + entry->second.sum);
}

Amount TotalsRowCheck::compute_recipient_sum(AccountId recipient) {
  for (const auto& [row_recipient, amount] : std::exchange(unsummed_rows_, {}))
    recipient_sums_[row_recipient] += amount;
  const auto entry = recipient_sums_.find(recipient);
  return entry == recipient_sums_.end() ? 0 : entry->second;
}

void TotalsRowCheck::match_headings() {
  while (!pending_headings_.empty() && pending_headings_.begin()->first <= sum_) {
    const auto node = pending_headings_.extract(pending_headings_.begin());
    const LabelledRow& row = node.mapped();
    if (node.key() != sum_ || last_label_indexes_.at(row.label_digest) != row.index) continue;
    if (row.index >= recipient_start_index_) {
      report_heading(row);
    } else if (row_count_ - row.index > get_summand_count_min(row.label)) {
      group_headings_.push_back(row);
    }
  }
}

void TotalsRowCheck::report_heading(const LabelledRow& row) {
  report_row(row);
  if (first_row_ && first_row_->line_number == row.line_number) first_row_.reset();
}

void TotalsRowCheck::finish_group() {
  for (const LabelledRow& row : std::exchange(group_headings_, {})) report_heading(row);
}

void TotalsRowCheck::finish_file() {
  finish_group();
  if (last_row_total_) report_row(*last_row_total_);
  if (first_row_ && is_plain_label(first_row_->label) && first_row_->amount == sum_ - first_row_->amount)
    report_row(*first_row_);
}

void TotalsRowCheck::report_row(const LabelledRow& row) {
  const std::string label =
      row.label.empty() ? "another text than the rows above it" : "the label " + quote_field(row.label);
  errors_.add_error(row.line_number,
                    {"totals_row", fmt::format("the row has {}, and its amount may be the sum of other rows; remove "
                                               "this totals row, or give --payment-line {} if it is a payment",
                                               label, row.line_number)});
}

}  // namespace proofledger
