#include "csv/csv_reader.hpp"

#include <unicode/unistr.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>

#include "csv/file_kind.hpp"
#include "csv/record_parser.hpp"
#include "csv/text_stream.hpp"
#include "csv/workbook.hpp"

namespace proofledger {
namespace {

constexpr std::string_view delimiters = ",;\t|";
/// Bounds the search for the header of a sheet.
constexpr size_t title_row_count_max = 1000;

auto match_name(std::string_view name) {
  // A row of a workbook can have 16,383 empty fields for one cell.
  return [name, is_unnamed = trim_white_space(name).empty()](const std::string& field) {
    return field.empty() ? is_unnamed : is_same_column(field, name);
  };
}

size_t count_required_columns(const CsvFormat& format, const CsvFields& fields) {
  return std::ranges::count_if(format.required,
                               [&](const std::string& name) { return std::ranges::any_of(fields, match_name(name)); });
}

std::string quote_names(const CsvFields& names) {
  CsvFields quoted_names;
  for (const std::string& name : names) quoted_names.push_back(fmt::format("{:?}", name));
  return fmt::to_string(fmt::join(quoted_names, ", "));
}

/// Quotes nothing of a file without any required column, which may be a key or a token.
Error describe_missing_header(const CsvFormat& format, const CsvFields& closest_record,
                              std::string_view searched_range = "the first 64 KiB of a CSV file") {
  const std::string expectation = fmt::format("expected a header with the columns {}", quote_names(format.required));
  if (closest_record.empty()) return {"csv_invalid", fmt::format("{} in {}", expectation, searched_range)};
  CsvFields missing_names = format.required;
  std::erase_if(missing_names,
                [&](const std::string& name) { return std::ranges::any_of(closest_record, match_name(name)); });
  return {"column_missing", fmt::format("{}, but the row {} lacks {}", expectation, quote_names(closest_record),
                                        quote_names(missing_names))};
}

/// Keeps the record with the most required columns, for an error message.
struct HeaderSearch {
  const CsvFormat& format;
  CsvFields closest_record;
  size_t closest_count = 0;

