#include "payout/unit_check.hpp"

#include <fmt/ranges.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <regex>

namespace proofledger {
namespace {

/// No sequence of these states a unit, except "sum" after a unit prefix. A word that is missing here costs an
/// --ignore-text, never a wrong payment.
constexpr auto neutral_words = std::to_array<std::string_view>(
    {"amount", "amounts", "currency", "for", "gross", "in", "net", "pay", "payment", "payments", "payout", "payroll",
     "salaries", "salary", "sum", "subtotal", "total"});
constexpr auto month_names =
    std::to_array<std::string_view>({"january", "february", "march", "april", "may", "june", "july", "august",
                                     "september", "october", "november", "december"});
/// A number after one of these may be a scale or a numeric currency code, such as 978.
constexpr auto unit_prefixes = std::to_array<std::string_view>({"ccy", "code", "currency", "in", "unit", "units"});
constexpr auto total_words = std::to_array<std::string_view>({"sum", "subtotal", "total"});
constexpr std::u16string_view neutral_punctuation = u" .,:;-_/()";

/// Returns valid UTF-8 in which one space replaces each run of white space and control characters.
icu::UnicodeString normalize_text(std::string_view text) {
  const icu::UnicodeString characters = icu::UnicodeString::fromUTF8(text);
  icu::UnicodeString result;
  for (int32_t offset = 0; offset < characters.length(); offset = characters.moveIndex32(offset, 1)) {
    const UChar32 character = characters.char32At(offset);
    if (u_isUWhiteSpace(character) == 0 && u_iscntrl(character) == 0) {
      result.append(character);
    } else if (result.endsWith(u" ", 1) == 0) {
      result.append(u' ');
    }
  }
  return result.trim();
}

std::string convert_to_utf8(const icu::UnicodeString& characters) {
  std::string text;
  return characters.toUTF8String(text);
}

std::string fold_text(std::string_view text) {
  return convert_to_utf8(normalize_text(text).foldCase());
}

/// Returns true for the digits of a number such as 000, 1,000 or 0.01.
bool may_be_scale(std::string_view digits) {
  const auto one_count = static_cast<size_t>(std::ranges::count(digits, '1'));
  return digits.size() >= 3 && one_count <= 1 && one_count + std::ranges::count(digits, '0') == digits.size();
}

bool is_ascii_digit(char16_t character) {
  return character >= u'0' && character <= u'9';
}

/// Returns true if `text` has a digit outside its dates, years and times of day.
bool has_undated_number(std::string_view text) {
  static const std::regex date_pattern(fmt::format(
      // A date with an optional time.
      R"(\b(((\d\d?[-./]){{0,2}}(19|20)\d\d([-./]\d\d?){{0,2}}|\d\d?([-./]\d\d?){{2}})( \d\d?(:\d\d){{1,2}}(\.\d{{1,9}})?)?|)"
      // 20270131, 202701, 01/27 and 10:30.
      R"(20\d\d(0[1-9]|1[0-2])([0-3]\d)?|(0[1-9]|1[0-2])/[2-4]\d|\d\d(:\d\d){{1,2}}|)"
      // A day or a range of days beside a month.
      R"((\d\d?-)?\d\d?\.?[- ]({0})|({0})[- ]\d\d?(-\d\d?)?)\b)",
      fmt::join(month_names, "|")));
  return std::ranges::any_of(text, is_ascii_digit) &&
         std::ranges::any_of(std::regex_replace(fold_text(text), date_pattern, " "), is_ascii_digit);
}

}  // namespace

bool UnitCheck::LineContext::admits_number(bool is_amount, bool is_in_amount_column) const {
  if (has_total_word) return is_amount || !has_unit_prefix;
  return is_amount && !has_unit_prefix && (is_in_amount_column || !has_currency);
}

UnitCheck::UnitCheck(const Currency& currency, Amount total_amount, const CsvFields& ignored_texts)
    : currency_(currency), total_amount_(total_amount), parser_(currency) {
  for (const std::string& text : ignored_texts) ignored_texts_.insert(fold_text(text));
}

bool UnitCheck::is_neutral_text(std::string_view text, bool is_total, LineContext& context) const {
  bool& follows_unit_prefix = context.follows_unit_prefix;
  const icu::UnicodeString characters = normalize_text(text);
  bool is_neutral = true;
  const auto is_punctuation = [](char16_t character) { return neutral_punctuation.find(character) != SIZE_MAX; };
  for (int32_t offset = 0; offset < characters.length();) {
    if (is_punctuation(characters[offset])) {
      ++offset;
    } else if (is_ascii_digit(characters[offset])) {
      std::string digits;
      for (; is_ascii_digit(characters[offset]) || std::u16string_view(u".,'").find(characters[offset]) != SIZE_MAX;
           ++offset) {
        if (is_ascii_digit(characters[offset])) digits += static_cast<char>(characters[offset]);
      }
      if (std::exchange(follows_unit_prefix, false) || (!is_total && may_be_scale(digits))) is_neutral = false;
    } else {
      const int32_t start = offset;
      while (offset < characters.length() && !is_punctuation(characters[offset]) && !is_ascii_digit(characters[offset]))
        ++offset;
      const std::string word = convert_to_utf8(icu::UnicodeString(characters, start, offset - start));
      const std::string folded_word = fold_text(word);
      const bool is_neutral_word =
          std::ranges::count(neutral_words, folded_word) != 0 && !(follows_unit_prefix && folded_word == "sum");
      if (!is_neutral_word && std::ranges::count(month_names, folded_word) == 0 && !parser_.names_currency(word))
        is_neutral = false;
      follows_unit_prefix =
          std::ranges::count(unit_prefixes, folded_word) != 0 || (follows_unit_prefix && is_neutral_word);
      context.has_unit_prefix |= follows_unit_prefix;
      context.has_currency |= parser_.names_currency(word);
      context.has_total_word |= std::ranges::count(total_words, folded_word) != 0;
    }
  }
  return is_neutral;
}

Status UnitCheck::check_fields(std::span<const std::string> fields, std::optional<size_t> amount_index) const {
  const auto is_amount = [&](const std::string& field) {
    return parser_.read_amount(field, '.').is_well_formed || parser_.read_amount(field, ',').is_well_formed;
  };
  LineContext context;
  std::vector<bool> neutral_fields(fields.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    const std::string& field = fields[index];
    neutral_fields[index] = field.empty() || is_neutral_text(field, index == amount_index && is_amount(field), context);
  }
  std::string text;
  for (size_t index = 0; index < fields.size(); ++index) {
    const std::string& field = fields[index];
    if (field.empty()) continue;
    const bool is_declared_total = parser_.read_amount(field, '.').amount == total_amount_ ||
                                   parser_.read_amount(field, ',').amount == total_amount_;
    const bool admits_number = is_declared_total || context.admits_number(is_amount(field), index == amount_index);
    if (!neutral_fields[index] || (!admits_number && has_undated_number(field))) text.append(" ").append(field);
  }
  // The unit of a prefix that ends the line may be a number in the next line.
  if (text.empty() && context.follows_unit_prefix) text = fmt::format("{}", fmt::join(fields, " "));
  if (text.empty() || ignored_texts_.contains(fold_text(text))) return {};
  text = convert_to_utf8(normalize_text(text));
  return make_error("currency_mismatch",
                    "{} is not interpreted, and may state another currency or unit; if the amounts are whole {}, give "
                    "--ignore-text='{}'",
                    quote_field(text), get_currency_code(currency_), boost::replace_all_copy(text, "'", "'\\''"));
}

}  // namespace proofledger
