#pragma once

// Reads the stored values of an xlsx file (ECMA-376). It computes no formula and follows no external link.

#include <map>
#include <vector>

#include "csv/number_format.hpp"
#include "csv/zip_archive.hpp"

namespace proofledger {

struct WorkbookSheet {
  std::string name;
  std::string part_name;
  bool is_hidden = false;
};

/// A row with a non-empty cell. Its fields are like those of CsvRecordParser, and end with the last non-empty one.
struct SheetRow {
  /// As the spreadsheet shows it.
  uint64_t number = 0;
  std::vector<std::string> fields;
  /// One for each field.
  std::vector<CellKind> kinds;
  /// Also by a filter or a collapsed group.
  bool is_hidden = false;
  /// By column index, the text that a number format shows and the field lacks.
  std::map<size_t, std::string> format_labels;
};

/// Cells, empty ones included, that have a kind which SheetRow does not report. All bounds are inclusive.
struct CellRange {
  CellKind kind = CellKind::merged;
  uint32_t first_row_number = 0;
  uint32_t last_row_number = 0;
  uint32_t first_column_index = 0;
  uint32_t last_column_index = 0;
};

/// Returns false to stop reading.
using SheetRowHandler = std::function<Result<bool>(const SheetRow&)>;

/// The texts that cells refer to by index.
struct SharedStrings {
  static constexpr size_t memory_size_max = size_t{1} << 30;

  std::string text;
  /// The start of each string in `text`, and the end of the last.
  std::vector<uint32_t> offsets{0};
};

/// Errors have the code "xlsx_invalid", and do not name the file.
class Workbook {
 public:
  static Result<Workbook> open_file(const std::filesystem::path& path);

  /// Omits the sheets that are charts.
  const std::vector<WorkbookSheet>& get_sheets() const { return sheets_; }
  /// Returns the ranges, most of which follow the rows in the file.
  Result<std::vector<CellRange>> read_rows(const WorkbookSheet& sheet, const SheetRowHandler& on_row);

 private:
  class SheetReader;

  explicit Workbook(ZipArchive archive) : archive_(std::move(archive)) {}
  Status load_parts();

  ZipArchive archive_;
  std::vector<WorkbookSheet> sheets_;
  SharedStrings strings_;
  /// By the style index of a cell.
  std::vector<NumberFormat> formats_;
  /// By the index of a conditional style, whether it has a number format.
  std::vector<bool> conditional_number_formats_;
  bool counts_days_from_1904_ = false;
  /// Libraries store a placeholder for each formula, and ask the spreadsheet to compute them.
  bool has_computed_formulas_ = true;
};

/// Returns the name of a cell, such as "C7". `column_index` starts at 0.
std::string format_cell_name(size_t column_index, uint64_t row_number);

}  // namespace proofledger
