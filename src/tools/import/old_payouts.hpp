#pragma once

// Decodes the payout log of versions 0.1.0 to 0.2.1. journal/decisions/clients/import-matching.md has its format.

#include "import/wallet_history.hpp"

namespace proofledger {

/// A first run, with the runs that continued, retried or amended it.
struct OldPayout {
  /// The log entry of the first run.
  const HistoryEntry* first_entry = nullptr;
  /// The rows that the first run set out to send.
  uint32_t row_count = 0;
  /// The rows that the last run set out to send, and did not pay.
  uint32_t open_row_count = 0;
  /// False if a version before 0.2.1 made any run.
  bool records_skips = true;
  /// The applied transfers with the nonces of its rows, by ascending nonce.
  std::vector<const HistoryEntry*> payments;
  /// The other transactions that --skip-paid counted for it. Versions before 0.2.1 did not record them.
  std::vector<const HistoryEntry*> skipped_payments;
};

/// Oldest first. A payout's number is its index plus 1. The result points into `history`.
std::vector<OldPayout> list_old_payouts(const WalletHistory& history);

std::optional<uint32_t> find_payout_number(std::span<const OldPayout> payouts, const HistoryEntry& payment);

}  // namespace proofledger
