#pragma once

#include "payout/row_store.hpp"
#include "wallet/wallet.hpp"

namespace proofledger {

/// Receives the number of rows, paid earlier or not, that need no further work.
using RowProgressHandler = std::function<void(uint64_t finished_row_count)>;

/// Returns whether a final log entry assigns the nonces to the rows.
using EntryWaiter = std::function<Result<bool>()>;

/// Sends the `unknown` rows, and the `unpaid` ones with consecutive nonces from `first_nonce`, and stores each result.
/// Sending a row again only fetches its receipt. After the first row without a receipt it sends no more, waits for
/// the rows in flight, and returns the cause.
///
/// The first rows are signed while `wait_for_entry` runs. Unless that returns true, nothing is sent or stored, and its
/// result is returned.
Result<bool> send_rows(Wallet& wallet, RowStore& rows, Nonce first_nonce, const EntryWaiter& wait_for_entry,
                       const RowProgressHandler& on_progress);

}  // namespace proofledger
