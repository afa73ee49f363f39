#pragma once

#include <string>
#include <vector>

#include "net/event_loop.hpp"
#include "net/time_budget.hpp"
#include "net/virtual_time_queue.hpp"

namespace proofledger {

/// Runs the requests of clients on the protocol thread, in time slices between its other events and within half of its
/// time. Source addresses share that time equally, and so do the tasks of one source.
class ClientDispatcher {
 public:
  /// Handles one request of a connection. Returns true if it must be called again.
  using Task = std::function<bool()>;

  explicit ClientDispatcher(EventLoop& loop);

  /// Thread-safe. Tasks are not ordered, so a connection has one at a time.
  void dispatch_task(std::string source, Task task);

 private:
  /// Queues the added tasks. Returns false, and clears is_scheduled_, if there is no task to run.
  bool queue_added_tasks();
  void run_slice();

  EventLoop& loop_;
  std::mutex mutex_;
  /// Guarded by mutex_, like is_scheduled_.
  std::vector<std::pair<std::string, Task>> added_tasks_;
  bool is_scheduled_ = false;

  // Used only on the loop's thread.
  using TasksBySource = std::map<std::string, VirtualTimeQueue<Task>>;
  TasksBySource tasks_by_source_;
  VirtualTimeQueue<TasksBySource::iterator> sources_;
  TimeBudget budget_;
};

}  // namespace proofledger
