#include "csv/csv_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <optional>

#include "csv/record_parser.hpp"
#include "csv/text_stream.hpp"

namespace proofledger {
namespace {

constexpr std::string_view delimiters = ",;\t|";

auto match_name(std::string_view name) {
  return [name](const std::string& field) { return boost::iequals(field, name, std::locale::classic()); };
}

Result<char> find_delimiter(std::string_view first_block, const CsvTableHandler& handler) {
  for (const char delimiter : delimiters) {
    bool has_header = false;
    CsvRecordParser parser(delimiter, [&](const CsvFields& fields) {
      has_header = has_header || handler.is_header(fields);
      return Status{};
    });
    std::ignore = parser.parse_block(first_block).and_then([&] { return parser.finish(); });
    if (has_header) return delimiter;
  }
  return make_error("csv_invalid", "expected the header {}, got {}", handler.describe_header(),
                    quote_field(first_block.substr(0, first_block.find_first_of("\r\n"))));
}

/// Passes on the fields of the columns that have the given names.
class ColumnSelector : public CsvTableHandler {
 public:
  ColumnSelector(const CsvColumns& columns, const CsvRowHandler& on_row) : columns_(columns), on_row_(on_row) {}

  std::string describe_header() const override { return fmt::format("\"{}\"", fmt::join(columns_.required, ",")); }

  bool is_header(const CsvFields& fields) const override {
    return std::ranges::all_of(columns_.required,
                               [&](const std::string& name) { return std::ranges::any_of(fields, match_name(name)); });
  }

  Status handle_header(const CsvFields& fields, char /*delimiter*/) override {
    for (const CsvFields* names : {&columns_.required, &columns_.optional}) {
      for (const std::string& name : *names) {
        if (std::ranges::count_if(fields, match_name(name)) > 1) {
          return make_error("csv_invalid", "the header has the column \"{}\" twice", name);
        }
        field_indexes_.push_back(std::ranges::find_if(fields, match_name(name)) - fields.begin());
      }
    }
    selected_fields_.resize(field_indexes_.size());
    return {};
  }

  Status handle_row(CsvFields& fields, size_t line_number) override {
    for (size_t index = 0; index < field_indexes_.size(); ++index) {
      selected_fields_[index] = field_indexes_[index] < fields.size() ? std::move(fields[field_indexes_[index]]) : "";
    }
    return on_row_({line_number, selected_fields_});
  }

 private:
  const CsvColumns& columns_;
  const CsvRowHandler& on_row_;
  /// The size of the header for an absent column.
  std::vector<size_t> field_indexes_;
  CsvFields selected_fields_;
};

/// Classifies records as titles, the header and rows.
class TableReader {
 public:
  TableReader(CsvTableHandler& handler, char delimiter) : handler_(handler), delimiter_(delimiter) {}

  Status handle_record(CsvFields& fields, size_t line_number) {
    if (header_size_ != 0) {
      PROOFLEDGER_RETURN_IF_ERROR(check_field_count(fields));
      fields.resize(named_field_count_);
      return handler_.handle_row(fields, line_number);
    }
    if (handler_.is_header(fields)) {
      header_size_ = fields.size();
      while (fields.back().empty()) fields.pop_back();
      named_field_count_ = fields.size();
      return handler_.handle_header(fields, delimiter_);
    }
    // Skipping a data row would lose it silently.
    if (!resembles_data_row(fields)) return handler_.handle_title(fields);
    return make_error("csv_invalid", "the row is above the header, but has several numbers like a data row");
  }

 private:
  /// An unquoted 12,50 shows only as one more field, so a file with commas needs exactly the header's field count.
  Status check_field_count(const CsvFields& fields) const {
    const bool has_surplus = std::ranges::any_of(std::span(fields).subspan(std::min(named_field_count_, fields.size())),
                                                 [](const std::string& field) { return !field.empty(); });
    if (!has_surplus && (delimiter_ != ',' || fields.size() == header_size_)) return {};
    const bool has_split_value = delimiter_ == ',' && fields.size() > named_field_count_;
    return make_error("csv_invalid", "expected {} fields, got {}{}", has_surplus ? named_field_count_ : header_size_,
                      fields.size(), has_split_value ? "; a value with a comma needs quotation marks" : "");
  }

  CsvTableHandler& handler_;
  char delimiter_;
  /// 0 until the header is found.
  size_t header_size_ = 0;
  size_t named_field_count_ = 0;
};

}  // namespace

Status read_csv_table(const std::filesystem::path& path, CsvTableHandler& handler) {
  std::optional<TableReader> reader;
  std::optional<CsvRecordParser> parser;
  const auto add_position = [&](const Error& error) {
    return Error{error.code,
                 fmt::format("{} line {}: {}", path.string(), parser ? parser->get_line_number() : 1, error.message)};
  };
  const auto parse_block = [&](std::string_view block) -> Status {
    if (!parser) {
      const Result<char> delimiter = find_delimiter(block, handler);
      PROOFLEDGER_RETURN_IF_ERROR(delimiter);
      reader.emplace(handler, *delimiter);
      parser.emplace(*delimiter,
                     [&](CsvFields& fields) { return reader->handle_record(fields, parser->get_line_number()); });
    }
    return parser->parse_block(block);
  };
  PROOFLEDGER_RETURN_IF_ERROR(
      stream_text_file(path, [&](std::string_view block) { return parse_block(block).map_error(add_position); }));
  return parser->finish().map_error(add_position);
}

Status read_csv_file(const std::filesystem::path& path, const CsvColumns& columns, const CsvRowHandler& on_row) {
  ColumnSelector selector(columns, on_row);
  return read_csv_table(path, selector);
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
