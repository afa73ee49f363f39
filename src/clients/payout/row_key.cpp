#include "payout/row_key.hpp"

#include <algorithm>

#include "csv/number_format.hpp"
#include "csv/spreadsheet_row.hpp"
#include "ledger/payment_id.hpp"
#include "payout/localized_date.hpp"

namespace proofledger {
namespace {

constexpr std::string_view number_characters = "0123456789.,' ";

/// Also true for grouped digits and for dates such as 31.01.2027.
bool is_unsigned_number(std::string_view text) {
  return !text.empty() && text.find_first_not_of(number_characters) == std::string_view::npos;
}

bool is_integer_or_decimal(std::string_view text) {
  return is_unsigned_number(text.substr(text.starts_with('-') || text.starts_with('+') ? 1 : 0));
}

bool is_scientific_number(std::string_view text) {
  const size_t offset = text.find_first_of("eE");
  return offset != std::string_view::npos && is_integer_or_decimal(text.substr(0, offset)) &&
         is_integer_or_decimal(text.substr(offset + 1));
}

/// Returns true for what a spreadsheet shows in place of a value, such as #N/A, #DIV/0! or #NAME?.
bool is_error_value(std::string_view text) {
  return text.starts_with('#') &&
         (text.ends_with('!') || text.ends_with('?') || text.ends_with("/A") || text.ends_with('#'));
}

bool has_only_digits(std::string_view text) {
  return text.find_first_not_of("0123456789") == std::string_view::npos;
}

/// Turns 1042.0, which a data frame writes for 1042, back into that.
std::string_view remove_zero_fraction(std::string_view text) {
  const size_t offset = text.find_last_not_of('0');
  if (offset == std::string_view::npos || offset == 0 || offset + 1 == text.size() || text[offset] != '.') return text;
  return has_only_digits(text.substr(0, offset)) ? text.substr(0, offset) : text;
}

tl::unexpected<Error> make_key_error(std::string_view key, std::string_view cause) {
  return make_error("id_invalid", "id {} {}", quote_field(key), cause);
}

}  // namespace

Status check_row_key(std::string_view key) {
  if (key.size() > idempotency_key_length_max)
    return make_key_error(key,
                          fmt::format("has {} characters, the limit is {}", key.size(), idempotency_key_length_max));
  if (key.starts_with(' ') || key.ends_with(' ')) return make_key_error(key, "starts or ends with a space");
  if (!std::ranges::all_of(key, [](char byte) { return byte >= ' ' && byte <= '~'; }))
    return make_key_error(key, "is not printable ASCII");
  if (is_integer_or_decimal(key) || is_scientific_number(key)) {
    return make_key_error(key,
                          "is a bare number, which spreadsheets rewrite and other files reuse; add a prefix, as with "
                          "--id 'invoice-{id}'");
  }
  if (key.find('\'') != std::string_view::npos && unescape_field(key) != key)
    return make_key_error(key, "has the apostrophe that an export adds for spreadsheets; remove it");
  return {};
}

Error make_duplicate_error(const std::string& key, uint64_t first_line_number) {
  return {"id_duplicate", fmt::format("id {:?} is also on line {}", key, first_line_number)};
}

Result<KeyTemplate> KeyTemplate::parse_text(std::string_view text) {
  const auto make_template_error = [&](std::string_view cause) {
    return make_error("usage_invalid", "--id {:?} {}, as in 'salary-{{Period}}/{{Employee}}'", std::string(text),
                      cause);
  };
  CsvFields columns;
  CsvFields literals(1);
  bool is_in_column = false;
  for (const char character : text) {
    if (character != '{' && character != '}') {
      (is_in_column ? columns : literals).back() += character;
      continue;
    }
    if (is_in_column != (character == '}')) return make_template_error("must have balanced braces");
    is_in_column = !is_in_column;
    if (is_in_column && !columns.empty() && literals.back().empty())
      return make_template_error("must have a separator between two columns");
    (is_in_column ? columns : literals).emplace_back();
  }
  if (is_in_column) return make_template_error("must have balanced braces");
  if (columns.empty() || std::ranges::count(columns, "") != 0)
    return make_template_error("must name columns in braces");
  return KeyTemplate(std::move(columns), std::move(literals));
}

Result<std::string> KeyTemplate::build_key(std::span<const std::string_view> fields, bool is_from_message) const {
  std::string key = literals_.front();
  for (size_t index = 0; index < columns_.size(); ++index) {
    std::string_view field = fields[index];
    const std::string& separator = literals_[index + 1];
    const auto make_field_error = [&](std::string_view cause) {
      return make_error("id_invalid", "{} {} {}", escape_field(columns_[index]), quote_field(field), cause);
    };
    if (field.empty()) return make_field_error("is empty, but the row's id needs it");
    if (field.find('+') != std::string_view::npos && is_scientific_number(field))
      return make_field_error("is in scientific notation, which may have lost digits");
    if (is_error_value(field)) return make_field_error("is a spreadsheet's error value");
    if (!is_from_message && field.ends_with(".000") && field.size() <= 7 && remove_zero_fraction(field) != field) {
      return make_field_error(
          fmt::format("is ambiguous: its point may mark decimals or thousands. If an earlier run had this form, write "
                      "{0}, which keeps the id. Otherwise write {0} or {0}000, as in any earlier run",
                      remove_zero_fraction(field)));
    }
    field = remove_zero_fraction(field);
    // A spreadsheet drops leading zeros, and the file must have the same ids afterwards.
    if (has_only_digits(field)) {
      field.remove_prefix(std::min(field.find_first_not_of('0'), field.size() - 1));
      if (field.size() > spreadsheet_digit_count && !is_from_message)
        return make_field_error("has over 15 digits, which a spreadsheet rounds; add a letter to it");
    }
    const size_t field_offset = key.size();
    key.append(field).append(separator);
    if (index + 1 < columns_.size() && key.find(separator, field_offset) != field_offset + field.size())
      return make_field_error(fmt::format("contains the separator {} of --id", quote_field(separator)));
    if (!is_from_message && is_localized_date(fields[index]))
      return make_field_error(
          "is a date in a spreadsheet's format, so its id may have changed. If an earlier run had this form, or it is "
          "no date, keep the id: read more or less of it from the column with --id. Otherwise write it as 2027-01-31 "
          "or 2027-01, as in any earlier run");
  }
  return check_row_key(key).map([&] { return std::move(key); });
}

std::vector<std::string_view> KeyTemplate::split_key(std::string_view key) const {
  key.remove_prefix(literals_.front().size());
  key.remove_suffix(literals_.back().size());
  std::vector<std::string_view> fields;
  for (size_t index = 1; index < columns_.size(); ++index) {
    fields.push_back(key.substr(0, key.find(literals_[index])));
    key.remove_prefix(fields.back().size() + literals_[index].size());
  }
  fields.push_back(key);
  return fields;
}

}  // namespace proofledger
