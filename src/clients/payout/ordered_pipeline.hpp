#pragma once

#include <deque>
#include <functional>
#include <future>

namespace proofledger {

/// Runs a bounded number of tasks on other threads, and consumes their values in order on the calling thread.
template <typename Value>
class OrderedPipeline {
 public:
  explicit OrderedPipeline(std::function<void(Value)> consume) : consume_(std::move(consume)) {}

  template <typename Task>
  void start_task(Task task) {
    if (values_.size() == running_task_count_max) consume_oldest();
    values_.push_back(std::async(std::launch::async, std::move(task)));
  }

  void finish_tasks() {
    while (!values_.empty()) consume_oldest();
  }

 private:
  static constexpr size_t running_task_count_max = 8;

  void consume_oldest() {
    consume_(values_.front().get());
    values_.pop_front();
  }

  std::function<void(Value)> consume_;
  std::deque<std::future<Value>> values_;
};

}  // namespace proofledger
