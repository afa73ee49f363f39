#pragma once

// Assigns the transfers that a payout has paid to the rows of its file.

#include "payout/paid_transfer.hpp"
#include "payout/row_store.hpp"

namespace proofledger {

struct RowMatch {
  uint32_t unpaid_row_count = 0;
  Amount unpaid_amount = 0;
  /// The paid transfers that equal no row.
  std::vector<PaidTransfer> surplus_transfers;
};

/// Returns the applied transfers at `nonces`, which must all be used.
Result<std::vector<PaidTransfer>> fetch_paid_transfers(Wallet& wallet, const NonceSet& nonces);

/// Marks one row as paid for each equal transfer, the first of equal rows first, and all other rows as unpaid. The
/// result depends only on the rows and the set of transfers, so every run computes the same.
RowMatch match_rows(RowStore& rows, std::vector<PaidTransfer> transfers);

}  // namespace proofledger
