#include "deployment/startup_monitor.hpp"

#include <fmt/format.h>

#include <deque>
#include <fstream>
#include <thread>

namespace proofledger {
namespace {

constexpr Duration progress_interval = 2s;
constexpr size_t quoted_line_count = 10;

std::string quote_log(const Cluster& cluster, const StartedNode& started) {
  const std::filesystem::path log_file = cluster.layout.get_log_file(started.node.id);
  std::ifstream log(log_file);
  log.seekg(static_cast<std::streamoff>(started.log_offset));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > quoted_line_count) lines.pop_front();
  }
  return fmt::format("last lines of {}:\n{}", log_file.string(), fmt::join(lines, "\n"));
}

Status check_none_exited(const Cluster& cluster, std::span<const StartedNode> started) {
  for (const StartedNode& child : started) {
    if (get_process_state(child.process) == ProcessState::stopped) {
      return tl::unexpected(make_exit_error(cluster, child, wait_for_exit(child.process)));
    }
  }
  return {};
}

}  // namespace

Error make_exit_error(const Cluster& cluster, const StartedNode& started, const Status& exit_status) {
  const Error cause = exit_status ? Error{"node_exited", "was stopped"} : exit_status.error();
  return {cause.code,
          fmt::format("{} {}; {}", format_node_id(started.node.id), cause.message, quote_log(cluster, started))};
}

Status StartupMonitor::wait_for_each(std::vector<NodePlan> nodes, std::string_view goal, const Condition& condition) {
  const size_t node_count = nodes.size();
  while (true) {
    const auto observations = observe_nodes(cluster_, nodes, status_timeout);
    nodes.clear();
    for (const NodeObservation& observation : observations) {
      if (!condition(observation)) nodes.push_back(observation.node);
    }
    PROOFLEDGER_RETURN_IF_ERROR(check_none_exited(cluster_, started_));
    if (nodes.empty()) return {};
    const std::string progress = fmt::format("waiting for {} of {} nodes to {}", nodes.size(), node_count, goal);
    if (Clock::now() >= start_time_ + timeout_) {
      return make_error("start_timeout", "still {} after {} s; {}", progress, timeout_ / 1s,
                        quote_log(cluster_, {.node = nodes.front()}));
    }
    if (Clock::now() >= report_time_ + progress_interval) {
      report_progress_(progress);
      report_time_ = Clock::now();
    }
    std::this_thread::sleep_for(50ms + nodes.size() * 1ms);
  }
}

}  // namespace proofledger
