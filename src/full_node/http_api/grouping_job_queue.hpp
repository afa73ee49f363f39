#pragma once

#include <vector>

#include "runtime/runtime.hpp"

namespace proofledger {

/// Runs short jobs in groups, because waking a thread and posting a completion cost more than one such job.
class GroupingJobQueue final : public JobQueue {
 public:
  /// A job waits for up to `delay`. The queue must outlive the scheduler's callbacks.
  GroupingJobQueue(Scheduler& scheduler, JobQueue& inner, Duration delay)
      : scheduler_(scheduler), inner_(inner), delay_(delay) {}

  void submit(Callback work, Callback on_done) override {
    if (!std::exchange(is_timer_pending_, true)) {
      scheduler_.schedule(delay_, [this] {
        is_timer_pending_ = false;
        submit_group();
      });
    }
    jobs_.emplace_back(std::move(work), std::move(on_done));
    if (jobs_.size() == group_size_max) submit_group();
  }

 private:
  using Jobs = std::vector<std::pair<Callback, Callback>>;
  static constexpr size_t group_size_max = 32;

  void submit_group() {
    if (jobs_.empty()) return;
    const auto group = std::make_shared<Jobs>(std::exchange(jobs_, {}));
    inner_.submit(
        [group] {
          for (auto& job : *group) std::exchange(job.first, {})();
        },
        [group] {
          for (auto& job : *group) std::exchange(job.second, {})();
        });
  }

  Scheduler& scheduler_;
  JobQueue& inner_;
  const Duration delay_;
  Jobs jobs_;
  bool is_timer_pending_ = false;
};

}  // namespace proofledger
