#pragma once

// Determines which payout of the log a command refers to.

#include "payout/payment_history.hpp"
#include "payout/payout.hpp"
#include "payout/payout_log.hpp"

namespace proofledger {

struct PayoutSelection {
  /// For the entries that the command appends.
  PayoutKey key;
  /// Empty for a new payout.
  Payout payout;
  /// The first batch of the payout that --after or --after-nonce names.
  std::optional<PayoutBatch> predecessor;
};

/// Returns the key of a file without a name. `extra_digest` distinguishes files that differ only in a column such as
/// "period", and is 0 without extra columns.
PayoutKey compute_content_key(const Hash& content_hash, uint64_t extra_digest);

/// Returns false if a name or an extra column may distinguish the payout from another with the same rows.
bool is_identified_by_rows(const PayoutFile& file, const PayoutOptions& options);

/// Fails with "payout_not_found" or "payout_ambiguous". `open_nonces` are the unused nonces of the last batch of `log`.
Result<PayoutSelection> select_payout(const PayoutFile& file, const PayoutOptions& options, const PayoutLog& log,
                                      const NonceSet& open_nonces, PaymentHistory& history);

}  // namespace proofledger
