#include "prover/segment_planner.hpp"

#include <algorithm>
#include <numeric>

namespace proofledger {

std::vector<Duration> estimate_slot_delays(const ProverLoad& load, uint32_t slot_count) {
  std::vector<Duration> delays(slot_count);
  for (const auto* durations : {&load.running_steps, &load.waiting_steps}) {
    for (const Duration duration : *durations) *std::ranges::min_element(delays) += duration;
  }
  // A merge starts in the slot of its last child.
  std::ranges::sort(delays, std::greater());
  for (size_t index = 0; index < load.future_merges.size(); ++index)
    delays[index % slot_count] += load.future_merges[index];
  std::ranges::sort(delays);
  return delays;
}

std::vector<uint32_t> plan_segment_sizes(std::vector<Duration> slot_delays, uint32_t transaction_count,
                                         Duration transaction_duration, const SegmentLimits& limits) {
  for (;; slot_delays.pop_back()) {
    std::vector<uint32_t> sizes(slot_delays.size());
    const auto get_end_time = [&](size_t index) {
      return sizes[index] < limits.size_max ? slot_delays[index] + (transaction_duration * sizes[index])
                                            : Duration::max();
    };
    std::vector<size_t> indexes(sizes.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    for (uint32_t count = 0; count < transaction_count; ++count) ++sizes[std::ranges::min(indexes, {}, get_end_time)];
    if (sizes.back() >= limits.size_min || (sizes.size() - 1) * limits.size_max < transaction_count) return sizes;
  }
}

}  // namespace proofledger
