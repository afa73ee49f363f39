#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.hpp"

namespace proofledger {

/// A cumulative histogram with fixed buckets, so that two readings can be subtracted and those of several nodes added.
struct DurationHistogram {
  /// Twenty for each power of ten, from 1 ms to 90 s.
  static constexpr auto upper_bounds = [] {
    constexpr std::array first_decade_us{1000, 1100, 1250, 1400, 1600, 1800, 2000, 2250, 2500, 2800,
                                         3200, 3600, 4000, 4500, 5000, 5600, 6300, 7100, 8000, 9000};
    std::array<Duration, 5 * first_decade_us.size()> bounds{};
    for (size_t index = 0; index < bounds.size(); ++index) {
      bounds[index] = index < first_decade_us.size() ? Duration(first_decade_us[index])
                                                     : 10 * bounds[index - first_decade_us.size()];
    }
    return bounds;
  }();

  /// The last bucket has no upper bound.
  std::array<uint64_t, upper_bounds.size() + 1> bucket_counts{};
  double sum_seconds = 0;

  void add_samples(Duration duration, uint64_t count) {
    bucket_counts[std::ranges::lower_bound(upper_bounds, duration) - upper_bounds.begin()] += count;
    sum_seconds += std::chrono::duration<double>(duration).count() * static_cast<double>(count);
  }
};

}  // namespace proofledger
