#pragma once

#include <set>

#include "import/key_matches.hpp"

namespace proofledger {

/// Returns the ids of api/unmatched_payments.hpp for each transaction without a key that an SDK may have sent, and
/// their marker. Those of a failed transaction are cancelled. Omits `recorded_ids`.
std::vector<ImportedId> list_unmatched_records(const WalletHistory& history, const KeyMatches& matches,
                                               const std::set<PaymentId>& recorded_ids);

}  // namespace proofledger
