#pragma once

#include <cstdint>
#include <vector>

#include "base/time.hpp"

namespace proofledger {

/// The expected durations of the work that precedes a new job on a prover.
struct ProverLoad {
  /// What remains of each running step.
  std::vector<Duration> running_steps;
  /// In the order in which they start.
  std::vector<Duration> waiting_steps;
  /// The merges whose children are not all proven.
  std::vector<Duration> future_merges;
};

/// Returns after how long each slot is free for new work, ascending.
std::vector<Duration> estimate_slot_delays(const ProverLoad& load, uint32_t slot_count);

struct SegmentLimits {
  /// A smaller segment is not worth its merge.
  uint32_t size_min = 1;
  uint32_t size_max = 1;
};

/// Returns the sizes of segments that end together if they start after `slot_delays`, which are ascending. It omits the
/// slots that are free too late. All slots together have room for `transaction_count`, which is positive.
std::vector<uint32_t> plan_segment_sizes(std::vector<Duration> slot_delays, uint32_t transaction_count,
                                         Duration transaction_duration, const SegmentLimits& limits);

}  // namespace proofledger
