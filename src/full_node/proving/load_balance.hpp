#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// Threads that add `delay` to whatever they work on, and need `pace` times its cost.
///
/// Work that keeps them busy when the next block arrives delays that block too, and leaves them no time to recover from
/// a stall. Their *weighted finish time* therefore counts the busy time beyond most of a block interval several times.
struct ThreadGroup {
  /// Without `queue_time`.
  Duration delay{};
  uint32_t thread_count = 0;
  double pace = 1;
  Duration queue_time{};

  /// Returns the weighted finish time of work that costs each thread `share`.
  Duration compute_finish_time(Duration share) const;
  /// The inverse of compute_finish_time(). It is negative if the group cannot start by `finish_time`.
  Duration compute_share(Duration finish_time) const;
};

/// Returns the earliest weighted time at which `groups` can finish `work` together, if each works until then. Apart
/// from the one that would finish `share_min` first, a group whose share would be less than `share_min` takes no part.
/// `groups` is not empty.
Duration compute_finish_time(std::vector<ThreadGroup> groups, Duration work, Duration share_min);

}  // namespace proofledger
