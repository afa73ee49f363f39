#pragma once

// What wallet import shows its user.

#include "cli/wallet_session.hpp"
#include "import/payout_matching.hpp"

namespace proofledger {

boost::json::array summarize_old_payouts(const WalletSession& session, std::span<const OldPayout> payouts);

/// By payout number: the prefix of its time that the owner has stated, which may be empty.
using PayoutTimes = std::map<uint32_t, std::string>;

/// Fails with "payout_mismatch" if a payout has another time, and with "import_ambiguous" if that prefix also fits an
/// equal payout. The numbers of `sources` must exist.
Status check_payout_times(std::span<const PayoutSource> sources, const PayoutTimes& times,
                          std::span<const OldPayout> payouts);

/// Writes one CSV row for each posting of `payments`, and one for a payment without any.
Status write_unmatched_file(const std::filesystem::path& path, std::span<const HistoryEntry* const> payments,
                            std::span<const OldPayout> payouts);

}  // namespace proofledger