  /// Returns true for a header.
  bool add_record(const CsvFields& fields) {
    const size_t count = count_required_columns(format, fields);
    if (count > closest_count) std::tie(closest_count, closest_record) = std::pair(count, fields);
    return count == format.required.size();
  }
};

Result<char> find_delimiter(std::string_view first_block, const CsvFormat& format) {
  // By line number and delimiter.
  std::map<std::pair<size_t, char>, CsvFields> headers;
  HeaderSearch search{format};
  for (const char delimiter : delimiters) {
    bool has_header = false;
    CsvRecordParser parser(delimiter, [&](const CsvFields& fields) {
      if (has_header || !search.add_record(fields)) return Status();
      has_header = true;
      headers[{parser.get_line_number(), delimiter}] = fields;
      return Status();
    });
    std::ignore = parser.parse_block(first_block).and_then([&] { return parser.finish(); });
  }
  if (headers.empty()) return tl::unexpected(describe_missing_header(format, search.closest_record));
  // A header with one column has no delimiter.
  if (search.closest_record.size() == 1) return delimiters.front();
  const auto [first_line_number, first_delimiter] = headers.begin()->first;
  std::string header_delimiters;
  for (const auto& [position, fields] : headers) {
    // A later line with the first header's delimiter is a row, whatever its fields contain.
    const bool is_row = position.first > first_line_number &&
                        std::ranges::any_of(fields, [delimiter = first_delimiter](const std::string& field) {
                          return field.find(delimiter) != std::string::npos;
                        });
    if (!is_row) header_delimiters += position.second;
  }
  if (header_delimiters.size() == 1) return first_delimiter;
  return make_error("csv_invalid", "the file has a header for each of the delimiters {:?}", header_delimiters);
}

Result<WorkbookSheet> choose_sheet(Workbook& workbook, const CsvFormat& format) {
  HeaderSearch search{format};
  CsvFields all_names;
  CsvFields matching_names;
  const WorkbookSheet* matching_sheet = nullptr;
  bool has_candidate = false;
  for (const WorkbookSheet& sheet : workbook.get_sheets()) {
    all_names.push_back(sheet.name);
    if (format.sheet_name.empty() ? sheet.is_hidden : !is_same_column(sheet.name, format.sheet_name)) continue;
    has_candidate = true;
    size_t title_row_count = 0;
    PROOFLEDGER_RETURN_IF_ERROR(workbook.read_rows(sheet, [&](const SheetRow& row) {
      if (!search.add_record(row.fields)) return ++title_row_count < title_row_count_max;
      matching_names.push_back(sheet.name);
      matching_sheet = &sheet;
      return false;
    }));
  }
  if (matching_names.size() == 1) return *matching_sheet;
  if (!has_candidate && !format.sheet_name.empty()) {
    return make_error("xlsx_invalid", "--sheet is {}, but the workbook has the sheets {}",
                      quote_field(format.sheet_name), quote_names(all_names));
  }
  if (matching_names.empty()) {
    return tl::unexpected(describe_missing_header(
        format, search.closest_record, fmt::format("the first {} rows of a visible sheet", title_row_count_max)));
  }
  return make_error("xlsx_invalid", "each of the sheets {} has the header; {}", quote_names(matching_names),
                    format.ignored ? "select one with --sheet" : "keep only one");
}

/// Returns why a row may not read a cell, or nothing.
std::string_view describe_cell_problem(CellKind kind, bool is_amount) {
  switch (kind) {
    case CellKind::text:
    case CellKind::plain_integer:
      return {};
    case CellKind::formatted_number:
      return is_amount ? ""
                       : "is a fraction or a formatted number, which may differ from what is shown; enter it as text, "
                         "or as an integer in the format General";
    case CellKind::rounded_number:
      return "has over 15 digits, which the spreadsheet has rounded; enter it as text";
    case CellKind::localized_date:
      return "is a date in a spreadsheet's format; enter it as text, or give it the format yyyy-mm-dd or yyyy-mm";
    case CellKind::error_value:
      return "is a spreadsheet's error value";
    case CellKind::uncomputed_formula:
    case CellKind::uncomputed_total:
      return "is a formula without a stored result; recalculate the workbook in a spreadsheet, and save it";
    case CellKind::unsupported_format:
      return "has a number format that may show another value; use General, or a format such as #,##0.00";
    case CellKind::hidden_decimals:
      return "is a fraction with more decimals than its format shows; use ROUND, or show them";
    case CellKind::formatted_text:
      return "has a number format that shows another text; use the format General or @";
    case CellKind::conditional_format:
      return "has a conditional number format, which may show another value; remove that rule";
    case CellKind::hidden_column:
      return "is in a hidden column; unhide it";
    case CellKind::merged:
      return "is merged with other cells; unmerge them, and give each its value";
  }
  return {};
}

/// Returns true for the parts of 1,250.00 or 12,50.
bool is_split_number(std::string_view first, std::string_view second) {
  constexpr std::string_view digits = "0123456789";
  const size_t digit_count = std::min(second.find_first_not_of(digits), second.size());
  return !first.empty() && digits.find(first.back()) != std::string_view::npos &&
         first.find_first_of(".,") == std::string_view::npos && (digit_count == 2 || digit_count == 3) &&
         (digit_count == second.size() || second[digit_count] == '.');
}

/// Classifies the records, and selects the fields of each row.
class TableReader {
 public:
  TableReader(const CsvFormat& format, char delimiter, RowErrors& errors, const CsvRowHandler& on_row,
              const CsvRecordHandler& on_record)
      : format_(format), delimiter_(delimiter), errors_(errors), on_row_(on_row), on_record_(on_record) {}

  bool has_header() const { return !header_.empty(); }

