#pragma once

// Copies a node's files to the paths that the systemd units expect; see docs/operate/install.md.

#include "crypto/ed25519.hpp"
#include "crypto/hash.hpp"
#include "node/config.hpp"

namespace proofledger {

struct InstallationTarget {
  /// The instance of the systemd unit: 1 to 64 ASCII letters, digits, hyphens and underscores.
  std::string instance_name;
  std::filesystem::path prefix = "/";
};

struct InstalledNode {
  std::filesystem::path config_file;
  std::filesystem::path data_directory;
  std::string user_name;
  std::string unit_name;
};

/// Returns config.start_id_file or its default, which is beside the key. The directory of an installed key is
/// read-only, so for a key in PREFIX/etc/proofledger/NAME the default is in PREFIX/var/lib/proofledger-start-ids/NAME.
std::filesystem::path get_start_id_file(const NodeConfig& config);

/// Returns a file for a copy of the start id in the home directory of the process's user, and creates its directory.
/// The path depends on no configuration, so a redeployment leaves it alone. Returns an empty path if it is not
/// writable.
std::filesystem::path prepare_fallback_start_id_file(const Hash& chain_id, const PublicKey& identity_key);

/// Copies the files that `config` names into PREFIX/etc/proofledger/ROLE-INSTANCE, writes a configuration for the
/// copies, and creates PREFIX/var/lib/proofledger/ROLE-INSTANCE. `config` is the loaded `config_file`. The role's user
/// in PREFIX/etc/passwd gets access, and no other. It never replaces an installed node, and creates no voting record.
/// An interrupted call can be repeated. Throws IoError and std::filesystem::filesystem_error.
Result<InstalledNode> install_node(const std::filesystem::path& config_file, const NodeConfig& config,
                                   const InstallationTarget& target);

/// Returns the paths of `node` and the command that starts it, as lines for the operator.
std::string format_installed_node(const InstalledNode& node);

}  // namespace proofledger
