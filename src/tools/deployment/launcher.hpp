#pragma once

// Starts and stops the nodes of one host. The daemons are found beside the running executable.

#include "base/time.hpp"
#include "deployment/cluster.hpp"

namespace proofledger {

struct LaunchOptions {
  /// May be empty if the cluster has one host.
  std::string host_name;
  /// If it is set, the nodes' data lives in a subdirectory of it that is named after the chain.
  std::filesystem::path data_root;
  /// The host has run before from another copy of the directory, so its validators must not get new voting records.
  bool is_replacement = false;
  /// False returns as soon as the started nodes answer, for a host that is started before a quorum runs.
  bool waits_for_finality = true;
  /// Written to the configurations of the host's validators, so later launches keep it.
  std::optional<uint32_t> link_loss_percent;
  /// Zero derives the timeout from the wallet count.
  Duration timeout{};
};

/// Starts the host's nodes that are not running, and returns their count once they are ready and a new block is final.
/// If one of them exits or the timeout passes, stops them again, and the error quotes the log.
Result<size_t> start_host(const Cluster& cluster, const LaunchOptions& options,
                          const ProgressReporter& report_progress);

/// Stops the node if it runs, and starts it again: as the shipped daemon or, if `fault` is set, as the faulty test
/// program. Returns once the process runs.
Status restart_node(const Cluster& cluster, const NodePlan& node, const std::string& fault,
                    const ProgressReporter& report_progress);

/// Like restart_node(), and first creates a validator's voting record. The caller has just generated the node's key.
Status start_new_node(const Cluster& cluster, const NodePlan& node, const ProgressReporter& report_progress);

Status wait_until_node_ready(const Cluster& cluster, const NodePlan& node, const ProgressReporter& report_progress);

/// Returns how many of `nodes` were running. The caller holds the lock.
Result<size_t> stop_nodes(const Cluster& cluster, std::span<const NodePlan> nodes);

/// Stops the processes that this copy of the directory started, for one host or, if `host_name` is empty, for all.
/// Returns how many were running.
Result<size_t> stop_host(const Cluster& cluster, const std::string& host_name);

}  // namespace proofledger
