#pragma once

// The directory in which an operator keeps one node's key, member file, configuration and data. Nothing here creates a
// voting record: a validator that joins needs none, and a directory cannot show that its key has never signed.

#include "governance/member_file.hpp"

namespace proofledger {

struct NodeDirectory {
  std::filesystem::path root;

  std::filesystem::path get_key_file() const { return root / "node.key"; }
  std::filesystem::path get_member_file() const { return root / "member.json"; }
  std::filesystem::path get_config_file() const { return root / "node.toml"; }
};

struct NodeSetup {
  std::filesystem::path genesis_file;
  /// Holders only. Empty selects the file beside the genesis.
  std::filesystem::path genesis_accounts_file;
  /// Empty selects a loopback port that depends on the role.
  std::string http_address;
  /// Empty selects the port of the member's address, on all interfaces unless that address is a loopback address.
  std::string listen_address;
  std::vector<std::string> producer_endpoints;
  /// Of the form "TABLE.KEY=VALUE".
  std::vector<std::string> setting_overrides;
};

/// Writes a new key and its member file. If the directory has a key, keeps it, and writes only a missing member file;
/// a different request is then an error.
Result<MemberFile> create_node_identity(const NodeDirectory& directory, const MemberRequest& request);

/// Copies the genesis into the directory, and writes the configuration. Refuses to replace a different configuration
/// or the genesis of another chain. Returns the chain id.
Result<Hash> configure_node(const NodeDirectory& directory, const NodeSetup& setup);

}  // namespace proofledger
