#include "csv/csv_reader.hpp"

#include <unicode/unistr.h>

#include <algorithm>
#include <charconv>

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
  return [name](const std::string& field) { return is_same_column(field, name); };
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
  std::string header_delimiters;
  HeaderSearch search{format};
  for (const char delimiter : delimiters) {
    bool has_header = false;
    CsvRecordParser parser(delimiter, [&](const CsvFields& fields) {
      has_header = has_header || search.add_record(fields);
      return Status();
    });
    std::ignore = parser.parse_block(first_block).and_then([&] { return parser.finish(); });
    if (has_header) header_delimiters += delimiter;
  }
  if (header_delimiters.empty()) return tl::unexpected(describe_missing_header(format, search.closest_record));
  // A header with one column has no delimiter, and the comma is the first.
  if (header_delimiters.size() == 1 || search.closest_record.size() == 1) return header_delimiters.front();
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
      return "is a formula without a stored result; open the workbook, and save it";
  }
  return {};
}

/// Returns true for the line "sep=" and the delimiter, which tells Excel how to split the file.
bool is_delimiter_declaration(const CsvFields& fields) {
  return fields.front() == "sep=" && std::all_of(fields.begin() + 1, fields.end(), std::mem_fn(&std::string::empty));
}

/// Classifies the records, and selects the fields of each row.
class TableReader {
 public:
  TableReader(const CsvFormat& format, char delimiter, RowErrors& errors, const CsvRowHandler& on_row,
              const CsvRecordHandler& on_record)
      : format_(format), delimiter_(delimiter), errors_(errors), on_row_(on_row), on_record_(on_record) {}

  bool has_header() const { return !header_.empty(); }

  /// `cell_kinds` is empty for CSV.
  Status handle_record(const CsvFields& fields, uint64_t line_number, bool is_multiline,
                       std::span<const CellKind> cell_kinds = {}) {
    const CsvRecordKind kind = classify_record(fields);
    if (on_record_) on_record_({kind, line_number, delimiter_, fields});
    if (kind == CsvRecordKind::title && !format_.controlled_key_index && !is_delimiter_declaration(fields)) {
      errors_.add_error(
          line_number,
          {"csv_invalid",
           "the row is above the header, where it could be a misplaced row or state a unit; delete or move it"});
    }
    if (kind == CsvRecordKind::header) return handle_header(fields);
    if (kind != CsvRecordKind::row) return {};
    if (row_count_++ == format_.row_count_max)
      return make_error(format_.row_limit_error_code, "the file has over {} rows", format_.row_count_max);
    for (size_t index = 0; index < field_indexes_.size(); ++index) selected_fields_[index] = get_field(fields, index);
    const Status status = check_row(fields, is_multiline, /*has_delimiter=*/cell_kinds.empty())
                              .and_then([&] { return apply_cell_kinds(cell_kinds, line_number); })
                              .and_then([&] { return on_row_({line_number, selected_fields_}); });
    if (!status) errors_.add_error(line_number, status.error());
    return {};
  }

 private:
  static constexpr size_t absent_index = SIZE_MAX;

  std::string_view get_field(const CsvFields& fields, size_t column_index) const {
    const size_t index = field_indexes_[column_index];
    return index < fields.size() ? std::string_view(fields[index]) : std::string_view();
  }

  Status apply_cell_kinds(std::span<const CellKind> cell_kinds, uint64_t row_number) {
    for (size_t index = 0; index < field_indexes_.size(); ++index) {
      const size_t column_index = field_indexes_[index];
      if (column_index >= cell_kinds.size() || cell_kinds[column_index] == CellKind::text) continue;
      const bool is_amount = index == format_.amount_index;
      if (const std::string_view problem = describe_cell_problem(cell_kinds[column_index], is_amount);
          !problem.empty()) {
        return make_error("xlsx_invalid", "{} {} in cell {} {}", escape_field(header_[column_index]),
                          quote_field(selected_fields_[index]), format_cell_name(column_index, row_number), problem);
      }
      if (is_amount)
        selected_fields_[index] = marked_amount_.assign(1, numeric_cell_marker).append(selected_fields_[index]);
    }
    return {};
  }

  CsvRecordKind classify_record(const CsvFields& fields) const {
    if (header_.empty()) {
      return count_required_columns(format_, fields) == format_.required.size() ? CsvRecordKind::header
                                                                                : CsvRecordKind::title;
    }
    const bool lacks_key = format_.controlled_key_index && get_field(fields, *format_.controlled_key_index).empty();
    // With one column, the header is also a possible value.
    const bool is_repeated_header = fields.size() > 1 && fields == header_;
    return lacks_key || is_repeated_header ? CsvRecordKind::skipped : CsvRecordKind::row;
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
    return {};
  }

  const CsvFormat& format_;
  char delimiter_;
  RowErrors& errors_;
  const CsvRowHandler& on_row_;
  const CsvRecordHandler& on_record_;
  /// Empty until it is found.
  CsvFields header_;
  bool ignores_unnamed_columns_ = false;
  /// Of the required and the optional columns.
  std::vector<size_t> field_indexes_;
  std::vector<std::string_view> selected_fields_;
  std::string marked_amount_;
  uint64_t row_count_ = 0;
};

Status read_workbook_table(const CsvFormat& format, RowErrors& errors, const CsvRowHandler& on_row,
                           const CsvRecordHandler& on_record) {
  Result<Workbook> workbook = Workbook::open_file(errors.get_path());
  PROOFLEDGER_RETURN_IF_ERROR(workbook);
  const Result<WorkbookSheet> sheet = choose_sheet(*workbook, format);
  PROOFLEDGER_RETURN_IF_ERROR(sheet);
  TableReader reader(format, ',', errors, on_row, on_record);
  return workbook->read_rows(*sheet, [&](const SheetRow& row) {
    return reader.handle_record(row.fields, row.number, /*is_multiline=*/false, row.kinds).map([] { return true; });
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
