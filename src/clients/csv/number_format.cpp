#include "csv/number_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <chrono>

#include "csv/record_parser.hpp"

namespace proofledger {
namespace {

/// The section of a format code for positive numbers.
struct FormatSection {
  /// In lower case, without quotation marks and escapes.
  std::string pattern;
  std::string label;
  bool has_date_part = false;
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

FormatSection parse_first_section(std::string_view code) {
  FormatSection section;
  const auto add_literal = [&](std::string_view text) {
    section.pattern += text;
    // These group digits.
    if (text != "," && text != "." && text != "'") section.label += trim_white_space(text);
  };
  while (!code.empty() && code.front() != ';') {
    if (code.starts_with("General") || code.starts_with("GENERAL")) {
      code.remove_prefix(std::string_view("General").size());
      continue;
    }
    const std::string_view character = take_character(code);
    const char symbol = static_cast<char>(std::tolower(static_cast<uint8_t>(character.front())));
    if (symbol == '"') {
      add_literal(take_until(code, '"'));
    } else if (symbol == '\\') {
      add_literal(take_character(code));
    } else if (symbol == '_' || symbol == '*') {
      take_character(code);
    } else if (symbol == '[') {
      // "[$€-407]" has a currency and a locale. Other brackets have a colour, a condition or an elapsed time.
      std::string_view content = take_until(code, ']');
      if (content.starts_with('$')) add_literal(take_until(content, '-').substr(1));
    } else if (symbol == 'e' && (code.starts_with('+') || code.starts_with('-'))) {
      section.pattern += take_character(code);
    } else if (std::string_view("ymdhs0#?.,/@").find(symbol) != std::string_view::npos) {
      section.pattern += symbol;
      section.has_date_part |= symbol >= 'a';
    } else {
      add_literal(character);
    }
  }
  return section;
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
  using enum NumberFormat::Kind;
  FormatSection section = parse_first_section(code);
  const std::string& pattern = section.pattern;
  // A locale in brackets can select another calendar.
  if (section.has_date_part && code.find('[') != std::string_view::npos) return {other_date};
  if (section.has_date_part)
    return {pattern == "yyyy-mm-dd" ? iso_date : pattern == "yyyy-mm" ? iso_month : other_date};
  if (code.find_first_not_of('0') == std::string_view::npos)
    return {.is_plain = true, .padded_digit_count = code.size()};
  // Each comma after the digits divides the shown number by 1,000.
  if (section.label.empty() && pattern.ends_with(',')) section.label = "shown scaled";
  return {number, std::move(section.label), code == "General" || code == "GENERAL" || code == "@"};
}

// ECMA-376, part 1, 18.8.30.
NumberFormat get_builtin_number_format(uint64_t id) {
  const auto is_within = [id](uint64_t first, uint64_t last) { return id >= first && id <= last; };
  if (is_within(14, 22) || is_within(27, 36) || is_within(45, 47) || is_within(50, 58) || is_within(71, 81))
    return {NumberFormat::Kind::other_date};
  return {.label = is_within(9, 10) || is_within(67, 68) ? "%" : "", .is_plain = id <= 1 || id == 49};
}

CellKind format_cell_number(double value, const NumberFormat& format, bool counts_days_from_1904, std::string& text) {
  if (format.kind != NumberFormat::Kind::number) return format_date(value, format.kind, counts_days_from_1904, text);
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
  if (format.is_plain && text.find_first_of("-.") == std::string::npos) {
    text.insert(0, format.padded_digit_count - std::min(text.size(), format.padded_digit_count), '0');
    return CellKind::plain_integer;
  }
  if (!format.label.empty()) text.append(" ").append(format.label);
  return CellKind::formatted_number;
}

}  // namespace proofledger
