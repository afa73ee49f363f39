#include "proving/load_balance.hpp"

#include <algorithm>

namespace proofledger {

Duration compute_finish_time(std::vector<ThreadGroup> groups, Duration work, Duration share_min) {
  std::ranges::sort(groups, {}, [](const ThreadGroup& group) { return std::pair(group.delay, group.thread_count); });
  Duration finish_time{};
  int64_t thread_count = 0;
  for (const ThreadGroup& group : groups) {
    work += group.delay * group.thread_count;
    const Duration extended = work / (thread_count + group.thread_count);
    if (thread_count > 0 && extended - group.delay < share_min) break;
    thread_count += group.thread_count;
    finish_time = extended;
  }
  return finish_time;
}

}  // namespace proofledger
