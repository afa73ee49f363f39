#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

/// One machine: a [[hosts]] table of a topology file.
struct HostPlan {
  std::string name = "local";
  /// The host name or IPv4 address that other hosts dial.
  std::string address = "127.0.0.1";
  /// Negative: holder i is in failure domain i mod count_default_failure_domains().
  int32_t failure_domain = -1;
  /// 0: as many as the machine that creates the cluster has.
  uint32_t core_count = 0;
  uint32_t producer_count = 0;
  uint32_t archive_count = 0;
  uint32_t prover_count = 0;
  uint32_t validator_count = 0;
  uint32_t replica_count = 0;
  uint32_t aggregator_count = 0;
  uint32_t validator_stake = 1;
  /// Serves HTTP to other hosts too, not only on loopback.
  bool has_public_http = false;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("name", name);
    visit("address", address);
    visit("failure_domain", failure_domain, 0, INT32_MAX);
    visit("core_count", core_count, 1, 1024);
    visit("producer_count", producer_count, 0, node_count_max);
    visit("archive_count", archive_count, 0, node_count_max);
    visit("prover_count", prover_count, 0, node_count_max);
    visit("validator_count", validator_count, 0, node_count_max);
    visit("replica_count", replica_count, 0, node_count_max);
    visit("aggregator_count", aggregator_count, 0, node_count_max);
    visit("validator_stake", validator_stake, 1, UINT32_MAX);
    visit("public_http", has_public_http);
  }

  /// Returns the number of nodes that have the ledger.
  uint32_t count_ledger_nodes() const { return producer_count + archive_count + replica_count; }
  bool operator==(const HostPlan&) const = default;

  static constexpr uint32_t node_count_max = 30000;
};

inline constexpr uint32_t aggregator_network_thread_count = 2;

/// One process of a cluster. Ports are unique in the whole cluster, so hosts may share an address.
struct NodePlan {
  NodeId id;
  HostPlan host;
  bool is_archive = false;
  uint16_t http_port = 0;
  /// 0 for a validator that only dials out.
  uint16_t peer_port = 0;
  uint32_t failure_domain = 0;
  uint32_t home_producer = 0;
  uint32_t network_thread_count = 0;
  /// A producer's signature verifiers, or a prover's proving threads.
  uint32_t worker_thread_count = 0;
  /// True for a node that joined after the genesis. Its key is random, not derived from its host's.
  bool is_added = false;

  /// Returns the address in the membership; empty without a peer port.
  std::string get_advertised_address() const;
  std::string get_listen_address() const;
  std::string get_http_address() const;
  std::string get_url() const;
};

/// Reads the [[hosts]] tables of a TOML file. Errors name the file, the key and the cause.
Result<std::vector<HostPlan>> read_topology_file(const std::filesystem::path& path);

/// Checks the host names, and that the hosts have enough nodes of each role to finalize a block.
Status validate_topology(const std::vector<HostPlan>& hosts);

/// Selects the count of one role, such as &HostPlan::prover_count.
using NodeCount = uint32_t HostPlan::*;

uint32_t count_nodes(const std::vector<HostPlan>& hosts, NodeCount count);
/// Returns 4, but 5 for five holders: four of those must be up, so the loss of a domain with two would stop finality.
uint32_t count_default_failure_domains(uint32_t holder_count);
/// Returns 0 for under 100 validators without emulated distance, which gain too little. Otherwise returns the lowest
/// equal number for each site that leaves an aggregator at most 500 validators.
uint32_t count_default_aggregators(uint32_t validator_count, bool has_distance);
uint32_t count_ports(const std::vector<HostPlan>& hosts);

/// Returns the producers, archives, provers, validators, replicas and aggregators of a valid topology, in this order,
/// using the count_ports() ports from `base_port` on.
std::vector<NodePlan> plan_nodes(const std::vector<HostPlan>& hosts, uint16_t base_port);

}  // namespace proofledger
