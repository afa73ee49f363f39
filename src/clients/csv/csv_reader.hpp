#pragma once

// The one reader of tables: payout, results, legs, balance and trace files, as CSV or as an xlsx workbook.

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "csv/number_format.hpp"
#include "csv/row_errors.hpp"

namespace proofledger {

using CsvFields = std::vector<std::string>;

/// Precedes an amount that a workbook stores as a number. It has a decimal point, whatever the file's texts have.
inline constexpr char numeric_cell_marker = '\x1F';

/// Column names match in any letter case and order.
struct CsvFormat {
  CsvFields required;
  CsvFields optional;
  /// Any further column is an error, since it may change the meaning of a row. The empty name covers all unnamed
  /// columns. Unset if the command has no --ignore-column.
  std::optional<CsvFields> ignored;
  bool ignores_all_other_columns = false;
  /// The caller copies the columns that are not read, so a workbook must have their values.
  bool copies_other_columns = false;
  /// Set if the caller compares the rows with a declared count and total, which expose a lost row or
  /// another unit. A record in which this required column is empty is then no row, a field may have line breaks, and
  /// the file may have titles.
  std::optional<size_t> controlled_key_index;
  /// With controlled_key_index, receives the fields of a CsvRow, and returns true for a further record that is no row.
  std::function<bool(std::span<const std::string_view> fields)> is_footer;
  /// An iconv name, for a file without a byte order mark. Empty for UTF-8.
  std::string encoding;
  uint64_t row_count_max = UINT64_MAX;
  ErrorCode row_limit_error_code = "csv_invalid";
  /// The required column whose numbers get numeric_cell_marker, and may have a currency symbol in their format.
  std::optional<size_t> amount_index;
  /// Of a workbook. Empty for its one visible sheet that has the header.
  std::string sheet_name;
};

struct CsvRow {
  /// The line on which the row starts. The first is 1.
  uint64_t line_number = 0;
  /// One trimmed field for each required and optional column. The field of an absent optional column is empty.
  std::span<const std::string_view> fields;
};

enum class CsvRecordKind : uint8_t { title, header, row, skipped };

struct CsvRecord {
  CsvRecordKind kind = CsvRecordKind::row;
  uint64_t line_number = 0;
  char delimiter = ',';
  std::span<const std::string> fields;
  /// One for each field of a workbook. Empty for CSV.
  std::span<const CellKind> cell_kinds;
};

using CsvRowHandler = std::function<Status(const CsvRow& row)>;
using CsvRecordHandler = std::function<void(const CsvRecord& record)>;

/// Streams the file or pipe errors.get_path(). The header is the first record with all required columns, under one of
/// the delimiters comma, semicolon, tab and vertical bar. The records above it are titles. Malformed rows and the
/// errors of `on_row` go to `errors`; only an error that prevents further reading is returned. `on_record` receives
/// each non-blank record before `on_row` does. A workbook must be a regular file, and its line numbers are those of its
/// rows.
Status read_csv_file(const CsvFormat& format, RowErrors& errors, const CsvRowHandler& on_row,
                     const CsvRecordHandler& on_record = {});

/// Also fails with the errors of the rows, and adds them to `errors` if that is set.
Status read_csv_file(const std::filesystem::path& path, const CsvFormat& format, const CsvRowHandler& on_row,
                     RowErrors* errors = nullptr);

/// Returns true for the line "sep=" and the delimiter, which tells Excel how to split the file.
bool is_delimiter_declaration(std::span<const std::string> fields);

/// Returns true if both name the same column.
bool is_same_column(std::string_view left, std::string_view right);

/// Parses a decimal integer from 0 to `maximum`. The error names `column_name`.
Result<uint64_t> parse_csv_integer(std::string_view column_name, std::string_view field, uint64_t maximum);

/// Returns at most the first 40 bytes of `field` in quotation marks, with control characters and invalid UTF-8 escaped.
std::string quote_field(std::string_view field);
/// The same without the quotation marks.
std::string escape_field(std::string_view field);

}  // namespace proofledger
