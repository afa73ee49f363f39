#pragma once

#include <cstdint>
#include <memory>

#include "base/result.hpp"

namespace proofledger {

/// Consecutive free TCP ports below the ephemeral range. No other reservation on this machine overlaps them while
/// this value exists, so keep it until the nodes have bound their ports.
struct PortReservation {
  uint16_t base_port = 0;
  std::shared_ptr<const void> locks;
};

/// Chooses the range at random, which makes it unlikely to be that of a stopped cluster.
Result<PortReservation> reserve_port_range(uint32_t port_count);

}  // namespace proofledger
