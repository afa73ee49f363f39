#pragma once

// Threads for command-line tools, and for computations whose result does not depend on their order. Protocol logic
// uses the job queues of its Runtime instead.

#include <cstddef>
#include <functional>
#include <memory>

namespace proofledger {

/// Returns the number of cores that this process may run on.
unsigned get_core_count();

/// Shares tasks between the calling thread and threads that wait between calls.
class WorkerPool {
 public:
  /// `thread_count` includes the calling thread.
  explicit WorkerPool(unsigned thread_count);
  ~WorkerPool();

  /// Calls `run_task` once for each index below `task_count`, and waits for the tasks, but not for a thread that is
  /// scheduled too late to get one. Rethrows an exception from a task, after which the remaining ones are skipped.
  void run_tasks(size_t task_count, const std::function<void(size_t)>& run_task);

 private:
  struct Threads;

  size_t worker_count_;
  std::unique_ptr<Threads> threads_;
};

/// Runs the tasks on a temporary pool of at most `thread_count` threads.
void run_in_parallel(size_t task_count, unsigned thread_count, const std::function<void(size_t)>& run_task);

}  // namespace proofledger
