#include "base/parallel.hpp"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <chrono>
#include <latch>
#include <thread>
#include <utility>

namespace proofledger {
namespace {

constexpr std::chrono::nanoseconds poll_time_max = std::chrono::milliseconds(1);

/// Outlives its call if a worker starts late. That worker finds no task left, and so never uses `run_task`.
struct TaskSet {
  TaskSet(size_t count, const std::function<void(size_t)>& function)
      : task_count(count), run_task(function), remaining(static_cast<ptrdiff_t>(count)) {}

  void run_available_tasks() {
    for (size_t index = next_index++; index < task_count; index = next_index++) {
      try {
        if (!has_failed) run_task(index);
      } catch (...) {
        if (!has_failed.exchange(true)) exception = std::current_exception();
      }
      remaining.count_down();
    }
  }

  /// Polls for at most `poll_time` before it sleeps. A thread that sleeps gives up its core, and on a busy or virtual
  /// host, getting one back takes longer than the last tasks do.
  void wait_for_tasks(std::chrono::nanoseconds poll_time) {
    const auto deadline = std::chrono::steady_clock::now() + poll_time;
    while (!remaining.try_wait() && std::chrono::steady_clock::now() < deadline) continue;
    remaining.wait();
  }

  size_t task_count;
  const std::function<void(size_t)>& run_task;
  std::latch remaining;
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  std::exception_ptr exception;
};

}  // namespace

struct WorkerPool::Threads : boost::asio::thread_pool {
  using thread_pool::thread_pool;
};

WorkerPool::WorkerPool(unsigned thread_count) : worker_count_(std::max(1U, thread_count) - 1) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::run_tasks(size_t task_count, const std::function<void(size_t)>& run_task) {
  const auto tasks = std::make_shared<TaskSet>(task_count, run_task);
  for (size_t index = 0; index < worker_count_ && index + 1 < task_count; ++index) {
    if (!threads_) threads_ = std::make_unique<Threads>(worker_count_);
    boost::asio::post(*threads_, [tasks] { tasks->run_available_tasks(); });
  }
  const auto start_time = std::chrono::steady_clock::now();
  tasks->run_available_tasks();
  // The other threads' last tasks should take no longer than this thread's share did.
  tasks->wait_for_tasks(std::min(std::chrono::steady_clock::now() - start_time, poll_time_max));
  if (tasks->exception) std::rethrow_exception(std::exchange(tasks->exception, nullptr));
}

unsigned get_core_count() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) == 0) return CPU_COUNT(&cores);
  return std::max(1U, std::thread::hardware_concurrency());
}

void run_in_parallel(size_t task_count, unsigned thread_count, const std::function<void(size_t)>& run_task) {
  WorkerPool(static_cast<unsigned>(std::min<size_t>(task_count, thread_count))).run_tasks(task_count, run_task);
}

}  // namespace proofledger
