#pragma once

#include "chain/genesis.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

struct SpreadsheetAmount {
  Amount amount = 0;
  /// '.' or ',' if the text has or implies a decimal separator, else 0.
  char decimal_separator = 0;
  /// True for a text such as 1.234 in a currency with three decimals. `amount` is then the reading as a fraction, which
  /// holds only if other amounts confirm `decimal_separator`.
  bool is_ambiguous = false;
};

/// Parses an amount as spreadsheets format it: with a decimal point or comma, with digits grouped by the other of the
/// two, spaces or apostrophes, and with the code or symbol of `currency`. It never rounds, and never reads a lone point
/// or comma as a thousands separator unless `decimal_separator` is the other. `decimal_separator` is 0 if unknown.
/// Errors have the code "amount_invalid".
Result<SpreadsheetAmount> parse_spreadsheet_amount(std::string_view text, const Currency& currency,
                                                   char decimal_separator);

/// Returns the error for an amount whose only separator could be a decimal or a thousands separator.
Error make_ambiguity_error(std::string_view text);

inline std::string_view get_currency_code(const Currency& currency) {
  return {currency.code.data(), currency.code.size()};
}

/// Returns true if `text` is valid with either decimal separator.
bool is_spreadsheet_amount(std::string_view text, const Currency& currency);

}  // namespace proofledger
