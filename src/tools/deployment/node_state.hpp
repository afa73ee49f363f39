#pragma once

// What a copy of a cluster directory can observe of the nodes: their recorded processes and their HTTP status.

#include <boost/json/object.hpp>

#include "deployment/cluster.hpp"
#include "deployment/process.hpp"

namespace proofledger {

/// The last process that was started for a node from this copy of the directory.
struct ProcessRecord {
  ProcessIdentity process;
  /// Empty for a shipped daemon.
  std::string fault;
};

std::optional<ProcessRecord> load_process_record(const ClusterLayout& layout, NodeId node);
void save_process_record(const ClusterLayout& layout, NodeId node, const ProcessRecord& record);

enum class NodeState : uint8_t {
  ready,
  /// It answers, but has not caught up since its start.
  syncing,
  unresponsive,
  paused,
  stopped,
  /// It runs on another host, and serves HTTP only there.
  remote,
  /// It answers, but its key is not in the membership: not yet, or no longer.
  non_member,
  /// It answers, but has no working program of the active release.
  awaiting_release,
};

const char* get_state_name(NodeState state);

struct NodeObservation {
  NodePlan node;
  NodeState state = NodeState::stopped;
  std::optional<ProcessRecord> record;
  /// The body of /v1/status; empty unless the node answers.
  boost::json::object status;

  std::optional<uint64_t> find_number(std::string_view name) const;
};

/// Queries `nodes` in parallel, each for at most `timeout`. An answer from another chain or node counts as none.
std::vector<NodeObservation> observe_nodes(const Cluster& cluster, std::span<const NodePlan> nodes, Duration timeout);

/// Returns the highest value of a status number, or 0 if no node reports it.
uint64_t find_maximum(std::span<const NodeObservation> observations, std::string_view name);

/// Returns the node's name, role, host, pid, url, data_directory, config_file and log_file.
boost::json::object describe_node(const Cluster& cluster, const NodePlan& node,
                                  const std::optional<ProcessRecord>& record);

/// Returns the leader, the heights and each node's description and state.
boost::json::object summarize_cluster(const Cluster& cluster, std::span<const NodeObservation> observations);

/// Rewrites the node list from the process records. The caller holds the lock.
void write_node_list(const Cluster& cluster);

}  // namespace proofledger
