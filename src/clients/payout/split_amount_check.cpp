#include "payout/split_amount_check.hpp"

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr std::string_view digits = "0123456789";
constexpr size_t group_digit_count = 3;
/// Bounds the memory. No row refutes a split with a further suffix.
constexpr size_t suffix_count_max = 4096;

bool starts_with_decimals(std::string_view text) {
  return text.starts_with('.') && text.find_first_of(digits) == 1;
}

}  // namespace

SplitAmountCheck::TentativeError* SplitAmountCheck::find_or_add_error(std::string_view suffix) {
  if (const auto entry = tentative_errors_.find(suffix); entry != tentative_errors_.end()) return &entry->second;
  return tentative_errors_.size() < suffix_count_max ? &tentative_errors_[std::string(suffix)] : nullptr;
}

void SplitAmountCheck::add_row(const std::string& amount, const std::string& next_field, size_t line_number) {
  const size_t digit_count = std::min(next_field.find_first_not_of(digits), next_field.size());
  if (digit_count == 0 || (digit_count == next_field.size() && tentative_errors_.at("").is_refuted)) return;
  const bool has_decimals = starts_with_decimals(std::string_view(next_field).substr(digit_count));
  const std::string number =
      next_field.substr(0, has_decimals ? next_field.find_first_not_of(digits, digit_count + 1) : digit_count);
  const std::string_view suffix = std::string_view(next_field).substr(number.size());
  const std::string joined = fmt::format("{},{}", amount, next_field);
  const bool is_group = digit_count == group_digit_count;
  SuffixKind kind = classify_suffix(suffix, is_group);
  // Any text after 1,250.00 is a unit, except a further component as in 123.45.67.
  if (is_group && has_decimals && !starts_with_decimals(suffix)) kind = SuffixKind::unit;
  if (!suffix.empty() && kind != SuffixKind::ordinal && is_spreadsheet_amount(joined, currency_)) {
    kind = SuffixKind::unit;
  } else if (!is_spreadsheet_amount(fmt::format("{},{}", amount, number), currency_)) {
    const bool is_unsplit = amount.find_first_of(".,") != std::string::npos || digit_count > group_digit_count;
    const bool is_tentative = kind != SuffixKind::unit && kind != SuffixKind::name;
    if (kind == SuffixKind::words || (is_tentative && is_unsplit && !has_decimals)) {
      if (TentativeError* error = find_or_add_error(suffix)) error->is_refuted = true;
    }
    return;
  }
  // "12,50 chairs" is read as two fields. It may be split too, so it refutes no other row's split.
  if (kind == SuffixKind::name || (kind == SuffixKind::words && (!is_group || is_proper_name(suffix)))) return;
  const auto describe_split = [&](std::string_view advice) {
    return Error{"amount_invalid", fmt::format("amount {} and the next field may be the one amount {}, which needs "
                                               "quotation marks; if they are two values, {}",
                                               quote_field(amount), quote_field(joined), advice)};
  };
  if (kind == SuffixKind::unit) {
    errors_.add_error(line_number, describe_split("write the amount with decimals"));
  } else if (!has_integer_amounts_) {
    if (TentativeError* error = find_or_add_error(suffix); error == nullptr) {
      errors_.add_error(line_number, describe_split("give --integer-amounts"));
    } else if (!error->first_occurrence) {
      error->first_occurrence.emplace(line_number, describe_split("give --integer-amounts"));
    }
  }
}

void SplitAmountCheck::finish_file() const {
  std::map<uint64_t, Error> errors_by_line;
  for (const auto& [suffix, error] : tentative_errors_) {
    if (error.first_occurrence && !error.is_refuted) errors_by_line.insert(*error.first_occurrence);
  }
  for (const auto& [line_number, error] : errors_by_line) errors_.add_error(line_number, error);
}

}  // namespace proofledger
