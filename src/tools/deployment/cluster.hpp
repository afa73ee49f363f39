#pragma once

#include <map>

#include "deployment/cluster_layout.hpp"
#include "deployment/genesis_accounts.hpp"
#include "deployment/topology.hpp"
#include "net/site_profile.hpp"

namespace proofledger {

/// A cluster directory and the parameters that were fixed when it was created.
struct Cluster {
  ClusterLayout layout;
  /// Hexadecimal.
  std::string chain_id;
  uint32_t wallet_count = 0;
  std::string proof_profile;
  std::string link_profile;
  uint16_t base_port = 0;
  /// TOML values by "table.key", for the configuration of every node whose role has that table.
  std::map<std::string, std::string> settings;
  std::vector<HostPlan> hosts;
  /// False if the only host is the default one, because no topology file was given.
  bool has_topology = false;
  /// False for a cluster that version 0.1 created.
  bool has_salted_genesis = true;
  SiteProfile site_profile = SiteProfile::none;
  /// Of the genesis wallets.
  AccountMode account_mode = default_account_mode;
  /// Those that follow from hosts and base_port, without the retired ones, and then the added ones.
  std::vector<NodePlan> nodes;

  /// Returns true if this copy of the directory launches the nodes of `host`.
  bool is_local(const HostPlan& host) const;
  /// Returns true if this machine can reach the HTTP ports of `host`.
  bool is_http_reachable(const HostPlan& host) const { return host.has_public_http || is_local(host); }
  /// Returns the URLs of the nodes of `role` whose hosts are reachable.
  std::vector<std::string> list_reachable_urls(NodeRole role) const;
  /// Returns each holder's address, or none while all holders of the genesis are left.
  std::vector<std::string> list_changed_holder_addresses() const;
  Result<NodePlan> find_node(std::string_view name) const;
  /// An empty `name` selects the only host.
  Result<HostPlan> find_host(std::string_view name) const;
  /// Returns the nodes of the host, or all nodes if `host_name` is empty.
  std::vector<NodePlan> list_host_nodes(std::string_view host_name) const;
  Result<OpeningBalances> load_opening_balances() const;
};

/// Returns the layout of `directory` with absolute paths.
ClusterLayout make_cluster_layout(const std::filesystem::path& directory);

Result<Cluster> load_cluster(const std::filesystem::path& directory);

/// Durably writes the description, which completes the directory.
void save_cluster(const Cluster& cluster);

/// Generates the genesis accounts file again if this copy of the directory lacks it. The caller holds the lock.
Status restore_genesis_accounts(const Cluster& cluster, const ProgressReporter& report_progress);

}  // namespace proofledger
