#pragma once

// Matches the rows of payout files to the payments of old payouts, by recipient, amount and reference.

#include <set>

#include "import/key_matches.hpp"
#include "import/old_payouts.hpp"
#include "payout/payout_file.hpp"

namespace proofledger {

struct PayoutSource {
  std::filesystem::path path;
  PayoutFile file;
  /// The old payouts that ran this file or an earlier edit of it. Only the owner knows them, since periods can have
  /// equal rows.
  std::set<uint32_t> payout_numbers;
};

/// Gives each payment of a source's payouts one of its rows, and fails with "payout_mismatch" if none is left. Then
/// fails with "import_ambiguous" if an unpaid row equals a payment, unless `allows_repeats` is set, or that payment has
/// a row of a source and version 0.2.1 has logged as many rows of the file as open.
Status match_payouts(std::span<const PayoutSource> sources, std::span<const OldPayout> payouts,
                     const WalletHistory& history, bool allows_repeats, KeyMatches& matches);

/// Returns the numbers of the other payouts that have as many rows as payout `number`, and that `source` could have
/// run too: it has a row for each of their payments.
std::vector<uint32_t> list_equal_payouts(const PayoutSource& source, uint32_t number,
                                         std::span<const OldPayout> payouts);

}  // namespace proofledger
