#pragma once

// What wallet import shows its user.

#include "cli/wallet_session.hpp"
#include "import/old_payouts.hpp"

namespace proofledger {

boost::json::array summarize_old_payouts(const WalletSession& session, std::span<const OldPayout> payouts);

/// Writes one CSV row for each posting of `payments`, and one for a payment without any.
Status write_unmatched_file(const std::filesystem::path& path, std::span<const HistoryEntry* const> payments,
                            std::span<const OldPayout> payouts);

}  // namespace proofledger
