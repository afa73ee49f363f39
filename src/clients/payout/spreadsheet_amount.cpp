#include "payout/spreadsheet_amount.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "csv/csv_reader.hpp"
#include "csv/currency_text.hpp"
#include "csv/record_parser.hpp"
#include "ledger/amount.hpp"

namespace proofledger {
namespace {

constexpr size_t text_size_max = 64;
constexpr std::string_view digits = "0123456789";

tl::unexpected<Error> make_amount_error(std::string_view text, std::string_view cause) {
  return make_error("amount_invalid", "amount {} {}", quote_field(text), cause);
}

/// Returns the number without its currency, and with ASCII group separators.
Result<std::string> extract_number(std::string_view text, const Currency& currency) {
  if (text.size() > text_size_max || text.find_first_of(digits) == std::string_view::npos) {
    return make_amount_error(text, "is not a number");
  }
  const size_t begin = std::min(text.find_first_of(digits), text.find_first_of(".,"));
  const size_t end = text.find_last_of(digits) + 1;
  std::string number(text.substr(begin, end - begin));
  if (number.find_first_of("eE") != std::string::npos) {
    return make_amount_error(text,
                             "is in scientific notation, which may have lost digits; format the cell as a number");
  }
  if (begin > 0 && text[begin] == '.' && std::isalpha(static_cast<uint8_t>(text[begin - 1])) != 0)
    return make_amount_error(text, "is ambiguous: its point may end an abbreviation; remove it, or write 0 before it");
  for (const std::string_view affix : {trim_white_space(text.substr(0, begin)), trim_white_space(text.substr(end))}) {
    if (affix.find_first_of("-(") != std::string_view::npos) return make_amount_error(text, "is not positive");
    if (!affix.empty() && !is_code_or_symbol(affix, get_currency_code(currency))) {
      return make_amount_error(
          text, fmt::format("is not a number in {}, the sender's currency", get_currency_code(currency)));
    }
  }
  if (number.find_first_not_of("0123456789.,") != std::string::npos) {
    boost::replace_all(number, "\u00A0", " ");
    boost::replace_all(number, "\u202F", " ");
    boost::replace_all(number, "\u2019", "'");
  }
  return number;
}

/// Accepts digits alone, groups of three, and the Indian groups of two before a last group of three.
bool has_valid_groups(std::string_view integer_part, char decimal_separator) {
  size_t offset = integer_part.find_first_not_of(digits);
  if (offset == std::string_view::npos) return true;
  const char separator = integer_part[offset];
  const bool is_separator =
      separator != decimal_separator && std::string_view(".,' ").find(separator) != std::string_view::npos;
  const size_t group_size = std::min(integer_part.find(separator, offset + 1), integer_part.size()) - offset - 1;
  if (!is_separator || offset == 0 || offset > group_size || integer_part[0] == '0' || group_size < 2 ||
      group_size > 3) {
    return false;
  }
  while (offset < integer_part.size()) {
    const size_t end = std::min(integer_part.find_first_not_of(digits, offset + 1), integer_part.size());
    if (integer_part[offset] != separator || end - offset - 1 != (end == integer_part.size() ? 3 : group_size))
      return false;
    offset = end;
  }
  return true;
}

/// The last point or comma is the decimal separator, unless it repeats.
char infer_decimal_separator(std::string_view number) {
  const size_t offset = number.find_last_of(".,");
  if (offset == std::string_view::npos) return 0;
  if (number.find(number[offset]) == offset) return number[offset];
  return number[offset] == '.' ? ',' : '.';
}

}  // namespace

Error make_ambiguity_error(std::string_view text) {
  return make_amount_error(text,
                           "is ambiguous: its separator may mark decimals or thousands; give --decimal-separator "
                           "point or comma")
      .value();
}

Result<SpreadsheetAmount> parse_spreadsheet_amount(std::string_view text, const Currency& currency,
                                                   char decimal_separator) {
  const Result<std::string> number = extract_number(text, currency);
  PROOFLEDGER_RETURN_IF_ERROR(number);
  SpreadsheetAmount result{.decimal_separator =
                               decimal_separator != 0 ? decimal_separator : infer_decimal_separator(*number)};
  const size_t point_offset =
      result.decimal_separator != 0 ? number->find(result.decimal_separator) : std::string::npos;
  std::string integer_part = number->substr(0, point_offset);
  const std::string fraction = point_offset == std::string::npos ? "" : number->substr(point_offset + 1);
  if (!has_valid_groups(integer_part, result.decimal_separator) ||
      fraction.find_first_not_of(digits) != std::string::npos) {
    return make_amount_error(text, "has a misplaced separator or another character among its digits");
  }

  result.is_ambiguous = decimal_separator == 0 && !fraction.empty() && has_valid_groups(*number, 0);
  if (fraction.size() > currency.decimal_count) {
    const std::string cause = fmt::format("has {} decimals, but {} has {}", fraction.size(),
                                          get_currency_code(currency), currency.decimal_count);
    if (!result.is_ambiguous) return make_amount_error(text, cause);
    return make_amount_error(
        text, fmt::format("is ambiguous: it {}, or a thousands separator, which needs --decimal-separator {}", cause,
                          result.decimal_separator == '.' ? "comma" : "point"));
  }
  std::erase_if(integer_part, [](char byte) { return byte < '0' || byte > '9'; });
  const Result<Amount> amount =
      parse_amount("0" + integer_part + (fraction.empty() ? "" : ".") + fraction, currency.decimal_count);
  if (!amount)
    return make_amount_error(text, "exceeds the maximum " + format_amount(amount_max, currency.decimal_count));
  if (*amount == 0) return make_amount_error(text, "is not positive");
  result.amount = *amount;
  return result;
}

bool is_spreadsheet_amount(std::string_view text, const Currency& currency) {
  return parse_spreadsheet_amount(text, currency, '.') || parse_spreadsheet_amount(text, currency, ',');
}

}  // namespace proofledger
