#include "csv/short_row_check.hpp"

#include <fmt/format.h>

namespace proofledger {

void ShortRowCheck::add_row(std::span<const std::string> fields, size_t line_number) {
  record_size_max_ = std::max(record_size_max_, fields.size());
  for (const size_t index : amount_column_.later_indexes) {
    if (index >= fields.size()) continue;
    if (const auto form = find_integer_form(index, fields[index])) integer_forms_.insert(*form);
  }
  if (fields.size() < column_count_) add_short_reading(fields, 0, line_number);
  // The limit bounds the work for a row with many empty fields.
  constexpr size_t omitted_field_count_max = 3;
  const size_t named_size = std::min(fields.size(), column_count_);
  for (auto rest = fields;
       !rest.empty() && rest.back().empty() && rest.size() + omitted_field_count_max > named_size;) {
    rest = rest.first(rest.size() - 1);
    if (rest.size() < column_count_) add_short_reading(rest, column_count_ + fields.size() - rest.size(), line_number);
  }
}

std::optional<ShortRowCheck::IntegerForm> ShortRowCheck::find_integer_form(size_t column_index,
                                                                           std::string_view field) const {
  if (!is_integer_field(field)) return std::nullopt;
  return IntegerForm(column_index, amount_column_.compares_digit_counts ? field.size() : 0);
}

void ShortRowCheck::add_short_reading(std::span<const std::string> fields, size_t record_size_min, size_t line_number) {
  if (const Condition condition(record_size_min, std::nullopt); !conditional_errors_.contains(condition)) {
    if (const Status status = handler_.check_short_row(fields); !status)
      conditional_errors_.try_emplace(condition, line_number, status.error());
  }
  if (amount_column_.index >= fields.size()) return;
  const std::string& amount = fields[amount_column_.index];
  for (const size_t index : amount_column_.later_indexes) {
    const Condition condition(record_size_min, find_integer_form(index, amount));
    if (!condition.second || index - amount_column_.index > column_count_ - fields.size()) return;
    if (conditional_errors_.contains(condition)) continue;
    conditional_errors_.try_emplace(
        condition, line_number,
        make_short_row_error(column_count_, fields.size(),
                             fmt::format("{} in column {}, and no amount", quote_field(amount), index + 1)));
  }
}

std::optional<std::pair<size_t, Error>> ShortRowCheck::find_error() const {
  for (const auto& [condition, error] : conditional_errors_) {
    const auto& [record_size_min, form] = condition;
    if (record_size_max_ >= record_size_min && (!form || integer_forms_.contains(*form))) return error;
  }
  return std::nullopt;
}

}  // namespace proofledger
