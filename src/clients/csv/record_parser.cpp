#include "csv/record_parser.hpp"

#include <csv.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>
#include <regex>

namespace proofledger {
namespace {

bool is_date_or_time(const std::string& field) {
  static const std::regex pattern(
      R"((\d{4}[-/]\d\d|\d{1,4}[-./](\d\d?|[A-Za-z]{3})[-./]\d{1,4})?([ T]?\d\d?:[\d:]+Z?)?)");
  return field.size() <= 24 && std::regex_match(field, pattern);
}

/// A row that a stray quotation mark has quoted has at least the fields before `field_index`.
bool may_contain_row(const std::string& field, size_t field_index, char delimiter) {
  std::vector<std::string> lines;
  boost::split(lines, field, [](char byte) { return byte == '\n'; });
  return std::any_of(lines.begin() + 1, lines.end(), [&](const std::string& line) {
    return static_cast<size_t>(std::ranges::count(line, delimiter)) >= field_index;
  });
}

/// `field` has a line break, and is one of `field_count` in its record.
bool hides_row(const std::string& field, size_t field_index, size_t field_count, char delimiter) {
  const size_t delimiter_count = std::ranges::count(field, delimiter);
  if (delimiter_count == 0) return false;
  std::vector<std::string> parts;
  boost::split(parts, field, [&](char byte) { return byte == delimiter || byte == '\n'; });
  const bool starts_with_ditto = trim_white_space(parts.front()).empty();
  // A note may start and end with a line break. A ditto mark has a delimiter on its line.
  const bool has_outer_delimiter =
      field.find(delimiter) < field.find('\n') || field.rfind(delimiter) > field.rfind('\n');
  const bool ends_with_ditto = has_outer_delimiter && trim_white_space(parts.back()).empty();
  // The hidden row may have fewer fields than this one.
  if (starts_with_ditto && (ends_with_ditto || resembles_data_row(parts))) return true;
  return delimiter_count + 1 >= field_count && may_contain_row(field, field_index, delimiter) &&
         (starts_with_ditto || resembles_data_row(parts));
}

}  // namespace

bool resembles_data_row(const std::vector<std::string>& fields) {
  const auto is_number = [](const std::string& field) {
    const auto digit_count = std::ranges::count_if(field, [](char byte) { return byte >= '0' && byte <= '9'; });
    return 2 * static_cast<size_t>(digit_count) > trim_white_space(field).size() && !is_date_or_time(field);
  };
  return std::ranges::count_if(fields, is_number) >= 2;
}

std::string_view trim_white_space(std::string_view text) {
  constexpr std::array<std::string_view, 6> spaces{" ", "\t", "\r", "\n", "\u00A0", "\u202F"};
  const auto is_graphic = [](uint8_t byte) { return byte > ' ' && byte < 0x80; };
  if (text.empty() || (is_graphic(text.front()) && is_graphic(text.back()))) return text;
  for (size_t previous_size = 0; text.size() != previous_size;) {
    previous_size = text.size();
    for (const std::string_view space : spaces) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

CsvRecordParser::CsvRecordParser(char delimiter, RecordHandler on_record)
    : parser_(std::make_unique<csv_parser>()), on_record_(std::move(on_record)) {
  csv_init(parser_.get(), CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(parser_.get(), delimiter);
  // libcsv grows its buffer by this constant, and not geometrically.
  csv_set_blk_size(parser_.get(), size_t{64} << 10);
  // By default a tab counts as a space, also where it is the delimiter.
  if (delimiter == '\t') csv_set_space_func(parser_.get(), [](unsigned char byte) -> int { return byte == ' '; });
}

CsvRecordParser::~CsvRecordParser() {
  csv_free(parser_.get());
}

Status CsvRecordParser::parse_block(std::string_view block) {
  unterminated_size_ += block.size();
  const size_t parsed_size =
      csv_parse(parser_.get(), block.data(), block.size(), handle_field, handle_record_end, this);
  PROOFLEDGER_RETURN_IF_ERROR(status_);
  if (parsed_size != block.size()) return make_error("csv_invalid", "misplaced quotation mark");
  if (unterminated_size_ > csv_record_size_max) {
    return make_error("csv_invalid", "the row exceeds {} bytes, or has a quoted field that is not terminated",
                      csv_record_size_max);
  }
  return {};
}

Status CsvRecordParser::finish() {
  if (csv_fini(parser_.get(), handle_field, handle_record_end, this) != 0) {
    return make_error("csv_invalid", "quoted field is not terminated at the end of the file");
  }
  return status_;
}

void CsvRecordParser::handle_field(void* data, size_t size, void* self) {
  auto& parser = *static_cast<CsvRecordParser*>(self);
  std::string& field = parser.fields_.emplace_back();
  if (size == 0) return;
  field.assign(static_cast<const char*>(data), size);
  if (field.find('\r') != std::string::npos) {
    boost::replace_all(field, "\r\n", "\n");
    std::ranges::replace(field, '\r', '\n');
  }
  if (const size_t line_break_count = std::ranges::count(field, '\n'); line_break_count != 0) {
    parser.quoted_line_break_count_ += line_break_count;
    parser.multiline_fields_.emplace_back(parser.fields_.size() - 1, field);
  }
  if (const std::string_view trimmed = trim_white_space(field); trimmed.size() != field.size()) field = trimmed;
}

// Two stray quotation marks in one column, such as ditto marks, are valid CSV: they quote the rows between them.
Status CsvRecordParser::check_multiline_fields() const {
  const auto delimiter = static_cast<char>(csv_get_delim(parser_.get()));
  for (const auto& [field_index, field] : multiline_fields_) {
    if (hides_row(field, field_index, fields_.size(), delimiter)) {
      return make_error("csv_invalid",
                        "a quoted field includes what looks like the next row; replace ditto marks by their values, "
                        "and remove stray quotation marks");
    }
  }
  return {};
}

void CsvRecordParser::handle_record_end(int terminator, void* self) {
  auto& parser = *static_cast<CsvRecordParser*>(self);
  if (parser.status_) parser.status_ = parser.check_multiline_fields();
  if (parser.status_ && !std::ranges::all_of(parser.fields_, &std::string::empty)) {
    parser.status_ = parser.on_record_(parser.fields_);
  }
  const bool completes_crlf = terminator == '\n' && parser.follows_carriage_return_ && parser.fields_.empty();
  if (parser.status_ && !completes_crlf) parser.line_number_ += 1 + parser.quoted_line_break_count_;
  parser.follows_carriage_return_ = terminator == '\r';
  parser.quoted_line_break_count_ = 0;
  parser.unterminated_size_ = 0;
  parser.fields_.clear();
  parser.multiline_fields_.clear();
}

}  // namespace proofledger
