#pragma once

// Decides what each column of a payout file means.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace proofledger {

/// Header names that replace the built-in ones. Case, spaces and punctuation do not matter.
struct ColumnMapping {
  std::optional<std::string> recipient;
  std::optional<std::string> amount;
  /// An empty name selects no column.
  std::optional<std::string> reference;
  std::optional<std::string> currency;
  /// These columns have no effect at all.
  std::vector<std::string> ignored;
};

/// Indexes into the header.
struct PayoutColumns {
  size_t recipient = 0;
  size_t amount = 0;
  std::optional<size_t> reference;
  /// Each must have the sender's currency.
  std::vector<size_t> currencies;
  /// The columns without a meaning, apart from ColumnMapping::ignored.
  std::vector<size_t> extras;
};

/// Parses assignments such as "amount=Net Pay". Fails with "column_invalid".
Result<ColumnMapping> parse_column_mapping(std::span<const std::string> assignments);

/// Returns true if `fields` name a recipient and an amount.
bool is_payout_header(std::span<const std::string> fields, const ColumnMapping& mapping);

/// `header` satisfies is_payout_header(). Fails if it is ambiguous, or if the amount's name has another unit than
/// `currency_code`.
Result<PayoutColumns> select_payout_columns(std::span<const std::string> header, const ColumnMapping& mapping,
                                            std::string_view currency_code);

/// Returns true for the upper-case ISO 4217 code of a national currency, except for those that are common words.
bool is_currency_code(std::string_view text);

/// Fails with "currency_mismatch" if a word of `title` is a currency code other than `currency_code`.
Status check_title_currency(std::string_view title, std::string_view currency_code);

}  // namespace proofledger
