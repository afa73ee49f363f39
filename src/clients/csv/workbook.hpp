#pragma once

// Reads the stored values of an xlsx file (ECMA-376). It computes no formula and follows no external link.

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
  Status read_rows(const WorkbookSheet& sheet, const SheetRowHandler& on_row);

 private:
  class SheetReader;

  explicit Workbook(ZipArchive archive) : archive_(std::move(archive)) {}
  Status load_parts();

  ZipArchive archive_;
  std::vector<WorkbookSheet> sheets_;
  SharedStrings strings_;
  /// By the style index of a cell.
  std::vector<NumberFormat> formats_;
  bool counts_days_from_1904_ = false;
};

/// Returns the name of a cell, such as "C7". `column_index` starts at 0.
std::string format_cell_name(size_t column_index, uint64_t row_number);

}  // namespace proofledger
