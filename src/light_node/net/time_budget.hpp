#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace proofledger {

/// Limits one kind of work to 1 / `share_divisor` of a thread's time. The unused share of the last `burst_window` stays
/// available.
class TimeBudget {
 public:
  /// Elapsed time includes suspensions of the process, which must not delay the work for as long again.
  static constexpr Duration delay_max = 100ms;

  TimeBudget(int share_divisor, Duration burst_window) : share_divisor_(share_divisor), burst_window_(burst_window) {}

  void charge_interval(TimePoint start_time, TimePoint end_time) {
    resume_time_ = std::max(resume_time_, start_time - burst_window_) + share_divisor_ * (end_time - start_time);
    resume_time_ = std::min(resume_time_, end_time + delay_max);
  }

  /// Returns how long further work must wait, or zero.
  Duration get_delay(TimePoint now) const { return std::max(resume_time_, now) - now; }

 private:
  int share_divisor_;
  Duration burst_window_;
  TimePoint resume_time_ = TimePoint::min();
};

}  // namespace proofledger
