#pragma once

#include <functional>
#include <memory>

#include "crypto/ed25519.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

struct ChainContext;

/// Returns a Transport that wraps `runtime.transport`, for test programs that inject faults. The node `self` then uses
/// the result instead. The chain and the objects that `runtime` refers to outlive the result; `runtime` itself may not.
using TransportDecorator = std::function<std::unique_ptr<Transport>(const Runtime& runtime, const ChainContext& chain,
                                                                    NodeId self, const KeySeed& key_seed)>;

}  // namespace proofledger
