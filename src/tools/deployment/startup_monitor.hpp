#pragma once

#include <chrono>
#include <functional>
#include <span>

#include "deployment/node_state.hpp"

namespace proofledger {

struct StartedNode {
  NodePlan node;
  ProcessIdentity process;
  /// Size of the log before this process started.
  uint64_t log_offset = 0;
};

/// Returns the error for a node that has exited, which quotes the end of its log.
Error make_exit_error(const Cluster& cluster, const StartedNode& started, const Status& exit_status);

/// Polls nodes until a deadline, and fails as soon as a started one exits.
class StartupMonitor {
 public:
  using Condition = std::function<bool(const NodeObservation&)>;

  static constexpr Duration status_timeout = 2s;

  StartupMonitor(const Cluster& cluster, std::span<const StartedNode> started, Duration timeout,
                 const ProgressReporter& report_progress)
      : cluster_(cluster), started_(started), timeout_(timeout), report_progress_(report_progress) {}

  /// Waits until `condition` has held for each of `nodes`, which it then no longer queries. `goal` names it.
  Status wait_for_each(std::vector<NodePlan> nodes, std::string_view goal, const Condition& condition);

 private:
  using Clock = std::chrono::steady_clock;

  const Cluster& cluster_;
  std::span<const StartedNode> started_;
  Duration timeout_;
  const ProgressReporter& report_progress_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point report_time_ = start_time_;
};

}  // namespace proofledger
