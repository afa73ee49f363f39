#pragma once

// The idempotency key of a payout row.

#include "csv/csv_reader.hpp"

namespace proofledger {

/// Fails with "id_invalid" unless `key` is printable ASCII that a spreadsheet does not rewrite.
Status check_row_key(std::string_view key);

/// Has the code "id_duplicate".
Error make_duplicate_error(const std::string& key, uint64_t first_line_number);

/// Builds keys from columns, as "salary-{Period}/{Employee}" does. Different fields never give one key.
class KeyTemplate {
 public:
  /// Fails with "usage_invalid".
  static Result<KeyTemplate> parse_text(std::string_view text);
  static KeyTemplate make_for_column(std::string name) { return {{std::move(name)}, {"", ""}}; }
  /// Parses `text`, or without one takes the column `id_column`.
  static Result<KeyTemplate> choose_template(std::string_view text, std::string id_column) {
    return text.empty() ? make_for_column(std::move(id_column)) : parse_text(text);
  }

  const CsvFields& get_columns() const { return columns_; }
  /// `fields` has one field for each of get_columns(). Fails with "id_invalid". `is_from_message` accepts long
  /// numbers and dates, since no spreadsheet rewrites a pain.001.
  Result<std::string> build_key(std::span<const std::string_view> fields, bool is_from_message = false) const;
  /// Returns the parts of `key`, a result of build_key(), that came from the columns.
  std::vector<std::string_view> split_key(std::string_view key) const;

 private:
  KeyTemplate(CsvFields columns, CsvFields literals) : columns_(std::move(columns)), literals_(std::move(literals)) {}

  CsvFields columns_;
  /// The text before each column, and after the last.
  CsvFields literals_;
};

}  // namespace proofledger
