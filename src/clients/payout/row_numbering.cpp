#include "payout/row_numbering.hpp"

#include "csv/spreadsheet_row.hpp"
#include "payout/localized_date.hpp"
#include "payout/payout_file.hpp"
#include "payout/row_key.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

constexpr std::string_view precision_line_prefix = "Decimals kept by the spreadsheet: ";

/// The copy must pay what the original states, so only the text of a workbook that would become a formula changes.
/// A workbook omits a row's empty last cells, but in CSV a short row suggests a split amount. So its rows are padded to
/// `column_count`.
void append_fields(std::string& output, const CsvRecord& record, size_t column_count) {
  for (size_t index = 0; index < record.fields.size(); ++index) {
    const bool is_number = !record.cell_kinds.empty() && record.cell_kinds[index] == CellKind::formatted_number &&
                           record.fields[index].find(' ') == std::string::npos;
    const std::string field =
        record.cell_kinds.empty() || is_number ? record.fields[index] : escape_formulas(record.fields[index]);
    const bool needs_quotes = field.find_first_of(std::string{record.delimiter, '"', '\n'}) != std::string::npos;
    output += record.delimiter;
    if (needs_quotes) output += '"';
    for (const char byte : field) output.append(byte == '"' ? 2 : 1, byte);
    if (needs_quotes) output += '"';
  }
  if (!record.cell_kinds.empty() && record.fields.size() < column_count)
    output.append(column_count - record.fields.size(), record.delimiter);
  output += '\n';
}

/// A payout refuses a number whose digits and the currency's decimals exceed a spreadsheet's precision. The copy has
/// only texts and no currency is known, so a number needs one spare digit, and room for three decimals. Lowers
/// `exact_decimal_count` to the room that it has.
Status check_amount_precision(std::string_view field, std::optional<size_t>& exact_decimal_count) {
  constexpr size_t decimal_count_min = 3;
  if (!field.starts_with(numeric_cell_marker)) return {};
  const std::string_view number = field.substr(1, field.find(' ') - 1);
  const size_t integer_digit_count = std::min(number.find('.'), number.size());
  const size_t digit_count = number.size() - std::ranges::count(number, '.');
  if (std::max(digit_count + 1, integer_digit_count + decimal_count_min) <= spreadsheet_digit_count) {
    exact_decimal_count =
        std::min(exact_decimal_count.value_or(SIZE_MAX), spreadsheet_digit_count - integer_digit_count);
    return {};
  }
  return make_error("xlsx_invalid", "the spreadsheet may have rounded the amount {} to {} digits; enter it as text",
                    quote_field(number), spreadsheet_digit_count);
}

Status check_prefix(const std::string& prefix) {
  if (const Status status = check_row_key(prefix + std::to_string(payout_row_count_max)); !status)
    return make_error("usage_invalid", "--prefix: {}", status.error().message);
  if (prefix.find_first_of(",;|\"") == std::string::npos && prefix.find_first_of("=+-@") != 0) return {};
  return make_error("usage_invalid", "--prefix {} has a delimiter, or starts like a formula", quote_field(prefix));
}

}  // namespace

Result<std::string> add_row_ids(const std::filesystem::path& path, const PayoutProfile& profile, std::string prefix) {
  // Otherwise row 11 of "run1" and row 1 of "run11" would share an id.
  if (!prefix.empty() && prefix.back() >= '0' && prefix.back() <= '9') prefix += '-';
  PROOFLEDGER_RETURN_IF_ERROR(check_prefix(prefix));
  const Result<std::map<std::string, std::string>> names = profile.parse_assignments();
  PROOFLEDGER_RETURN_IF_ERROR(names);
  const auto get_column = [&](const std::string& role) { return names->contains(role) ? names->at(role) : role; };
  const CsvFormat format{
      .required = {names->at("recipient"), names->at("amount")},
      .optional = {get_column("reference"), get_column("currency")},
      .ignored = profile.ignored_columns,
      .ignores_all_other_columns = true,
      .copies_other_columns = true,
      .controlled_key_index = 0,
      .is_footer = [](std::span<const std::string_view> fields) { return !may_be_wallet(fields[0]); },
      .encoding = profile.encoding,
      .amount_index = 1,
      .sheet_name = profile.sheet_name};

  // The copy is UTF-8, and the mark takes precedence over the profile's encoding.
  std::string output(profile.encoding.empty() ? "" : utf8_byte_order_mark);
  uint64_t row_count = 0;
  size_t record_offset = 0;
  size_t column_count = 0;
  bool has_id_column = false;
  const auto copy_record = [&](const CsvRecord& record) {
    record_offset = output.size();
    if (record.kind == CsvRecordKind::header) {
      has_id_column = std::ranges::any_of(record.fields, [](const auto& name) { return is_same_column(name, "id"); });
      output += "id";
      column_count = record.fields.size();
    }
    append_fields(output, record, column_count);
  };
  std::string first_date_key;
  std::optional<size_t> exact_decimal_count;
  const auto insert_id = [&](const CsvRow& row) {
    const std::string key = prefix + std::to_string(++row_count);
    if (first_date_key.empty() && is_localized_date(key)) first_date_key = key;
    output.insert(record_offset, key);
    return check_amount_precision(row.fields[1], exact_decimal_count);
  };
  RowErrors errors(path, RowErrors::listed_count_max);
  PROOFLEDGER_RETURN_IF_ERROR(read_csv_file(format, errors, insert_id, copy_record));
  if (has_id_column) return make_error("id_invalid", "{} already has the column \"id\"", path.string());
  if (!first_date_key.empty())
    return make_error("usage_invalid", "--prefix gives the id {:?}, which a payout refuses as a date", first_date_key);
  if (exact_decimal_count) output += fmt::format("{}{}\n", precision_line_prefix, *exact_decimal_count);
  return errors.get_status().map([&] { return std::move(output); });
}

std::optional<size_t> parse_precision_line(std::span<const std::string> fields) {
  if (!fields.front().starts_with(precision_line_prefix) ||
      !std::ranges::all_of(fields.subspan(1), &std::string::empty))
    return std::nullopt;
  const Result<uint64_t> count = parse_csv_integer(
      "count", std::string_view(fields.front()).substr(precision_line_prefix.size()), spreadsheet_digit_count);
  return count ? std::optional<size_t>(*count) : std::nullopt;
}

Status check_precision(size_t exact_decimal_count, const Currency& currency) {
  if (currency.decimal_count <= exact_decimal_count) return {};
  return make_error("amount_invalid",
                    "the spreadsheet may have rounded the amounts to {} decimals, but {} has {}; compare them with "
                    "their source, and then delete this line",
                    exact_decimal_count, get_currency_code(currency), currency.decimal_count);
}

}  // namespace proofledger
