#include "node/release_monitor.hpp"

#include "base/version.hpp"
#include "node/release_switch.hpp"

namespace proofledger {
namespace {

constexpr Duration update_interval = 1s;

}  // namespace

ReleaseMonitor::ReleaseMonitor(const Runtime& runtime, const NodeEnvironment& environment, const DaemonNode& node)
    : logger_(runtime.logger),
      installed_(environment.releases.get_installed()),
      is_member_(is_member_role(environment.config.self.role)),
      reports_({.runtime = runtime,
                .node = node.transport_handler ? *node.transport_handler : *node.node,
                .chain_id = environment.chain.chain_id,
                .self = environment.config.self,
                .key_seed = environment.key_seed,
                .on_reports = node.on_member_reports}) {
  runtime.scheduler.schedule_periodic(update_interval, [this] { update_releases(); });
  if (const std::optional<ReleaseNumber>& release = installed_.get_replaced_release()) {
    logger_.warn(
        "the stored epoch names release {0}, which is not installed, so version {1} runs it and links with no member "
        "of release {0}. Install release {0} if the others run it; otherwise activate release {2}",
        format_release(*release), get_version(), format_release(get_own_release()));
  }
}

void ReleaseMonitor::update_releases() {
  installed_.update_checks();
  for (const auto& [release, result] : installed_.get_results()) {
    const std::string message = result ? "is ready" : "is not ready: " + result.error().message;
    if (std::exchange(logged_messages_[release], message) == message) continue;
    logger_.log(result ? spdlog::level::info : spdlog::level::err, "release {} {}", format_release(release), message);
  }
  if (is_member_) reports_.send_reports(installed_.list_ready_releases());
}

void ReleaseMonitor::add_status(NodeStatus& status) const {
  status.labels["version"] = get_version();
  std::vector<std::string> names;
  for (const ReleaseNumber release : installed_.list_ready_releases()) names.push_back(format_release(release));
  status.labels["ready_releases"] = fmt::to_string(fmt::join(names, ","));
  // Only a ReleaseWaitNode has set it.
  status.numbers.emplace("awaits_release", 0);
  status.numbers["failed_release_count"] = installed_.get_results().size() - names.size();
}

}  // namespace proofledger
