#pragma once

// Changes the membership of a cluster whose directory has the governance key.

#include "deployment/cluster.hpp"
#include "governance/change_submission.hpp"

namespace proofledger {

struct NodeAddition {
  /// As in MemberRequest.
  std::string role;
  /// May be empty if the cluster has one host.
  std::string host_name;
  uint64_t stake = 1;
  /// Gives a validator an address.
  bool is_relay = false;
  /// By default the host's, or else the one of the first four that has the fewest holders.
  std::optional<uint32_t> failure_domain;
  /// The first of two ports. By default, free ones.
  std::optional<uint16_t> base_port;
};

struct LocalChange {
  NodeId node;
  /// The epoch that the change started.
  Epoch epoch = 0;
  Height height = 0;
};

/// Applies changes that the cluster's own governance keys sign. The wallet's client must have the latest epoch.
struct LocalGovernance {
  Cluster& cluster;
  Wallet& wallet;
  std::vector<KeySeed> governance_keys;
  ProgressReporter report_progress;
  /// See check_halt_warnings_accepted().
  std::vector<std::string> accepted_warnings;

  /// Creates a node with a new key, starts it, admits it, and waits until it is ready. It takes the first vacant slot
  /// and so its name; a former member of that name is retired first.
  Result<LocalChange> add_node(const NodeAddition& addition) const;
  /// Removes the member from the membership, and then retires its node.
  Result<LocalChange> remove_node(const std::string& reference) const;
};

}  // namespace proofledger
