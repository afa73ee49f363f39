#pragma once

#include "chain/epoch_source.hpp"
#include "net/http.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// Returns the handler of GET /v1/handovers. It needs no token: hand-overs are as public as the genesis.
HttpHandler create_handover_handler(Scheduler& scheduler, const EpochSource& epochs);

}  // namespace proofledger
