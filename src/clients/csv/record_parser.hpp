#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.hpp"

struct csv_parser;  // NOLINT(readability-identifier-naming): libcsv names it.

namespace proofledger {

inline constexpr size_t csv_record_size_max = size_t{1} << 20;

/// Splits text into records with libcsv, and counts lines, which end in LF, CRLF or CR.
class CsvRecordParser {
 public:
  /// Receives each record that has a non-empty field. Fields are trimmed, and their line breaks are LF.
  using RecordHandler = std::function<Status(const std::vector<std::string>& fields)>;

  CsvRecordParser(char delimiter, RecordHandler on_record);
  CsvRecordParser(const CsvRecordParser&) = delete;
  CsvRecordParser& operator=(const CsvRecordParser&) = delete;
  ~CsvRecordParser();

  /// Both return the first error, also one from the handler. No call may follow an error.
  Status parse_block(std::string_view block);
  Status finish();

  /// Returns the line on which the current record starts, or the one that caused the error. The first is 1.
  size_t get_line_number() const { return line_number_; }
  bool is_multiline_record() const { return quoted_line_break_count_ != 0; }

 private:
  static void handle_field(void* data, size_t size, void* self);
  static void handle_record_end(int terminator, void* self);

  std::unique_ptr<csv_parser> parser_;
  RecordHandler on_record_;
  std::vector<std::string> fields_;
  size_t line_number_ = 1;
  size_t quoted_line_break_count_ = 0;
  /// Bytes in the blocks that ended no record, since the last one that did.
  size_t unterminated_size_ = 0;
  bool follows_carriage_return_ = false;
  Status status_;
};

/// Removes ASCII white space, no-break spaces and zero-width spaces from both ends.
std::string_view trim_white_space(std::string_view text);

/// Trims `field`, and turns its line breaks into LF. Returns their count before the trimming.
size_t normalize_field(std::string& field);

}  // namespace proofledger