  /// `sheet_row` is null for CSV.
  Status handle_record(const CsvFields& fields, uint64_t line_number, bool is_multiline,
                       const SheetRow* sheet_row = nullptr) {
    for (size_t index = 0; index < field_indexes_.size(); ++index) selected_fields_[index] = get_field(fields, index);
    const CsvRecordKind kind = classify_record(fields, sheet_row);
    if (sheet_row != nullptr && (kind == CsvRecordKind::title || kind == CsvRecordKind::skipped)) {
      handle_title_or_footer(*sheet_row, kind);
    } else if (on_record_) {
      on_record_({kind, line_number, delimiter_, fields,
                  sheet_row == nullptr ? std::span<const CellKind>() : sheet_row->kinds});
    }
    if (sheet_row != nullptr && has_header())
      (kind == CsvRecordKind::row ? row_numbers_ : skipped_row_numbers_).push_back(static_cast<uint32_t>(line_number));
    if (kind == CsvRecordKind::title && !format_.controlled_key_index && !is_delimiter_declaration(fields)) {
      errors_.add_error(
          line_number,
          {"csv_invalid",
           "the row is above the header, where it could be a misplaced row or state a unit; delete or move it"});
    }
    if (kind == CsvRecordKind::header) {
      header_line_number_ = line_number;
      PROOFLEDGER_RETURN_IF_ERROR(handle_header(fields));
      // Otherwise two columns could show each other's name.
      if (const Status status = sheet_row == nullptr ? Status() : check_cells(*sheet_row); !status)
        errors_.add_error(line_number, status.error());
    }
    if (kind != CsvRecordKind::row) return {};
    if (row_count_++ == format_.row_count_max)
      return make_error(format_.row_limit_error_code, "the file has over {} rows", format_.row_count_max);
    const Status status = check_row(fields, is_multiline, /*has_delimiter=*/sheet_row == nullptr)
                              .and_then([&] { return sheet_row == nullptr ? Status() : check_cells(*sheet_row); })
                              .and_then([&] { return on_row_({line_number, selected_fields_}); });
    if (!status) errors_.add_error(line_number, status.error());
    if (status && sheet_row == nullptr) record_possible_split(fields, line_number);
    return {};
  }

  /// Follows the last record. If rows may omit columns, a split amount need not make its row longer than the header.
  void report_possible_splits() {
    if (!has_short_row_) return;
    for (const RowError& split : possible_splits_) errors_.add_error(split.line_number, split.error);
  }

  /// Follows the last record, and reports the first cell of `range` that a row reads.
  void check_range(const CellRange& range) {
    if (range.kind != CellKind::merged) check_outer_cells(range);
    for (size_t index = 0; index < field_indexes_.size(); ++index) {
      const size_t column_index = field_indexes_[index];
      if (column_index < range.first_column_index || column_index > range.last_column_index) continue;
      uint64_t row_number = find_next_number(row_numbers_, range.first_row_number);
      // A record without a key of its own may show that of the range's first row.
      if (index == format_.controlled_key_index && range.kind != CellKind::conditional_format)
        row_number = std::min(row_number, find_next_number(skipped_row_numbers_, uint64_t{range.first_row_number} + 1));
      if (range.kind == CellKind::conditional_format && header_line_number_ >= range.first_row_number &&
          header_line_number_ <= range.last_row_number)
        row_number = header_line_number_;
      if (row_number > range.last_row_number) continue;
      return errors_.add_error(row_number, describe_cell(column_index, row_number, "",
                                                         describe_cell_problem(range.kind, /*is_amount=*/false)));
    }
  }

 private:
  static constexpr size_t absent_index = SIZE_MAX;

  std::string_view get_field(const CsvFields& fields, size_t column_index) const {
    const size_t index = field_indexes_[column_index];
    return index < fields.size() ? std::string_view(fields[index]) : std::string_view();
  }

  static uint64_t find_next_number(const std::vector<uint32_t>& numbers, uint64_t number_min) {
    const auto number = std::ranges::lower_bound(numbers, number_min);
    return number == numbers.end() ? UINT64_MAX : *number;
  }

  static CellKind get_cell_kind(const SheetRow& row, size_t column_index) {
    return column_index < row.kinds.size() ? row.kinds[column_index] : CellKind::text;
  }

  Error describe_cell(size_t column_index, uint64_t row_number, std::string_view field,
                      std::string_view problem) const {
    return {"xlsx_invalid", fmt::format("{}{} in cell {} {}", escape_field(header_[column_index]),
                                        field.empty() ? "" : " " + quote_field(field),
                                        format_cell_name(column_index, row_number), problem)};
  }

  void report_outer_cell(size_t column_index, uint64_t row_number, CellKind kind) {
    errors_.add_error(row_number, {"xlsx_invalid", fmt::format("cell {} may state a unit, and {}",
                                                               format_cell_name(column_index, row_number),
                                                               describe_cell_problem(kind, /*is_amount=*/false))});
  }

