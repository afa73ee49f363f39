#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// A log-linear histogram of durations: 256 buckets for each power of two, so a quantile is at most 0.4% too high and
/// never too low. Histograms of different hosts merge exactly. The fields are public so that the codec can encode it.
struct LatencyHistogram {
  /// The empty buckets below the first sample and above the last one are not stored.
  uint32_t first_bucket_index = 0;
  std::vector<uint64_t> bucket_counts;
  uint64_t finite_count = 0;
  /// Samples that never finished. They are above every finite one.
  uint64_t infinite_count = 0;
  uint64_t finite_max_us = 0;

  /// A negative latency counts as zero.
  void add_sample(Duration latency);
  void merge_from(const LatencyHistogram& other);
  /// Returns the nearest-rank quantile for a `fraction` in (0, 1]: nothing if it is infinite, and zero without samples.
  std::optional<Duration> get_quantile(double fraction) const;
  /// Returns true if the buckets are in range and sum to finite_count.
  bool is_valid() const;

  bool operator==(const LatencyHistogram&) const = default;
};

}  // namespace proofledger
