#pragma once

#include "deployment/cluster.hpp"
#include "deployment/port_range.hpp"

namespace proofledger {

/// What a user asked for. An absent value takes the default in a new cluster, and matches any existing one.
struct ClusterRequest {
  /// If it is empty, the cluster has one loopback host with the counts below.
  std::filesystem::path topology_file;
  std::optional<uint32_t> producer_count;
  std::optional<uint32_t> archive_count;
  std::optional<uint32_t> prover_count;
  std::optional<uint32_t> validator_count;
  std::optional<uint32_t> replica_count;
  std::optional<uint32_t> aggregator_count;

  std::optional<uint32_t> wallet_count;
  std::filesystem::path balances_file;
  /// If set, it has that path, and receives the invalid rows.
  RowErrors* balance_errors = nullptr;
  /// Of the form "JPY:0": a code and its decimals. The wallets have the first, and the others have no supply.
  std::vector<std::string> currencies;
  std::optional<AccountMode> account_mode;
  std::optional<std::string> proof_profile;
  std::optional<std::string> link_profile;
  std::optional<SiteProfile> site_profile;
  std::optional<uint16_t> base_port;
  /// Node settings of the form "TABLE.KEY=VALUE".
  std::vector<std::string> setting_overrides;
  /// False leaves out the files that configure_host() writes. It matches any existing cluster.
  bool configures_hosts = true;
};

struct OpenedCluster {
  Cluster cluster;
  bool is_new = false;
  /// Holds the ports that were chosen for a new cluster.
  PortReservation ports;
};

/// Parses texts of the form "JPY:0". Without any, returns the development currency.
Result<std::vector<Currency>> parse_currencies(const std::vector<std::string>& texts);

/// Loads the cluster in `directory` and checks that it matches `request`. If the directory is absent, empty or left by
/// an interrupted creation, creates the keys, the genesis and the node configurations in it. Any other directory is an
/// error, and stays unchanged.
Result<OpenedCluster> open_or_create_cluster(const std::filesystem::path& directory, const ClusterRequest& request,
                                             const ProgressReporter& report_progress);

}  // namespace proofledger
