#pragma once

#include <map>
#include <optional>
#include <set>

#include "csv/csv_reader.hpp"

namespace proofledger {

/// Finds a row that may lack a field other than its last ones. If any record of the file has delimiters after the named
/// columns, as many at the end of a shorter row may stand for no field. The order of the rows does not matter.
class ShortRowCheck {
 public:
  /// `handler` has received the header, of whose `header_size` fields the first `column_count` are named.
  ShortRowCheck(const CsvTableHandler& handler, size_t column_count, size_t header_size)
      : handler_(handler),
        amount_column_(handler.describe_amount_column()),
        column_count_(column_count),
        record_size_max_(header_size) {}

  /// `fields` are not padded.
  void add_row(std::span<const std::string> fields, size_t line_number);
  /// Returns the line number and error of one such row, after the last row was added.
  std::optional<std::pair<size_t, Error>> find_error() const;

 private:
  /// A column index, and the digit count of an integer in it, or 0 for any.
  using IntegerForm = std::pair<size_t, size_t>;
  /// An error holds if the file has a record of at least this size, and an integer of this form, if any.
  using Condition = std::pair<size_t, std::optional<IntegerForm>>;

  std::optional<IntegerForm> find_integer_form(size_t column_index, std::string_view field) const;
  void add_short_reading(std::span<const std::string> fields, size_t record_size_min, size_t line_number);

  const CsvTableHandler& handler_;
  AmountColumn amount_column_;
  size_t column_count_;
  size_t record_size_max_;
  std::set<IntegerForm> integer_forms_;
  /// The first of each condition.
  std::map<Condition, std::pair<size_t, Error>> conditional_errors_;
};

}  // namespace proofledger
