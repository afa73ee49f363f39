#include "proving/load_balance.hpp"

#include <algorithm>
#include <ranges>
#include <span>

namespace proofledger {
namespace {

// See journal/decisions/proving/shared-provers.md.
constexpr Duration free_busy_time = 40ms;
constexpr int64_t overrun_weight = 4;

Duration sum_work(std::span<const ThreadGroup> groups, Duration finish_time) {
  Duration sum{};
  for (const ThreadGroup& group : groups)
    sum += std::max(group.compute_share(finish_time), Duration()) * group.thread_count;
  return sum;
}

/// Returns the earliest weighted time at which all of `groups` have done `work`.
Duration search_finish_time(std::span<const ThreadGroup> groups, Duration work) {
  const auto is_too_early = [&](int64_t time) { return sum_work(groups, Duration(time)) < work; };
  const Duration time_max = groups.front().compute_finish_time(work);
  const auto times = std::views::iota(int64_t{0}, time_max.count());
  return Duration(std::ranges::partition_point(times, is_too_early) - times.begin());
}

}  // namespace

Duration ThreadGroup::compute_finish_time(Duration share) const {
  const Duration busy_time = queue_time + std::chrono::round<Duration>(share * pace);
  return delay + busy_time + ((overrun_weight - 1) * std::max(busy_time - free_busy_time, Duration()));
}

Duration ThreadGroup::compute_share(Duration finish_time) const {
  const Duration weighted_time = finish_time - delay;
  const Duration busy_time =
      std::min(weighted_time, free_busy_time + ((weighted_time - free_busy_time) / overrun_weight));
  return std::chrono::round<Duration>((busy_time - queue_time) / pace);
}

Duration compute_finish_time(std::vector<ThreadGroup> groups, Duration work, Duration share_min) {
  std::ranges::sort(groups, {}, [&](const ThreadGroup& group) {
    return std::pair(group.compute_finish_time(share_min), group.thread_count);
  });
  // A group takes part if it and those before it have less than `work` done when it finishes `share_min`.
  size_t count = 1;
  for (; count < groups.size(); ++count) {
    const Duration time = groups[count].compute_finish_time(share_min);
    if (sum_work(std::span(groups).first(count + 1), time) > work) break;
  }
  return search_finish_time(std::span(groups).first(count), work);
}

}  // namespace proofledger