  /// Such a record may state a unit, so `on_record_` gets every word that it shows, or the file is refused.
  void handle_title_or_footer(const SheetRow& row, CsvRecordKind kind) {
    if (!on_record_) return;
    CsvFields fields = row.fields;
    for (size_t index = 0; index < fields.size(); ++index) {
      if (fields[index].empty()) continue;
      outer_cells_.emplace(index, row.number);
      if (row.kinds[index] == CellKind::uncomputed_total) fields[index].clear();
      if (row.kinds[index] == CellKind::formatted_text || row.kinds[index] == CellKind::uncomputed_formula)
        report_outer_cell(index, row.number, row.kinds[index]);
    }
    for (const auto& [index, label] : row.format_labels)
      fields[index].append(fields[index].empty() ? "" : " ").append(label);
    on_record_({kind, row.number, delimiter_, fields, row.kinds});
  }

  void check_outer_cells(const CellRange& range) {
    for (auto cell = outer_cells_.lower_bound({range.first_column_index, range.first_row_number});
         cell != outer_cells_.end() && cell->first <= range.last_column_index;) {
      const auto [column_index, row_number] = *cell;
      if (row_number >= range.first_row_number && row_number <= range.last_row_number)
        return report_outer_cell(column_index, row_number, range.kind);
      cell = outer_cells_.lower_bound(
          {column_index + (row_number > range.last_row_number ? 1 : 0), range.first_row_number});
    }
  }

  /// Accepts a row only if the sheet shows each field that is read. Marks an amount that is a number.
  Status check_cells(const SheetRow& row) {
    if (row.is_hidden) return make_error("xlsx_invalid", "the row is hidden or filtered; show it, or delete it");
    const auto check_cell = [&](size_t column_index, bool is_amount) -> Status {
      const std::string_view problem = describe_cell_problem(get_cell_kind(row, column_index), is_amount);
      if (problem.empty()) return {};
      return tl::unexpected(describe_cell(column_index, row.number, row.fields[column_index], problem));
    };
    for (size_t index = 0; index < field_indexes_.size(); ++index) {
      const bool is_amount = index == format_.amount_index;
      PROOFLEDGER_RETURN_IF_ERROR(check_cell(field_indexes_[index], is_amount));
      if (is_amount && get_cell_kind(row, field_indexes_[index]) != CellKind::text)
        selected_fields_[index] = marked_amount_.assign(1, numeric_cell_marker).append(selected_fields_[index]);
    }
    for (size_t index = 0; format_.copies_other_columns && index < std::min(header_.size(), row.kinds.size());
         ++index) {
      if (row.kinds[index] >= CellKind::rounded_number && !is_ignored(header_[index]))
        return check_cell(index, /*is_amount=*/false);
    }
    return {};
  }

  bool is_keyless_record(const SheetRow* sheet_row) const {
    if (!format_.controlled_key_index) return false;
    const size_t key_index = *format_.controlled_key_index;
    // Such a cell may show a key that its value lacks.
    if (sheet_row != nullptr && get_cell_kind(*sheet_row, field_indexes_[key_index]) != CellKind::text) return false;
    return selected_fields_[key_index].empty() || (format_.is_footer && format_.is_footer(selected_fields_));
  }

  CsvRecordKind classify_record(const CsvFields& fields, const SheetRow* sheet_row) const {
    if (header_.empty()) {
      return count_required_columns(format_, fields) == format_.required.size() ? CsvRecordKind::header
                                                                                : CsvRecordKind::title;
    }
    // With one column, the header is also a possible value.
    const bool is_repeated_header = fields.size() > 1 && fields == header_;
    return is_repeated_header || is_keyless_record(sheet_row) ? CsvRecordKind::skipped : CsvRecordKind::row;
  }

  bool is_ignored(std::string_view name) const {
    return format_.ignored && std::ranges::any_of(*format_.ignored, match_name(name));
  }

  Status select_column(const std::string& name) {
    if (std::ranges::count_if(header_, match_name(name)) > 1)
      return make_error("csv_invalid", "the header has the column {} twice", quote_field(name));
    const auto column = std::ranges::find_if(header_, match_name(name));
    field_indexes_.push_back(column == header_.end() ? absent_index : column - header_.begin());
    return {};
  }

  Status handle_header(const CsvFields& fields) {
    header_ = fields;
    ignores_unnamed_columns_ = is_ignored("");
    for (const std::string& name : format_.required) PROOFLEDGER_RETURN_IF_ERROR(select_column(name));
    for (const std::string& name : format_.optional) {
      if (is_ignored(name)) {
        field_indexes_.push_back(absent_index);
      } else {
        PROOFLEDGER_RETURN_IF_ERROR(select_column(name));
      }
    }
    selected_fields_.resize(field_indexes_.size());
    return format_.ignores_all_other_columns ? Status() : check_other_columns();
  }

