#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// Estimates one link's round trip, and separates its distance from its queues. See
/// journal/decisions/faults/link-estimates.md.
class RoundTripEstimator {
 public:
  /// No terrestrial route is longer, so any further delay is a queue, however long it lasts.
  static constexpr Duration base_max = 400ms;
  /// A longer route becomes the base after one to two of these.
  static constexpr Duration window_duration = 30s;

  void add_sample(TimePoint now, Duration round_trip) {
    if (!window_start_time_) smoothed_ = round_trip;
    if (!window_start_time_ || now >= *window_start_time_ + window_duration) {
      window_start_time_ = now;
      previous_minimum_ = minimum_;
      minimum_ = base_max;
    }
    minimum_ = std::min(minimum_, round_trip);
    // The gains are those of TCP's retransmission timer.
    variation_ += (std::chrono::abs(round_trip - smoothed_) - variation_) / 4;
    smoothed_ += (round_trip - smoothed_) / 8;
  }

  /// Returns the round trip without queues, or 0 before the first sample.
  Duration get_base() const { return window_start_time_ ? std::min(minimum_, previous_minimum_) : 0s; }
  /// Returns a time within which a response has recently been all but certain, or nothing before the first sample.
  std::optional<Duration> find_upper_bound() const {
    return window_start_time_ ? std::optional(smoothed_ + 4 * variation_) : std::nullopt;
  }

 private:
  std::optional<TimePoint> window_start_time_;
  Duration minimum_ = base_max;
  Duration previous_minimum_ = base_max;
  Duration smoothed_{};
  Duration variation_{};
};

/// Returns the value that two-thirds of `durations` do not exceed, so that a faulty minority cannot raise it, or 0 if
/// there is none.
inline Duration select_usual_duration(std::vector<Duration> durations) {
  std::ranges::sort(durations, std::greater());
  return durations.empty() ? 0s : durations[(durations.size() - 1) / 3];
}

}  // namespace proofledger
