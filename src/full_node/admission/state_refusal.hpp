#pragma once

#include "sessions/client_service.hpp"

namespace proofledger {

/// Returns the refusal of a transaction that the next block would skip for `reason`, and whose own nonce is unused. It
/// names `reason` only if the final state shows it too, because unfinalized blocks may be dropped.
RefusalReason select_state_refusal(const ClientService::Dependencies& dependencies, const Transaction& transaction,
                                   SkipReason reason, uint64_t final_timestamp_ms);

}  // namespace proofledger
