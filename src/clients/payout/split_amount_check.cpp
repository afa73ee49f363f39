#include "payout/split_amount_check.hpp"

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr std::string_view digits = "0123456789";
constexpr size_t group_digit_count = 3;

}  // namespace

void SplitAmountCheck::add_row(const std::string& amount, const std::string& next_field, size_t line_number) {
  const size_t digit_count = std::min(next_field.find_first_not_of(digits), next_field.size());
  if (digit_count == 0 || (digit_count == next_field.size() && tentative_errors_[SuffixKind::none].is_refuted)) return;
  const bool has_decimals =
      next_field[digit_count] == '.' && next_field.find_first_of(digits, digit_count) == digit_count + 1;
  const std::string number =
      next_field.substr(0, has_decimals ? next_field.find_first_not_of(digits, digit_count + 1) : digit_count);
  const std::string_view suffix = std::string_view(next_field).substr(number.size());
  const std::string joined = fmt::format("{},{}", amount, next_field);
  const bool is_group = digit_count == group_digit_count;
  SuffixKind kind = classify_suffix(suffix, is_group);
  // Any text without digits after 1,250.00 is a unit.
  if (is_group && has_decimals && suffix.find_first_of(digits) == std::string_view::npos) kind = SuffixKind::unit;
  if (!suffix.empty() && kind != SuffixKind::ordinal && is_spreadsheet_amount(joined, currency_)) {
    kind = SuffixKind::unit;
  } else if (!is_spreadsheet_amount(fmt::format("{},{}", amount, number), currency_)) {
    const bool is_unsplit = amount.find_first_of(".,") != std::string::npos || digit_count > group_digit_count;
    tentative_errors_[kind].is_refuted |= kind == SuffixKind::words || (is_unsplit && !has_decimals);
    return;
  }
  if (kind == SuffixKind::words && !is_group) {
    // "12,50 chairs" is two fields. Only with three decimals can its comma have the meaning of that in "1,250 net".
    tentative_errors_[kind].is_refuted |= currency_.decimal_count < group_digit_count;
    return;
  }
  if (kind == SuffixKind::name || (kind == SuffixKind::words && is_proper_name(suffix))) return;
  const auto describe_split = [&](std::string_view advice) {
    return Error{"amount_invalid", fmt::format("amount {} and the next field may be the one amount {}, which needs "
                                               "quotation marks; if they are two values, {}",
                                               quote_field(amount), quote_field(joined), advice)};
  };
  if (kind == SuffixKind::unit) {
    errors_.add_error(line_number, describe_split("write the amount with decimals"));
  } else if (auto& occurrence = tentative_errors_[kind].first_occurrence; !occurrence && !has_integer_amounts_) {
    occurrence.emplace(line_number, describe_split("give --integer-amounts"));
  }
}

void SplitAmountCheck::finish_file() const {
  for (const auto& [kind, error] : tentative_errors_) {
    if (error.first_occurrence && !error.is_refuted)
      errors_.add_error(error.first_occurrence->first, error.first_occurrence->second);
  }
}

}  // namespace proofledger
