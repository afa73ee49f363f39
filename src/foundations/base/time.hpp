#pragma once

#include <chrono>

namespace proofledger {

using Duration = std::chrono::microseconds;
/// A reading of a node's monotonic clock. Readings of different nodes are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using namespace std::chrono_literals;

}  // namespace proofledger
