#include "csv/spreadsheet_row.hpp"

#include <algorithm>
#include <charconv>

namespace proofledger {
namespace {

/// A spreadsheet shows a longer integer part in scientific notation, and saves it that way.
constexpr size_t integer_digit_count_max = 11;
/// A spreadsheet keeps 15 digits. The point is the sixteenth character.
constexpr size_t number_size_max = 16;

bool starts_formula(std::string_view text) {
  const auto* start = std::ranges::find_if(text, [](char byte) { return byte != ' ' && byte != '"'; });
  return start != text.end() && std::string_view("=+-@\t\r\n").find(*start) != std::string_view::npos;
}

bool is_lossy_number(std::string_view field) {
  const size_t integer_size = std::min(field.find('.'), field.size());
  const bool is_lossy = integer_size > integer_digit_count_max || field.size() > number_size_max ||
                        (integer_size > 1 && field[0] == '0') ||
                        std::ranges::any_of(field, [](char byte) { return byte == 'e' || byte == 'E'; });
  double value = 0;
  return is_lossy && std::from_chars(field.begin(), field.end(), value).ptr == field.end();
}

bool needs_apostrophe(std::string_view field) {
  return starts_formula(field) || is_lossy_number(field);
}

bool may_end_cell(char byte) {
  return byte == ';' || byte == '\t' || byte == '\r' || byte == '\n';
}

void append_field(std::string& output, std::string_view field) {
  const bool needs_quotes =
      std::ranges::any_of(field, [](char byte) { return byte == ',' || byte == '"' || may_end_cell(byte); });
  if (!needs_quotes) {
    if (needs_apostrophe(field)) output += '\'';
    output += field;
    return;
  }
  // No number needs quotation marks.
  output += '"';
  for (const char byte : escape_formulas(field)) output.append(byte == '"' ? 2 : 1, byte);
  output += '"';
}

}  // namespace

std::string escape_formulas(std::string_view field) {
  std::string text;
  for (size_t offset = 0; offset < field.size(); ++offset) {
    if ((offset == 0 || may_end_cell(field[offset - 1])) && starts_formula(field.substr(offset))) text += '\'';
    text += field[offset];
  }
  return text;
}

std::string unescape_field(std::string_view field) {
  if (field.starts_with('\'') && needs_apostrophe(field.substr(1))) field.remove_prefix(1);
  std::string text;
  for (size_t offset = 0; offset < field.size(); ++offset) {
    const bool is_escape = field[offset] == '\'' && offset > 0 && may_end_cell(field[offset - 1]) &&
                           starts_formula(field.substr(offset + 1));
    if (!is_escape) text += field[offset];
  }
  return text;
}

void append_spreadsheet_row(std::string& output, std::initializer_list<std::string_view> fields) {
  const char* separator = "";
  for (const std::string_view field : fields) {
    output += separator;
    append_field(output, field);
    separator = ",";
  }
  output += '\n';
}

}  // namespace proofledger
