#pragma once

// Each node's key file and configuration. They follow from the cluster's description and the host's key, so each host
// can write its own.

#include "crypto/ed25519.hpp"
#include "deployment/cluster.hpp"

namespace proofledger {

KeySeed derive_node_key(const KeySeed& host_seed, NodeId node);

/// Writes the key files and configurations that `nodes` lack. The caller holds the lock.
Status write_missing_node_files(const Cluster& cluster, std::span<const NodePlan> nodes);

/// Sets link_loss_percent in the configuration of each validator among `nodes`. The caller holds the lock.
Status set_link_loss(const Cluster& cluster, std::span<const NodePlan> nodes, uint32_t loss_percent);

/// Writes all that the host needs to start: its nodes' keys, their configurations, which it replaces, and the genesis
/// accounts if it has a holder. `setting_overrides` apply on top of the cluster's. Returns the node count.
Result<size_t> configure_host(Cluster cluster, const std::string& host_name,
                              const std::vector<std::string>& setting_overrides,
                              const ProgressReporter& report_progress);

/// Once a holder of the genesis is retired, adds the current holders' addresses to the existing configurations of
/// `nodes`, so that they find the chain with an empty disk.
Status update_producer_endpoints(const Cluster& cluster, std::span<const NodePlan> nodes);

}  // namespace proofledger
