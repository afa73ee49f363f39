#pragma once

// The CSV file of one atomic transfer.

#include <functional>
#include <map>

#include "csv/row_errors.hpp"
#include "ledger/operation.hpp"

namespace proofledger {

struct LegRow {
  size_t line_number = 0;
  AccountId sender = 0;
  AccountId recipient = 0;
  std::string amount;
  /// In upper case; empty if the file does not give it.
  std::string currency;
};

struct LegsFile {
  std::vector<LegRow> rows;
};

/// Reads 1 to leg_count_max rows with the columns sender, recipient and amount, and optionally currency, from
/// errors.get_path(). The malformed rows are only added to `errors`, so that convert_legs() reports all at once.
Result<LegsFile> read_legs_file(RowErrors& errors);

/// Converts each amount to minor units of the currency that `find_currency` returns for its row.
/// `decimal_separator` is 0 if unknown.
Result<std::vector<Leg>> convert_legs(RowErrors& errors, const LegsFile& file, char decimal_separator,
                                      const std::function<Result<Currency>(const LegRow&)>& find_currency);

}  // namespace proofledger