  Status check_other_columns() const {
    CsvFields names;
    for (size_t index = 0; index < header_.size(); ++index) {
      if (!header_[index].empty() && std::ranges::count(field_indexes_, index) == 0 && !is_ignored(header_[index]))
        names.push_back(header_[index]);
    }
    if (names.empty()) return {};
    return make_error("column_unknown", "unknown columns {} may change the meaning of a row; {}", quote_names(names),
                      format_.ignored ? "give --ignore-column NAME for each that does not" : "remove them");
  }

  Status check_row(const CsvFields& fields, bool is_multiline, bool has_delimiter) const {
    if (is_multiline && !format_.controlled_key_index)
      return make_error("csv_invalid", "a field has a line break, so its quotation marks may hide rows");
    for (size_t index = 0; index < fields.size(); ++index) {
      const bool is_surplus = index >= header_.size();
      if (fields[index].empty() || ignores_unnamed_columns_ || (!is_surplus && !header_[index].empty())) continue;
      if (format_.ignores_all_other_columns && !is_surplus) continue;
      return make_error("csv_invalid", "field {} has the value {}, but no column name{}{}", index + 1,
                        quote_field(fields[index]),
                        has_delimiter && delimiter_ == ',' ? "; a value with a comma needs quotation marks" : "",
                        format_.ignored ? "; --ignore-column '' ignores unnamed columns" : "");
    }
    if (!has_delimiter || delimiter_ != ',' || !format_.amount_index || fields.size() <= header_.size()) return {};
    const size_t index = field_indexes_[*format_.amount_index];
    if (!is_split_number(fields[index], fields[index + 1])) return {};
    return make_error(
        "csv_invalid",
        "the row has more fields than the header, so {} may be one amount; a value with a comma needs quotation marks",
        quote_field(fields[index] + ',' + fields[index + 1]));
  }

  void record_possible_split(const CsvFields& fields, uint64_t line_number) {
    if (delimiter_ != ',' || !format_.amount_index || !format_.controlled_key_index) return;
    has_short_row_ |= fields.size() < header_.size();
    const size_t index = field_indexes_[*format_.amount_index];
    if (index + 1 >= fields.size() || !is_split_number(fields[index], fields[index + 1])) return;
    // A column of other amounts may have 250.00, but a reference hardly does.
    const bool has_cents = fields[index + 1].size() == 6 && fields[index + 1][3] == '.' &&
                           std::ranges::count(field_indexes_, index + 1) != 0;
    if (!has_cents && possible_splits_.size() == RowErrors::listed_count_max) return;
    Error error{"csv_invalid",
                fmt::format("{} may be one amount, in a row that omits a column; if so, it needs quotation marks, and "
                            "otherwise write the amount as {}.00",
                            quote_field(fields[index] + ',' + fields[index + 1]), escape_field(fields[index]))};
    if (has_cents) return errors_.add_error(line_number, error);
    possible_splits_.push_back({line_number, std::move(error)});
  }

