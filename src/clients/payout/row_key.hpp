#pragma once

// The idempotency key of a payout row.

#include "csv/csv_reader.hpp"

namespace proofledger {

/// Fails with "id_invalid" unless `key` is printable ASCII that a spreadsheet does not rewrite.
Status check_row_key(std::string_view key);

/// Builds keys from columns, as "salary-{Period}/{Employee}" does. Different fields never give one key.
class KeyTemplate {
 public:
  /// Fails with "usage_invalid".
  static Result<KeyTemplate> parse_text(std::string_view text);
  static KeyTemplate make_for_column(std::string name) { return {{std::move(name)}, {"", ""}}; }

  const CsvFields& get_columns() const { return columns_; }
  /// `fields` has one field for each of get_columns(). Fails with "id_invalid".
  Result<std::string> build_key(std::span<const std::string_view> fields) const;

 private:
  KeyTemplate(CsvFields columns, CsvFields literals) : columns_(std::move(columns)), literals_(std::move(literals)) {}

  CsvFields columns_;
  /// The text before each column, and after the last.
  CsvFields literals_;
};

}  // namespace proofledger
