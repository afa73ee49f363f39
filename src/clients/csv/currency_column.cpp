#include "csv/currency_column.hpp"

#include <algorithm>
#include <regex>

#include "csv/column_name.hpp"
#include "csv/csv_reader.hpp"
#include "csv/currency_text.hpp"

namespace proofledger {
namespace {

bool equals_ignoring_case(std::string_view left, std::string_view right) {
  const auto convert_case = [](uint8_t byte) { return std::tolower(byte); };
  return std::ranges::equal(left, right, {}, convert_case, convert_case);
}

bool is_placeholder(std::string_view field) {
  return field.find_first_not_of("-.") == std::string_view::npos || field == "–" || field == "—" ||
         equals_ignoring_case(field, "n/a");
}

/// Returns true for a column name such as "Paid in".
bool introduces_currency(std::string_view name) {
  const std::string_view suffix = name.substr(name.size() - std::min<size_t>(name.size(), 3));
  return equals_ignoring_case(suffix, " in") || equals_ignoring_case(suffix, "_in");
}

bool is_unit_column_name(std::string_view name) {
  return std::ranges::any_of(std::array{"unit", "units", "denomination"},
                             [&](const char* unit_name) { return equals_ignoring_case(name, unit_name); });
}

}  // namespace

bool is_currency_column_name(std::string_view name) {
  static const std::regex pattern(
      "(?!concurrency).*(currenc([^e]|$)|ccy|w[^b-df-z]{1,3}hrung|devise|divisa|moneda|moeda|valuta(?!t|dat)|waluta).*|"
      "curr?(code)?");
  return std::regex_match(normalize_column_name(name), pattern);
}

bool refers_to_currency(std::string_view field, std::string_view currency_code) {
  return equals_ignoring_case(field, currency_code) || equals_ignoring_case(field, "source") ||
         equals_ignoring_case(field, "target");
}

Status CurrencyColumnCheck::add_field(std::string_view field, size_t line_number) {
  if (is_placeholder(field) || (is_declared_ && refers_to_currency(field, currency_code_))) return {};
  const bool has_units = is_declared_ || introduces_currency(name_) || is_unit_name(field) ||
                         (is_unit_column_name(name_) && is_currency_abbreviation(field));
  const std::vector<UnitMention> mentions = has_units ? list_unit_mentions(field) : std::vector<UnitMention>();
  const bool is_expected = !mentions.empty() && std::ranges::all_of(mentions, [&](const UnitMention& mention) {
    return mention.includes_currency(currency_code_);
  });
  if (is_declared_) return is_expected ? Status() : tl::unexpected(describe_mismatch(field));
  if (mentions.empty()) {
    if (field.find_first_not_of('?') != std::string_view::npos) score_ -= 2;
    return {};
  }
  score_ += mentions.front().is_homonym ? 2 : 3;
  if (!is_expected && !first_mismatch_) first_mismatch_.emplace(line_number, describe_mismatch(field));
  return {};
}

std::optional<std::pair<size_t, Error>> CurrencyColumnCheck::find_mismatch() const {
  return score_ > 0 ? first_mismatch_ : std::nullopt;
}

Error CurrencyColumnCheck::describe_mismatch(std::string_view field) const {
  return {"currency_mismatch", fmt::format("currency {} in the column {} is not {}, the currency of the wallets",
                                           quote_field(field), quote_field(name_), currency_code_)};
}

}  // namespace proofledger
