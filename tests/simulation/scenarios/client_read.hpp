#pragma once

// Separate from its callers, because the client library and the simulation each define a Submission.

#include "chain/chain_context.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {

/// Looks up an unused nonce with a new ClientCore that has only `producer`, `read_height_min` and a timeout of 1 s.
Status read_with_client(Simulator& simulator, const ChainContext& chain, NodeId producer, Height read_height_min);

}  // namespace proofledger
