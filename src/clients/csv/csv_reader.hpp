#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace proofledger {

/// Lower-case column names. A file may have them in any order and case, among other columns.
struct CsvColumns {
  std::vector<std::string> required;
  std::vector<std::string> optional;
  /// If set, the column of amounts in minor units. A row in which an unquoted comma may have split it is refused.
  std::string amount;
  /// If set, a title or an unlisted column that names another currency is refused.
  std::string currency_code;
};

struct CsvRow {
  /// The line on which the row starts. The first is 1.
  size_t line_number = 0;
  /// One field for each required and optional column. The field of an absent optional column is empty.
  std::span<const std::string> fields;
};

using CsvRowHandler = std::function<Status(const CsvRow& row)>;

using CsvFields = std::vector<std::string>;

/// A short row that lacks its amount has the value of a later column at `index`. It is refused if that value is an
/// integer, and such a column has one in any row.
struct AmountColumn {
  size_t index = 0;
  /// Ascending.
  std::vector<size_t> later_indexes;
  /// Only integers of equal length count.
  bool compares_digit_counts = false;
};

/// Recognizes the header of a file, and receives its records.
class CsvTableHandler {
 public:
  virtual ~CsvTableHandler() = default;

  /// For the error about a missing header.
  virtual std::string describe_header() const = 0;
  virtual bool is_header(const CsvFields& fields) const = 0;
  virtual Status handle_title(const CsvFields& /*fields*/) { return {}; }
  /// `fields` end with the last name.
  virtual Status handle_header(const CsvFields& fields, char delimiter) = 0;
  /// Follows handle_header().
  virtual AmountColumn describe_amount_column() const { return {}; }
  /// Fails if a row of only these `fields`, fewer than the header's, has a second reading. ShortRowCheck decides after
  /// the last row whether the error holds.
  virtual Status check_short_row(std::span<const std::string> /*fields*/) const { return {}; }
  /// `fields` has the size of the header, and may be modified.
  virtual Status handle_row(CsvFields& fields, size_t line_number) = 0;
};

/// Streams the records of a CSV file to `handler`. The delimiter is the comma, semicolon, tab or vertical bar that
/// yields a header. A byte order mark, the line endings, quotes, blank rows and white space around fields do not affect
/// the result. Stops at the first error, also one from `handler`, and prefixes its message with the path and line
/// number.
Status read_csv_table(const std::filesystem::path& path, CsvTableHandler& handler);

/// Calls read_csv_table() for a header with all required `columns`, and passes the data rows to `on_row`.
Status read_csv_file(const std::filesystem::path& path, const CsvColumns& columns, const CsvRowHandler& on_row);

/// Returns the fields of a title row as one text.
std::string join_title(const CsvFields& fields);

/// `reading` is what else a row with `field_count` fields may mean.
Error make_short_row_error(size_t column_count, size_t field_count, std::string_view reading);

bool is_integer_field(std::string_view field);
/// Parses a decimal integer from 0 to `maximum`. The error names `column_name`.
Result<uint64_t> parse_csv_integer(std::string_view column_name, std::string_view field, uint64_t maximum);

/// Returns at most the first 40 bytes of `field` in quotation marks, with control characters and invalid UTF-8 escaped.
std::string quote_field(std::string_view field);
/// The same without the quotation marks.
std::string escape_field(std::string_view field);

}  // namespace proofledger
