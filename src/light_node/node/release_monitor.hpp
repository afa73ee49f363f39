#pragma once

#include "node/daemon.hpp"
#include "node/installed_releases.hpp"
#include "node/report_sender.hpp"

namespace proofledger {

/// Checks the later releases that are installed beside a running node, and logs and reports the results.
class ReleaseMonitor {
 public:
  ReleaseMonitor(const Runtime& runtime, const NodeEnvironment& environment, const DaemonNode& node);

  /// Returns the receiver of the transport's events, which passes on those of the node.
  TransportHandler& get_transport_handler() { return reports_; }
  void add_status(NodeStatus& status) const;

 private:
  void update_releases();

  spdlog::logger& logger_;
  InstalledReleases& installed_;
  const bool is_member_;
  ReportSender reports_;
  std::map<ReleaseNumber, std::string> logged_messages_;
};

}  // namespace proofledger
