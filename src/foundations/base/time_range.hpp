#pragma once

#include <cstdint>

namespace proofledger {

/// Unix times. Both ends are inclusive.
struct TimeRange {
  uint64_t earliest_ms = 0;
  uint64_t latest_ms = 0;

  bool operator==(const TimeRange&) const = default;
};

}  // namespace proofledger
