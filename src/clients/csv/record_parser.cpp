#include "csv/record_parser.hpp"

#include <csv.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>

namespace proofledger {

std::string_view trim_white_space(std::string_view text) {
  constexpr std::array<std::string_view, 8> spaces{" ", "\t", "\r", "\n", "\u00A0", "\u202F", "\u200B", "\uFEFF"};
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

size_t normalize_field(std::string& field) {
  if (field.find('\r') != std::string::npos) {
    boost::replace_all(field, "\r\n", "\n");
    std::ranges::replace(field, '\r', '\n');
  }
  const size_t line_break_count = std::ranges::count(field, '\n');
  if (const std::string_view trimmed = trim_white_space(field); trimmed.size() != field.size()) field = trimmed;
  return line_break_count;
}

CsvRecordParser::CsvRecordParser(char delimiter, RecordHandler on_record)
    : parser_(std::make_unique<csv_parser>()), on_record_(std::move(on_record)) {
  csv_init(parser_.get(), CSV_REPALL_NL);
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
  if (parsed_size != block.size()) return make_error("csv_invalid", "{}", csv_strerror(csv_error(parser_.get())));
  if (unterminated_size_ > csv_record_size_max) {
    return make_error("csv_invalid", "the row exceeds {} bytes, or has a quoted field that is not terminated",
                      csv_record_size_max);
  }
  return {};
}

Status CsvRecordParser::finish() {
  // Until now, a quotation mark inside an unquoted field was text. libcsv needs both options to check the last field.
  csv_set_opts(parser_.get(), CSV_STRICT | CSV_STRICT_FINI);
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
  parser.quoted_line_break_count_ += normalize_field(field);
}

void CsvRecordParser::handle_record_end(int terminator, void* self) {
  auto& parser = *static_cast<CsvRecordParser*>(self);
  if (parser.status_ && !std::ranges::all_of(parser.fields_, &std::string::empty)) {
    parser.status_ = parser.on_record_(parser.fields_);
  }
  const bool completes_crlf = terminator == '\n' && parser.follows_carriage_return_ && parser.fields_.empty();
  if (parser.status_ && !completes_crlf) parser.line_number_ += 1 + parser.quoted_line_break_count_;
  parser.follows_carriage_return_ = terminator == '\r';
  parser.quoted_line_break_count_ = 0;
  parser.unterminated_size_ = 0;
  parser.fields_.clear();
}

}  // namespace proofledger
