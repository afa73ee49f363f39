#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/parallel.hpp"

namespace proofledger {

/// A task with this many slots fills the SIMD lanes and overlaps its cache misses, and its nodes fit a core's cache.
inline constexpr size_t id_task_slot_count_max = 128;

/// Returns how many of `slot_count` slots one task takes. Fewer than the minimum do not outweigh the start of a task,
/// and stay on the calling thread.
constexpr size_t compute_id_task_size(size_t slot_count) {
  constexpr size_t slot_count_min = 32;
  constexpr size_t task_count = 16;
  return std::clamp(slot_count / task_count, slot_count_min, id_task_slot_count_max);
}

/// Calls run_task(span) for consecutive spans of `parts` with at least `slot_count_min` slots, except in the last one.
/// A part has get_slot_count().
template <typename Part, typename Function>
void run_id_tasks(std::vector<Part>& parts, WorkerPool& workers, const Function& run_task, size_t slot_count_min) {
  std::vector<std::span<Part>> tasks;
  for (size_t begin = 0, end = 0, slot_count = 0; end < parts.size();) {
    slot_count += parts[end++].get_slot_count();
    if (slot_count < slot_count_min && end < parts.size()) continue;
    tasks.push_back(std::span(parts).subspan(begin, end - begin));
    begin = end;
    slot_count = 0;
  }
  workers.run_tasks(tasks.size(), [&](size_t task_index) { run_task(tasks[task_index]); });
}

}  // namespace proofledger
