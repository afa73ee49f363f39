#pragma once

#include <filesystem>
#include <string>

#include "runtime/node_id.hpp"

namespace proofledger {

/// The paths in a cluster directory. No file in it contains the directory's own path, except the node list, which every
/// launch rewrites; so the directory can be moved or copied to other hosts.
struct ClusterLayout {
  using Path = std::filesystem::path;

  Path root;

  /// Written last by a creation, so it exists only in a complete directory.
  Path get_description_file() const { return root / "deployment.json"; }
  /// Exists during a creation, and shows that the directory's other content may be deleted.
  Path get_incomplete_marker() const { return root / "creation-incomplete"; }
  Path get_node_list_file() const { return root / "cluster.json"; }
  Path get_genesis_file() const { return root / "genesis.json"; }
  Path get_genesis_accounts_file() const { return root / "genesis-accounts.snapshot"; }
  /// Absent if all wallets open with the default balance.
  Path get_balances_file() const { return root / "opening-balances.csv"; }
  Path get_wallet_seed_file() const { return root / "wallet-seed.key"; }
  Path get_governance_key_file() const { return root / "governance.key"; }
  /// The digests, scopes and quotas of the issued API tokens.
  Path get_token_registry_file() const { return root / "tokens.json"; }
  /// A token for all accounts, which commands with --cluster use by default. A development cluster has none.
  Path get_client_token_file() const { return root / "client.token"; }
  /// The issuer of the producers' HTTPS certificates. Its key is not kept.
  Path get_ca_certificate_file() const { return root / "ca.pem"; }
  /// The certificate and the key of the HTTPS servers of one host.
  Path get_tls_file(const std::string& host_name) const { return root / "host-keys" / (host_name + ".pem"); }
  /// The token that a replica presents to the holders. A development cluster has none.
  Path get_holder_token_file(NodeId replica) const { return root / "host-keys" / (format_node_id(replica) + ".token"); }
  /// The seed from which the keys of the host's nodes are derived.
  Path get_host_key_file(const std::string& host_name) const { return root / "host-keys" / (host_name + ".key"); }

  Path get_key_file(NodeId node) const { return root / "keys" / (format_node_id(node) + ".key"); }
  Path get_config_file(NodeId node) const { return root / "config" / (format_node_id(node) + ".toml"); }
  Path get_log_file(NodeId node) const { return root / "logs" / (format_node_id(node) + ".log"); }
  Path get_process_file(NodeId node) const { return root / "processes" / (format_node_id(node) + ".json"); }
  /// A directory, or a symbolic link to one on another disk.
  Path get_data_root() const { return root / "data"; }
  Path get_data_directory(NodeId node) const { return get_data_root() / format_node_id(node); }
  /// Exists once the validators of the host may have voted. It is outside the data root, and so survives a disk loss.
  Path get_initialized_marker(const std::string& host_name) const { return root / "initialized-hosts" / host_name; }
};

}  // namespace proofledger
