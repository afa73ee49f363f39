#pragma once

#include <map>

#include "ledger/account.hpp"
#include "payout/payout_file.hpp"

namespace proofledger {

struct PayoutTotals {
  uint32_t paid_row_count = 0;
  Amount paid_amount = 0;
  /// The paid rows that were final before the run.
  uint32_t previously_paid_row_count = 0;
  /// By get_result_name().
  std::map<std::string_view, uint32_t> row_counts;
  bool has_non_ascii_reference = false;
};

/// Returns the name of the outcome of a final row, and otherwise that of its status.
std::string_view get_result_name(const PayoutRowResult& result);

/// `initial_height` is the final height before the run.
PayoutTotals compute_totals(const RowStore& rows, Height initial_height);

/// Writes one CSV row for each row of `file`, or fails with "file_unwritable".
Status write_payout_results(const std::filesystem::path& path, const PayoutFile& file, const PayoutTotals& totals,
                            const Currency& currency);

}  // namespace proofledger
