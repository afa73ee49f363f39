#pragma once

// Reads the text of a payout file's rows, and refuses a file whose other columns contradict that reading.

#include <filesystem>
#include <functional>

#include "chain/genesis.hpp"
#include "payout/payout_columns.hpp"

namespace proofledger {

/// What the reference and the extra fields of a row show about whether it is a totals row.
struct RowText {
  /// Covers the fields without their digits.
  size_t digest = 0;
  /// A field with a word such as "Subtotal", if any.
  std::string label;
  /// Covers all such fields, untruncated and without their digits, and their column indexes.
  size_t label_digest = 0;
  /// A field is empty, unlike in the previous row.
  bool has_cleared_field = false;
};

struct RawRow {
  uint64_t line_number = 0;
  std::string recipient;
  std::string amount;
  std::string reference;
  RowText text;
};

struct ExtraColumns {
  std::vector<std::string> names;
  /// Covers their non-empty fields in any order, and is 0 if there is none.
  uint64_t digest = 0;
  /// By row index: covers the same fields of that row, each with its column's name. Empty without extra columns.
  std::vector<uint32_t> row_digests;
};

/// The payout log depends on the result.
uint64_t compute_short_hash(std::span<const uint8_t> bytes);

/// Collects the invalid rows of a file, so that one run reports many.
class RowErrors {
 public:
  explicit RowErrors(std::filesystem::path path) : path_(std::move(path)) {}

  void add_error(uint64_t line_number, const Error& error);
  /// Fails with the first error's code, and lists the first 20 errors with their line numbers. `adjective` describes
  /// the rows in the last line, which has their count.
  Status get_status(std::string_view adjective = "invalid") const;

 private:
  std::filesystem::path path_;
  Error combined_error_;
  uint64_t error_count_ = 0;
};

/// Streams the rows to `on_row`. Adds to `errors` the rows that are not in `currency`, those whose amount an
/// unquoted comma may have split, and those with a second recipient or amount.
Result<ExtraColumns> read_payout_table(const std::filesystem::path& path, const ColumnMapping& mapping,
                                       const Currency& currency, uint32_t account_count, RowErrors& errors,
                                       const std::function<Status(RawRow)>& on_row);

}  // namespace proofledger
