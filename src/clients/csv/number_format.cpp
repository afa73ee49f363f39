#include "csv/number_format.hpp"

#include <fmt/format.h>
#include <unicode/ucurr.h>
#include <unicode/uloc.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <chrono>
#include <vector>

#include "csv/record_parser.hpp"

namespace proofledger {
namespace {

constexpr std::string_view digit_placeholders = "0#?";

/// A format code has sections for positive numbers, negative ones, zero and text.
struct FormatSection {
  /// The placeholders in lower case, and one character for each other part: "G" for General, " " for padding or a
  /// grouping literal, "-" for that literal, "L" for any other, and "X" for what is not supported.
  std::string pattern;
  std::string label;
  /// The literals untrimmed, with a space for each placeholder.
  std::string literal_text;
  bool has_brackets = false;
  bool has_condition = false;

  void add_literal(std::string_view text) {
    literal_text += text;
    text = trim_white_space(text);
    const bool is_padding = text.empty() || text == "'";
    pattern += is_padding ? ' ' : text == "-" ? '-' : 'L';
    if (!is_padding) label += text;
  }
};

/// Removes the text up to `terminator`, and the terminator.
std::string_view take_until(std::string_view& text, char terminator) {
  const std::string_view taken = text.substr(0, text.find(terminator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

/// Removes one UTF-8 character.
std::string_view take_character(std::string_view& text) {
  size_t size = std::min<size_t>(1, text.size());
  while (size < text.size() && (text[size] & 0xC0) == 0x80) ++size;
  const std::string_view taken = text.substr(0, size);
  text.remove_prefix(size);
  return taken;
}

/// `locale_text` is a Windows locale id in hexadecimal, or a language tag. Returns the code of that locale's currency
/// if it has the symbol, as the Canadian dollar has "$", and otherwise the symbol.
std::string resolve_currency_symbol(std::string_view symbol, std::string_view locale_text) {
  std::array<char, ULOC_FULLNAME_CAPACITY> locale{};
  UErrorCode error = U_ZERO_ERROR;
  uint32_t locale_id = 0;
  if (std::from_chars(locale_text.begin(), locale_text.end(), locale_id, 16).ptr == locale_text.end()) {
    uloc_getLocaleForLCID(locale_id & 0xFFFF, locale.data(), locale.size() - 1, &error);
  } else {
    uloc_forLanguageTag(std::string(locale_text).c_str(), locale.data(), locale.size() - 1, nullptr, &error);
  }
  std::array<UChar, 4> code{};
  if (locale.front() == '\0' || ucurr_forLocale(locale.data(), code.data(), code.size(), &error) == 0)
    return std::string(symbol);
  for (const UCurrNameStyle style : {UCURR_SYMBOL_NAME, UCURR_NARROW_SYMBOL_NAME}) {
    int32_t size = 0;
    const UChar* name = ucurr_getName(code.data(), locale.data(), style, nullptr, &size, &error);
    if (U_FAILURE(error) != 0 || (icu::UnicodeString(name, size) != icu::UnicodeString::fromUTF8(symbol)) != 0)
      continue;
    std::string text;
    return icu::UnicodeString(code.data()).toUTF8String(text);
  }
  return std::string(symbol);
}

/// "[$€-407]" has a currency and a locale. Other brackets have a colour, a condition, an elapsed time or numerals.
void add_brackets(std::string_view content, FormatSection& section) {
  constexpr std::array legible_colors{"black", "blue", "cyan", "green", "magenta", "red", "yellow"};
  section.has_brackets = true;
  section.has_condition |= content.find_first_of("<=>") != std::string_view::npos;
  if (content.starts_with('$')) {
    const std::string_view symbol = take_until(content, '-').substr(1);
    section.add_literal(resolve_currency_symbol(symbol, content));
  } else if (std::ranges::none_of(legible_colors, [&](const char* name) { return boost::iequals(content, name); })) {
    section.pattern += 'X';
  }
}

std::vector<FormatSection> parse_sections(std::string_view code) {
  constexpr std::string_view general_name = "General";
  constexpr std::string_view day_period_name = "AM/PM";
  std::vector<FormatSection> sections(1);
  while (!code.empty()) {
    FormatSection& section = sections.back();
    if (boost::istarts_with(code, general_name)) {
      code.remove_prefix(general_name.size());
      section.pattern += 'G';
      continue;
    }
    if (boost::istarts_with(code, day_period_name)) {
      code.remove_prefix(day_period_name.size());
      section.pattern += 'h';
      continue;
    }
    const std::string_view character = take_character(code);
    const char symbol = static_cast<char>(std::tolower(static_cast<uint8_t>(character.front())));
    if (symbol == ';') {
      sections.emplace_back();
    } else if (symbol == '"') {
      section.add_literal(take_until(code, '"'));
    } else if (symbol == '\\' || symbol == '*') {
      section.add_literal(take_character(code));
    } else if (symbol == '_') {
      take_character(code);
      section.pattern += ' ';
    } else if (symbol == '[') {
      add_brackets(take_until(code, ']'), section);
    } else if (std::string_view("ymdhs0#?.,/@%").find(symbol) != std::string_view::npos) {
      section.pattern += symbol;
      section.literal_text += ' ';
    } else {
      section.add_literal(character);
    }
  }
  return sections;
}

std::string_view trim_pattern(std::string_view pattern, std::string_view characters) {
  pattern.remove_prefix(std::min(pattern.find_first_not_of(characters), pattern.size()));
  return pattern.substr(0, pattern.find_last_not_of(characters) + 1);
}

NumberFormat parse_positive_section(const FormatSection& section) {
  using enum NumberFormat::Kind;
  const std::string_view pattern = trim_pattern(section.pattern, " ");
  if (pattern.find_first_of("ymdhs") != std::string_view::npos) {
    // A locale in brackets can select another calendar.
    if (section.has_brackets) return {other_date};
    return {pattern == "yyyy-mm-dd" ? iso_date : pattern == "yyyy-mm" ? iso_month : other_date};
  }
  if (section.label.find_first_of("0123456789") != std::string::npos) return {unsupported};
  std::string_view fraction = trim_pattern(pattern, " -L");
  if (fraction == "G" || fraction == "@") return {number, section.label};
  const std::string_view integer_part = take_until(fraction, '.');
  // A comma that no digit follows divides the shown number by 1,000.
  const bool is_supported = !integer_part.empty() && trim_pattern(integer_part, ", ") == integer_part &&
                            integer_part.find_first_not_of("0#?, ") == std::string_view::npos &&
                            fraction.find_first_not_of(digit_placeholders) == std::string_view::npos;
  return {.kind = is_supported ? number : unsupported, .label = section.label, .decimal_count_max = fraction.size()};
}

CellKind format_date(double day_number, NumberFormat::Kind kind, bool counts_days_from_1904, std::string& text) {
  using namespace std::chrono;
  // The system of 1900 has a February 29 in that year.
  constexpr double first_regular_day = 61;
  constexpr double last_day = 2'957'003;
  if (day_number < first_regular_day || day_number > last_day) {
    text = fmt::to_string(day_number);
    return CellKind::localized_date;
  }
  const sys_days epoch = counts_days_from_1904 ? 1904y / January / 1 : 1899y / December / 30;
  const year_month_day date(epoch + days(static_cast<int>(day_number)));
  text = fmt::format("{}-{:02}", static_cast<int>(date.year()), static_cast<unsigned>(date.month()));
  if (kind != NumberFormat::Kind::iso_month) text += fmt::format("-{:02}", static_cast<unsigned>(date.day()));
  return kind == NumberFormat::Kind::other_date ? CellKind::localized_date : CellKind::text;
}

}  // namespace

NumberFormat parse_number_format(std::string_view code) {
  constexpr size_t text_section_index = 3;
  const std::vector<FormatSection> sections = parse_sections(code);
  NumberFormat format = parse_positive_section(sections.front());
  for (size_t index = 0; index < sections.size(); ++index) {
    // With a condition, any section may apply to a positive number.
    if (sections[index].has_condition) format.kind = NumberFormat::Kind::unsupported;
    if (const std::string_view label = trim_pattern(sections[index].literal_text, " :-()"); !label.empty())
      format.all_labels.append(format.all_labels.empty() ? "" : " ").append(label);
    const std::string_view pattern = trim_pattern(sections[index].pattern, " ");
    if (index >= text_section_index || pattern.find('@') != std::string_view::npos)
      format.shows_text_unchanged &= pattern == "@" || pattern == "G";
  }
  if (format.kind != NumberFormat::Kind::number) format.label = trim_pattern(sections.front().literal_text, " :-");
  if (code.find_first_not_of('0') == std::string_view::npos) format.padded_digit_count = code.size();
  format.is_plain = format.padded_digit_count != 0 || boost::iequals(code, "General") || code == "@";
  return format;
}

// ECMA-376, part 1, 18.8.30, which leaves 5 to 8 and 41 to 44 to the locale. Libraries mean the American forms.
NumberFormat get_builtin_number_format(uint64_t id) {
  const auto is_within = [id](uint64_t first, uint64_t last) { return id >= first && id <= last; };
  if (id == 0 || id == 49) return {.is_plain = true};
  if (is_within(14, 22) || is_within(27, 36) || is_within(45, 47) || is_within(50, 58) || is_within(71, 81))
    return {NumberFormat::Kind::other_date};
  if (!is_within(1, 8) && !is_within(37, 44)) return {NumberFormat::Kind::unsupported};
  const bool has_decimals = id == 2 || id == 4 || is_within(7, 8) || is_within(39, 40) || is_within(43, 44);
  const std::string label = is_within(5, 8) || id == 42 || id == 44 ? "$" : "";
  return {.label = label, .all_labels = label, .is_plain = id == 1, .decimal_count_max = has_decimals ? 2U : 0U};
}

CellKind format_cell_number(double value, const NumberFormat& format, bool counts_days_from_1904, std::string& text) {
  const bool is_supported = format.kind != NumberFormat::Kind::unsupported;
  if (is_supported && format.kind != NumberFormat::Kind::number)
    return format_date(value, format.kind, counts_days_from_1904, text);
  std::array<char, 32> buffer{};
  text.assign(
      buffer.data(),
      std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::general, spreadsheet_digit_count).ptr);
  if (const size_t offset = text.find('e'); offset != std::string::npos) {
    if (text[offset + 1] == '+') return CellKind::rounded_number;
    // Below 0.0001. Its digits are those of the mantissa, after leading zeros.
    const int zero_count = -std::stoi(text.substr(offset + 1)) - 1;
    text.resize(offset);
    std::erase(text, '.');
    text.insert(value < 0 ? 1 : 0, "0." + std::string(zero_count, '0'));
  }
  if (!is_supported) return CellKind::unsupported_format;
  if (const size_t offset = text.find('.');
      offset != std::string::npos && text.size() - offset - 1 > format.decimal_count_max)
    return CellKind::hidden_decimals;
  if (format.is_plain && text.find_first_of("-.") == std::string::npos) {
    text.insert(0, format.padded_digit_count - std::min(text.size(), format.padded_digit_count), '0');
    return CellKind::plain_integer;
  }
  if (!format.label.empty()) text.append(" ").append(format.label);
  return CellKind::formatted_number;
}

}  // namespace proofledger
