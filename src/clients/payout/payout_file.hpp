#pragma once

#include "payout/payout_table.hpp"
#include "payout/row_store.hpp"

namespace proofledger {

inline constexpr uint32_t payout_row_count_max = (1U << 24) - 1;

struct PayoutFileOptions {
  /// The sender's currency.
  Currency currency;
  /// Recipients must have an id below it.
  uint32_t account_count = 0;
  /// '.' or ',', or 0 to infer it.
  char decimal_separator = 0;
  ColumnMapping columns;
};

struct PayoutFile {
  std::filesystem::path path;
  RowStore rows;
  uint32_t row_count = 0;
  Amount total_amount = 0;
  /// Covers the recipient, amount and reference of every row, and neither their order nor the file's format.
  Hash content_hash;
  /// Covers their order too.
  Hash sequence_hash;
  ExtraColumns extra_columns;
};

/// Parses an address or a wallet id as spreadsheets write it. Errors name `column_name`.
Result<AccountId> parse_account_field(std::string_view column_name, const std::string& text);

/// Reads and validates all rows of a file with the columns recipient and amount, and optionally reference and currency.
Result<PayoutFile> read_payout_file(const std::filesystem::path& path, const PayoutFileOptions& options);

}  // namespace proofledger
