#include "payout/rewritten_key.hpp"

#include <algorithm>
#include <chrono>
#include <ranges>
#include <set>

#include "csv/number_format.hpp"
#include "payout/spreadsheet_amount.hpp"

namespace proofledger {
namespace {

using namespace std::chrono;

constexpr std::string_view digits = "0123456789";
constexpr size_t key_count_max = 1000;
/// The days with the serial number 0.
constexpr std::array<sys_days, 2> date_system_epochs{1899y / December / 30, 1904y / January / 1};

bool is_covered_date(const year_month_day& date) {
  return date.ok() && date.year() >= 2015y && date.year() <= 2049y;
}

/// Adds the serial numbers of 2027-01-31, or those of the first day of 2027-01.
void add_serial_numbers(std::string_view field, std::set<std::string>& forms) {
  std::string shape(field);
  std::ranges::replace_if(shape, [](char byte) { return byte >= '0' && byte <= '9'; }, '0');
  if (shape != "0000-00" && shape != "0000-00-00") return;
  const auto parse_part = [&](size_t offset) { return std::stoi(std::string(field.substr(offset, 4))); };
  const year_month_day date = year(parse_part(0)) / parse_part(5) / (shape == "0000-00" ? 1 : parse_part(8));
  if (!is_covered_date(date)) return;
  for (const sys_days epoch : date_system_epochs) forms.insert(std::to_string((sys_days(date) - epoch).count()));
}

void add_dates(const std::string& serial_number, std::set<std::string>& forms) {
  if (serial_number.size() != 5) return;
  for (const sys_days epoch : date_system_epochs) {
    const int day_number = std::stoi(serial_number);
    if (!is_covered_date(epoch + days(day_number))) continue;
    for (const auto kind : {NumberFormat::Kind::iso_date, NumberFormat::Kind::iso_month}) {
      std::string date;
      format_cell_number(day_number, {kind}, /*counts_days_from_1904=*/epoch == date_system_epochs.back(), date);
      forms.insert(std::move(date));
    }
  }
}

/// Reads `field` as a number such as 46,418.00, beside any label. The fraction of a date is its time.
void add_number_forms(std::string_view field, char decimal_separator, std::set<std::string>& forms) {
  const size_t start = field.find_first_of(digits);
  if (start == std::string_view::npos) return;
  const std::string_view number = field.substr(start, field.find_last_of(digits) + 1 - start);
  std::string integer_part(number.substr(0, number.find(decimal_separator)));
  const std::string_view fraction = number.substr(std::min(integer_part.size() + 1, number.size()));
  if (!has_valid_groups(integer_part, decimal_separator) || fraction.find_first_not_of(digits) != std::string::npos)
    return;
  const bool is_grouped = std::erase_if(integer_part, [](char byte) { return byte < '0' || byte > '9'; }) != 0;
  // INV-46418 is neither a date nor the invoice 46418, but USD 46,418.00 may be a date in a currency format.
  const bool has_label = field.find_first_not_of("0123456789.,' $") != std::string_view::npos;
  if (!has_label || is_grouped || fraction.size() == 2) add_dates(integer_part, forms);
  if (!has_label && fraction.find_first_not_of('0') == std::string_view::npos) forms.insert(std::move(integer_part));
}

bool is_grouped_integer(std::string_view field) {
  if (field.ends_with(".00")) field.remove_suffix(3);
  return field.find_first_of(",'") != std::string_view::npos &&
         field.find_first_not_of("0123456789,'") == std::string_view::npos && has_valid_groups(field, '.');
}

}  // namespace

Status check_digit_grouping(const KeyTemplate& key_template, std::string_view key) {
  if (key.find_first_of(",'") == std::string_view::npos) return {};
  for (const std::string_view field : key_template.split_key(key)) {
    if (!is_grouped_integer(field)) continue;
    return make_error("id_invalid",
                      "id {} has the number {}, whose separators depend on a cell's format. If an earlier run had "
                      "this form, keep the ids: give its --results file, or read whole ids from a column. Otherwise "
                      "write the column's numbers as digits alone",
                      quote_field(key), quote_field(field));
  }
  return {};
}

Result<std::vector<std::string>> list_earlier_keys(const KeyTemplate& key_template, std::string_view key) {
  std::vector<std::string> keys{std::string(key)};
  // The last field comes first, so that a replacement moves no field that remains.
  for (const std::string_view field : key_template.split_key(key) | std::views::reverse) {
    std::set<std::string> forms;
    add_serial_numbers(field, forms);
    for (const char decimal_separator : {'.', ','}) add_number_forms(field, decimal_separator, forms);
    forms.erase(std::string(field));
    const size_t key_count = keys.size();
    if (key_count * (forms.size() + 1) > key_count_max) {
      return make_error("id_invalid", "id {} has too many fields that may be dates; read fewer columns with --id",
                        quote_field(key));
    }
    for (const std::string& form : forms) {
      for (size_t index = 0; index < key_count; ++index)
        keys.push_back(std::string(keys[index]).replace(field.data() - key.data(), field.size(), form));
    }
  }
  std::erase_if(keys, [&](const std::string& other_key) { return other_key == key || !check_row_key(other_key); });
  return keys;
}

}  // namespace proofledger
