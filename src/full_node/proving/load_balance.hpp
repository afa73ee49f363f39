#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// Threads that add `delay` to whatever they work on.
struct ThreadGroup {
  Duration delay{};
  uint32_t thread_count = 0;
};

/// Returns the earliest time at which `groups` can finish `work` together, if each works until then. Apart from the
/// one with the least delay, a group that would work for less than `share_min` takes no part. `groups` is not empty.
Duration compute_finish_time(std::vector<ThreadGroup> groups, Duration work, Duration share_min);

}  // namespace proofledger
