#pragma once

#include <algorithm>
#include <chrono>
#include <deque>
#include <functional>
#include <future>

namespace proofledger {

/// The number of running tasks is that of the tasks which finished in the last two seconds, within these bounds.
struct TaskWindow {
  size_t task_count_min = 8;
  size_t task_count_max = 8;
};

/// For tasks that wait for the cluster. A slow one, or a quota, then gets no more work than it ends within a timeout.
inline constexpr TaskWindow network_task_window{4, 24};

/// Runs a bounded number of tasks on other threads, and consumes their values in order on the calling thread.
template <typename Value>
class OrderedPipeline {
 public:
  explicit OrderedPipeline(std::function<void(Value)> consume, TaskWindow window = {})
      : consume_(std::move(consume)), window_(window) {}

  template <typename Task>
  void start_task(Task task) {
    wait_for_capacity();
    values_.push_back(std::async(std::launch::async, std::move(task)));
  }

  void wait_for_capacity() {
    while (values_.size() >= compute_window_size()) consume_oldest();
  }

  void finish_tasks() {
    while (!values_.empty()) consume_oldest();
  }

 private:
  using Clock = std::chrono::steady_clock;

  size_t compute_window_size() {
    const Clock::time_point oldest_time = Clock::now() - std::chrono::seconds(2);
    while (!finish_times_.empty() && finish_times_.front() < oldest_time) finish_times_.pop_front();
    return std::clamp(finish_times_.size(), window_.task_count_min, window_.task_count_max);
  }

  void consume_oldest() {
    consume_(values_.front().get());
    values_.pop_front();
    finish_times_.push_back(Clock::now());
  }

  std::function<void(Value)> consume_;
  TaskWindow window_;
  std::deque<Clock::time_point> finish_times_;
  std::deque<std::future<Value>> values_;
};

}  // namespace proofledger
