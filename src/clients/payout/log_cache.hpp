#pragma once

// A local copy of a prefix of the payout log, which saves one look-up for each earlier payout. Losing it costs only
// time.

#include "payout/anchored_file.hpp"
#include "payout/payout_log.hpp"

namespace proofledger {

using LogCache = AnchoredFile<PayoutLog>;

}  // namespace proofledger
