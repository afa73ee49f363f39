#pragma once

#include "runtime/node.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// A node that cannot hand its work over, for example because its peers are down, stops after this long.
inline constexpr Duration drain_timeout = 3s;

/// Makes `node` hand its work over, and calls `on_done` once it has, or after drain_timeout. The caller then stops it.
void drain_node(const Runtime& runtime, Node& node, Callback on_done);

}  // namespace proofledger
