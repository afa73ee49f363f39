#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

namespace proofledger {

/// Makes Excel read a file as UTF-8.
inline constexpr std::string_view utf8_byte_order_mark = "\xEF\xBB\xBF";

/// Appends one comma-separated row that a spreadsheet opens without running or changing any field. An apostrophe is
/// put before whatever would be read as a formula, also after a semicolon or tab that another locale splits at, and
/// before a number whose digits would be lost.
void append_spreadsheet_row(std::string& output, std::initializer_list<std::string_view> fields);

/// Returns `field` with the apostrophes that append_spreadsheet_row() puts before formulas.
std::string escape_formulas(std::string_view field);

/// Removes each apostrophe that append_spreadsheet_row() would have inserted.
std::string unescape_field(std::string_view field);

}  // namespace proofledger
