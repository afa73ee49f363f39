#include "net/client_dispatcher.hpp"

namespace proofledger {
namespace {

using std::chrono::steady_clock;

constexpr int thread_share_divisor = 2;
/// Within these bounds, a slice may last as long as the interval since the previous one.
constexpr Duration slice_duration_min = 500us;
constexpr Duration slice_duration_max = 10ms;

TimePoint convert_time(steady_clock::time_point time) {
  return std::chrono::time_point_cast<Duration>(time);
}

}  // namespace

ClientDispatcher::ClientDispatcher(EventLoop& loop) : loop_(loop), budget_(thread_share_divisor, slice_duration_max) {}

void ClientDispatcher::dispatch_task(std::string source, Task task) {
  const std::scoped_lock lock(mutex_);
  added_tasks_.emplace_back(std::move(source), std::move(task));
  if (!std::exchange(is_scheduled_, true)) loop_.post([this] { run_slice(); });
}

bool ClientDispatcher::queue_added_tasks() {
  const std::scoped_lock lock(mutex_);
  for (auto& [source, task] : added_tasks_) {
    const auto [entry, is_new] = tasks_by_source_.try_emplace(std::move(source));
    if (is_new) sources_.push_item(entry);
    entry->second.push_item(std::move(task));
  }
  added_tasks_.clear();
  is_scheduled_ = !sources_.is_empty();
  return is_scheduled_;
}

void ClientDispatcher::run_slice() {
  auto start_time = steady_clock::now();
  while (queue_added_tasks()) {
    if (const Duration delay = budget_.get_delay(convert_time(start_time)); delay > Duration::zero()) {
      return loop_.schedule(delay + slice_duration_min, [this] { run_slice(); });
    }
    const auto source = sources_.get_first_item();
    VirtualTimeQueue<Task>& tasks = source->second;
    const bool is_finished = !tasks.get_first_item()();
    const auto end_time = steady_clock::now();
    const auto cost = std::min<std::chrono::nanoseconds>(end_time - start_time, TimeBudget::delay_max);
    tasks.charge_first_item(cost, is_finished);
    sources_.charge_first_item(cost, tasks.is_empty());
    if (tasks.is_empty()) tasks_by_source_.erase(source);
    budget_.charge_interval(convert_time(start_time), convert_time(end_time));
    start_time = end_time;
  }
}

}  // namespace proofledger
