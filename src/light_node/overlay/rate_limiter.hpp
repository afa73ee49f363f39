#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace proofledger {

/// Admits one event per `interval` on average, and `burst_count` at once.
class RateLimiter {
 public:
  RateLimiter(Duration interval, int burst_count) : interval_(interval), burst_duration_(interval * burst_count) {}

  bool try_admit(TimePoint now) {
    const TimePoint refill_time = std::max(refill_time_, now) + interval_;
    if (refill_time > now + burst_duration_) return false;
    refill_time_ = refill_time;
    return true;
  }

 private:
  Duration interval_;
  Duration burst_duration_;
  /// When the whole burst is available again.
  TimePoint refill_time_ = TimePoint::min();
};

}  // namespace proofledger