  const CsvFormat& format_;
  char delimiter_;
  RowErrors& errors_;
  const CsvRowHandler& on_row_;
  const CsvRecordHandler& on_record_;
  /// Empty until it is found.
  CsvFields header_;
  uint64_t header_line_number_ = 0;
  bool ignores_unnamed_columns_ = false;
  /// Of the required and the optional columns.
  std::vector<size_t> field_indexes_;
  std::vector<std::string_view> selected_fields_;
  std::string marked_amount_;
  uint64_t row_count_ = 0;
  bool has_short_row_ = false;
  std::vector<RowError> possible_splits_;
  // Of a workbook's records below the header.
  std::vector<uint32_t> row_numbers_;
  std::vector<uint32_t> skipped_row_numbers_;
  /// The column index and row number of each non-empty cell of a title or footer.
  std::set<std::pair<size_t, uint64_t>> outer_cells_;
};

Status read_workbook_table(const CsvFormat& format, RowErrors& errors, const CsvRowHandler& on_row,
                           const CsvRecordHandler& on_record) {
  Result<Workbook> workbook = Workbook::open_file(errors.get_path());
  PROOFLEDGER_RETURN_IF_ERROR(workbook);
  const Result<WorkbookSheet> sheet = choose_sheet(*workbook, format);
  PROOFLEDGER_RETURN_IF_ERROR(sheet);
  TableReader reader(format, ',', errors, on_row, on_record);
  const auto handle_row = [&](const SheetRow& row) {
    return reader.handle_record(row.fields, row.number, /*is_multiline=*/false, &row).map([] { return true; });
  };
  return workbook->read_rows(*sheet, handle_row).map([&](const std::vector<CellRange>& ranges) {
    for (const CellRange& range : ranges) reader.check_range(range);
  });
}

Status read_text_table(const CsvFormat& format, RowErrors& errors, const CsvRowHandler& on_row,
                       const CsvRecordHandler& on_record) {
  std::optional<TableReader> reader;
  std::optional<CsvRecordParser> parser;
  const auto add_current_position = [&](const Error& error) {
    return add_position(errors.get_path(), parser->get_line_number(), error);
  };
  const auto parse_block = [&](std::string_view block) -> Status {
    if (!parser) {
      const Result<char> delimiter = find_delimiter(block, format);
      if (!delimiter)
        return make_error(delimiter.error().code, "{}: {}", errors.get_path().string(), delimiter.error().message);
      reader.emplace(format, *delimiter, errors, on_row, on_record);
      parser.emplace(*delimiter, [&](const CsvFields& fields) {
        return reader->handle_record(fields, parser->get_line_number(), parser->is_multiline_record());
      });
    }
    return parser->parse_block(block).map_error(add_current_position);
  };
  PROOFLEDGER_RETURN_IF_ERROR(stream_text_file(errors.get_path(), parse_block, format.encoding));
  PROOFLEDGER_RETURN_IF_ERROR(parser->finish().map_error(add_current_position));
  reader->report_possible_splits();
  // The end of the first block may have truncated a name to a required one.
  return reader->has_header() ? Status() : tl::unexpected(describe_missing_header(format, {}));
}

}  // namespace

Status read_csv_file(const CsvFormat& format, RowErrors& errors, const CsvRowHandler& on_row,
                     const CsvRecordHandler& on_record) {
  const std::filesystem::path& path = errors.get_path();
  const FileKind kind = detect_file_kind(path);
  if (kind == FileKind::compound_document) {
    return make_error("xlsx_invalid", "{} is an .xls file or has a password; save it as xlsx or CSV, without one",
                      path.string());
  }
  if (kind != FileKind::zip_archive) return read_text_table(format, errors, on_row, on_record);
  return read_workbook_table(format, errors, on_row, on_record).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{}: {}", path.string(), error.message)};
  });
}

Status read_csv_file(const std::filesystem::path& path, const CsvFormat& format, const CsvRowHandler& on_row,
                     RowErrors* errors) {
  RowErrors listed_errors(path, RowErrors::listed_count_max);
  if (errors == nullptr) errors = &listed_errors;
  return read_csv_file(format, *errors, on_row).and_then([&] { return errors->get_status(); });
}

bool is_delimiter_declaration(std::span<const std::string> fields) {
  return fields.front() == "sep=" && std::ranges::all_of(fields.subspan(1), &std::string::empty);
}

bool is_same_column(std::string_view left, std::string_view right) {
  const auto normalize_name = [](std::string_view name) {
    return icu::UnicodeString::fromUTF8(trim_white_space(name)).foldCase().findAndReplace(u"\n", u" ");
  };
  return (normalize_name(left) == normalize_name(right)) != 0;
}

Result<uint64_t> parse_csv_integer(std::string_view column_name, std::string_view field, uint64_t maximum) {
  uint64_t value = 0;
  const auto [parsed_end, error] = std::from_chars(field.begin(), field.end(), value);
  if (error != std::errc() || parsed_end != field.end() || value > maximum) {
    return make_error("csv_invalid", "{} must be an integer from 0 to {}, got {}", column_name, maximum,
                      quote_field(field));
  }
  return value;
}

std::string quote_field(std::string_view field) {
  return fmt::format("{:?}", std::string(field.substr(0, 40)));
}

std::string escape_field(std::string_view field) {
  const std::string quoted = quote_field(field);
  return quoted.substr(1, quoted.size() - 2);
}

}  // namespace proofledger
