#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/time.hpp"

namespace proofledger {

/// The moving average of the duration of work, relative to its cost in the proof profile.
class PaceMeter {
 public:
  /// The average covers samples that last `horizon` in total, and at least `sample_count_min`.
  explicit PaceMeter(Duration horizon) : horizon_(horizon) {}

  void add_sample(Duration duration, Duration cost) {
    if (cost < cost_min) return;
    const double decay = std::exp(-std::min(Seconds(std::max(duration, cost)) / horizon_, 1.0 / sample_count_min));
    duration_sum_ = (duration_sum_ * decay) + duration;
    cost_sum_ = (cost_sum_ * decay) + cost;
  }

  /// At least 100.
  uint16_t get_percent() const {
    return static_cast<uint16_t>(std::clamp(100 * duration_sum_ / cost_sum_, 100.0, double{UINT16_MAX}));
  }

 private:
  using Seconds = std::chrono::duration<double>;

  /// The duration of less work is mostly fixed overhead.
  static constexpr Duration cost_min = 1ms;
  static constexpr int sample_count_min = 8;

  Duration horizon_;
  /// The initial values keep the first few samples from deciding the pace.
  Seconds duration_sum_ = 50ms;
  Seconds cost_sum_ = 50ms;
};

}  // namespace proofledger
