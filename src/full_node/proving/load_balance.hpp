#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// Threads that add `delay` to whatever they work on, and need `pace` times its cost.
struct ThreadGroup {
  Duration delay{};
  uint32_t thread_count = 0;
  double pace = 1;

  /// Returns the cost of the work that each thread can finish by `finish_time`.
  Duration compute_share(Duration finish_time) const {
    return std::chrono::round<Duration>((finish_time - delay) / pace);
  }
};

/// Returns the earliest time at which `groups` can finish `work` together, if each works until then. Apart from the
/// one that would finish `share_min` first, a group whose share would be less than `share_min` takes no part. `groups`
/// is not empty.
Duration compute_finish_time(std::vector<ThreadGroup> groups, Duration work, Duration share_min);

}  // namespace proofledger
