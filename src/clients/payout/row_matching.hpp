#pragma once

// Assigns the transfers that a payout has paid to the rows of its file.

#include "payout/payout_log.hpp"
#include "payout/row_store.hpp"

namespace proofledger {

struct RowMatch {
  uint32_t unpaid_row_count = 0;
  Amount unpaid_amount = 0;
  /// The paid transfers that equal no row.
  std::vector<PaidTransfer> surplus_transfers;
};

/// The counts of a batch's rows that are not paid.
struct BatchResults {
  uint32_t unpaid_row_count = 0;
  uint32_t conflict_count = 0;
  uint32_t cancelled_row_count = 0;
  /// The sum of the rows with an unused nonce.
  Amount open_amount = 0;
  /// What other transactions have paid with the batch's nonces.
  std::vector<PaidTransfer> foreign_transfers;
};

/// Returns the applied transfers among `payments`, whose nonces must all be used.
Result<std::vector<PaidTransfer>> fetch_paid_transfers(Wallet& wallet, const PaymentSet& payments);

/// Assigns consecutive nonces from `first_nonce` to the unpaid rows, and stores the result that the receipt of each
/// shows. A row with one of `open_nonces` becomes `unknown`.
Result<BatchResults> fetch_batch_results(Wallet& wallet, RowStore& rows, Nonce first_nonce,
                                         const NonceSet& open_nonces);

/// Marks one row as paid for each equal transfer, the first of equal rows first, and all other rows as unpaid. The
/// result depends only on the rows and the set of transfers, so every run computes the same.
RowMatch match_rows(RowStore& rows, std::vector<PaidTransfer> transfers);

}  // namespace proofledger
