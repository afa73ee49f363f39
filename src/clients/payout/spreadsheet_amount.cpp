#include "payout/spreadsheet_amount.hpp"

#include <unicode/ucurr.h>
#include <unicode/unistr.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "csv/csv_reader.hpp"
#include "csv/number_format.hpp"
#include "csv/record_parser.hpp"
#include "ledger/amount.hpp"

namespace proofledger {
namespace {

constexpr size_t text_size_max = 64;
constexpr std::string_view digits = "0123456789";

tl::unexpected<Error> make_amount_error(std::string_view text, std::string_view cause) {
  return make_error("amount_invalid", "amount {} {}", quote_field(text), cause);
}

Result<Amount> convert_digits(std::string_view text, std::string integer_part, std::string_view fraction,
                              const Currency& currency) {
  // npos + 1 is 0, for a fraction of zeros.
  fraction = fraction.substr(0, fraction.find_last_not_of('0') + 1);
  if (fraction.size() > currency.decimal_count) {
    return make_amount_error(text, fmt::format("has {} decimals, but {} has {}", fraction.size(),
                                               get_currency_code(currency), currency.decimal_count));
  }
  std::erase_if(integer_part, [](char byte) { return byte < '0' || byte > '9'; });
  if (integer_part.empty()) integer_part = "0";
  if (!fraction.empty()) integer_part.append(".").append(fraction);
  const Result<Amount> amount = parse_amount(integer_part, currency.decimal_count);
  if (!amount)
    return make_amount_error(text, "exceeds the maximum " + format_amount(amount_max, currency.decimal_count));
  if (*amount == 0) return make_amount_error(text, "is not positive");
  return *amount;
}

}  // namespace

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

AmountParser::AmountParser(const Currency& currency) : currency_(currency) {
  icu::UnicodeString code = icu::UnicodeString::fromUTF8(get_currency_code(currency));
  // The symbols of USD are "US$" and "$". ICU returns the code if it has no symbol.
  for (const UCurrNameStyle style : {UCURR_SYMBOL_NAME, UCURR_NARROW_SYMBOL_NAME}) {
    UErrorCode error = U_ZERO_ERROR;
    int32_t size = 0;
    const UChar* symbol = ucurr_getName(code.getTerminatedBuffer(), "en_001", style, nullptr, &size, &error);
    if (U_SUCCESS(error) != 0) icu::UnicodeString(symbol, size).toUTF8String(symbols_.emplace_back());
  }
}

bool AmountParser::names_currency(std::string_view text) const {
  return text == get_currency_code(currency_) || std::ranges::count(symbols_, text) != 0 ||
         boost::iequals(text, get_currency_code(currency_), std::locale::classic());
}

Status AmountParser::check_currency(std::string_view field) const {
  if (field.empty() || names_currency(field)) return {};
  return make_error("currency_mismatch", "currency is {}, expected {}", quote_field(field),
                    get_currency_code(currency_));
}

/// Returns the number without its currency, and with ASCII group separators.
Result<std::string> AmountParser::extract_number(std::string_view text) const {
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
    if (!affix.empty() && !names_currency(affix))
      return make_amount_error(text, fmt::format("is not a number in {}", get_currency_code(currency_)));
  }
  if (number.find_first_not_of("0123456789.,") != std::string::npos) {
    boost::replace_all(number, "\u00A0", " ");
    boost::replace_all(number, "\u202F", " ");
    boost::replace_all(number, "\u2019", "'");
  }
  return number;
}

Result<Amount> AmountParser::read_numeric_cell(std::string_view text) const {
  // A point, or the end, follows the integer part.
  if (std::min(text.find_first_not_of(digits), text.size()) + currency_.decimal_count > spreadsheet_digit_count)
    return make_amount_error(text, "may have lost digits, since a spreadsheet keeps 15; enter it as text");
  return read_amount(text.substr(std::min(text.find_first_not_of(numeric_cell_marker), text.size())), '.').amount;
}

AmountReading AmountParser::read_amount(std::string_view text, char decimal_separator) const {
  if (text.starts_with(numeric_cell_marker)) return {read_numeric_cell(text.substr(1)), true};
  const Result<std::string> number = extract_number(text);
  if (!number) return {tl::unexpected(number.error())};
  const size_t point_offset = std::min(number->find(decimal_separator), number->size());
  const std::string integer_part = number->substr(0, point_offset);
  const std::string_view fraction = std::string_view(*number).substr(std::min(point_offset + 1, number->size()));
  if (has_valid_groups(integer_part, decimal_separator) && fraction.find_first_not_of(digits) == std::string::npos)
    return {convert_digits(text, integer_part, fraction, currency_), true};
  return {make_amount_error(text, decimal_separator == '.' ? "is not a number with the file's decimal point"
                                                           : "is not a number with the file's decimal comma")};
}

void DecimalSurvey::Tally::merge_from(const Tally& other) {
  malformed_count += other.malformed_count;
  invalid_count += other.invalid_count;
  total += std::min(other.total, amount_max + 1 - total);
}

Amount DecimalSurvey::add_amount(const AmountParser& parser, std::string_view text, uint64_t line_number) {
  const auto make_tally = [](const AmountReading& reading) {
    return Tally{reading.is_well_formed ? 0U : 1U, reading.amount ? 0U : 1U, reading.amount.value_or(0)};
  };
  const Tally point = make_tally(parser.read_amount(text, '.'));
  const Tally comma = make_tally(parser.read_amount(text, ','));
  if (!first_ambiguity_ && point.malformed_count + comma.malformed_count == 0 && point.total != comma.total)
    first_ambiguity_.emplace(line_number, text);
  point_.merge_from(point);
  comma_.merge_from(comma);
  return point.total;
}

void DecimalSurvey::merge_from(const DecimalSurvey& later) {
  point_.merge_from(later.point_);
  comma_.merge_from(later.comma_);
  if (!first_ambiguity_) first_ambiguity_ = later.first_ambiguity_;
}

std::optional<Amount> DecimalSurvey::compute_total(char decimal_separator) const {
  const Tally& tally = decimal_separator == '.' ? point_ : comma_;
  return tally.invalid_count == 0 && tally.total <= amount_max ? std::optional(tally.total) : std::nullopt;
}

Result<char> DecimalSurvey::choose_separator(std::optional<Amount> declared_total) const {
  const bool point_fits = declared_total ? compute_total('.') == declared_total : point_.malformed_count == 0;
  const bool comma_fits = declared_total ? compute_total(',') == declared_total : comma_.malformed_count == 0;
  if (point_fits && comma_fits && first_ambiguity_) {
    return make_error("amount_invalid",
                      "line {}: amount {} is ambiguous: its separator may mark decimals or thousands; give "
                      "--decimal-separator point or comma",
                      first_ambiguity_->first, quote_field(first_ambiguity_->second));
  }
  if (point_fits || comma_fits) return point_fits ? '.' : ',';
  return comma_.malformed_count < point_.malformed_count ? ',' : '.';
}

}  // namespace proofledger
