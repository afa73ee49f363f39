#include "payout/split_amount_check.hpp"

#include <unicode/uchar.h>

#include <boost/locale/encoding_utf.hpp>

#include "csv/csv_reader.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr std::string_view digits = "0123456789";
constexpr size_t group_digit_count = 3;
constexpr std::u32string_view spaces = U" \u00A0\u202F";
/// Spaces, and the punctuation that may end an amount, as in 250.- and 250/=.
constexpr std::u32string_view terminator_characters = U" \u00A0\u202F.:/=*-\u2010\u2011\u2012\u2013\u2014\u2015\u2212";

bool is_letter(char32_t character) {
  return u_isalpha(static_cast<UChar32>(character)) != 0;
}

bool is_upper_case(char32_t character) {
  return u_isupper(static_cast<UChar32>(character)) != 0;
}

bool is_space(char32_t character) {
  return spaces.find(character) != std::u32string_view::npos;
}

std::u32string decode_text(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char32_t>(text.begin(), text.end());
}

/// Returns true for a separator and then a word, except in an identifier such as "123-b", "123/AB" or "123 INV-5".
bool starts_with_separate_word(std::u32string_view suffix) {
  const std::u32string_view separator(suffix.begin(), std::ranges::find_if(suffix, is_letter));
  const std::u32string_view word(separator.end(), std::find_if(separator.end(), suffix.end(), is_space));
  if (separator.empty() || word.empty() || suffix.find_first_of(U"0123456789%") < separator.size() + word.size())
    return false;
  if (separator == U"/") return !std::ranges::all_of(word, is_upper_case);
  return separator != U"-" && separator != U"_";
}

/// Returns true if `suffix` starts with two capitalized words, as in an address.
bool is_proper_name(std::u32string_view suffix) {
  const size_t space_offset = suffix.find(U' ', 1);
  return suffix.starts_with(U' ') && space_offset < suffix.size() - 1 && is_upper_case(suffix[1]) &&
         is_upper_case(suffix[space_offset + 1]);
}

}  // namespace

SplitAmountCheck::SuffixKind SplitAmountCheck::classify_suffix(std::string_view suffix, bool follows_group) {
  if (suffix.empty()) return SuffixKind::none;
  const std::u32string text = decode_text(suffix);
  std::u32string marks = text.substr(0, text.find_first_not_of(terminator_characters));
  if (marks == text)
    return suffix.find_first_not_of(".*") == std::string_view::npos ? SuffixKind::ordinal : SuffixKind::unit;
  // A further number before any word is part of the value, as in "1.-15. Jan" or "5 000".
  if (text.find_first_of(U"0123456789") < static_cast<size_t>(std::ranges::find_if(text, is_letter) - text.begin()))
    return SuffixKind::name;
  // The unit of 12,50 € need not be the sender's. "Ft" and "Fr." are forints and francs.
  if (is_unit_name(suffix) || is_currency_abbreviation(suffix) ||
      std::ranges::count(std::array{" Ft", " Fr", " Fr."}, suffix) != 0)
    return SuffixKind::unit;
  std::erase_if(marks, is_space);
  if (marks.size() >= 2 && (marks[0] == U'.' || marks[0] == U'/'))
    return follows_group ? SuffixKind::unit : SuffixKind::ordinal;
  return starts_with_separate_word(text) ? SuffixKind::words : SuffixKind::name;
}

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
  if (kind == SuffixKind::name || (kind == SuffixKind::words && is_proper_name(decode_text(suffix)))) return;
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
