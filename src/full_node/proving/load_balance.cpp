#include "proving/load_balance.hpp"

#include <algorithm>

namespace proofledger {

Duration compute_finish_time(std::vector<ThreadGroup> groups, Duration work, Duration share_min) {
  std::ranges::sort(groups, {}, [&](const ThreadGroup& group) {
    return std::pair(group.delay + (share_min * group.pace), group.thread_count);
  });
  Duration finish_time{};
  std::chrono::duration<double> total_work = work;
  double total_speed = 0;
  for (const ThreadGroup& group : groups) {
    const double speed = group.thread_count / group.pace;
    total_work += group.delay * speed;
    const auto extended = std::chrono::round<Duration>(total_work / (total_speed + speed));
    if (total_speed > 0 && group.compute_share(extended) < share_min) break;
    total_speed += speed;
    finish_time = extended;
  }
  return finish_time;
}

}  // namespace proofledger
