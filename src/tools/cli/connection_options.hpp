#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "chain/chain_context.hpp"
#include "cli/command.hpp"
#include "client/client.hpp"

namespace proofledger {

/// How a client command finds the chain: a cluster directory, explicit files and endpoints, or a directory with
/// overrides.
struct ConnectionOptions {
  std::filesystem::path cluster_directory;
  std::filesystem::path genesis_file;
  /// "host:port" by producer index; empty selects the addresses in the genesis.
  std::vector<std::string> producer_addresses;
  /// Each is "PUBLIC_KEY@host:port", or the name of a node in the cluster directory.
  std::vector<std::string> replicas;
  /// Empty selects client.token in the cluster directory, or no token without one.
  std::filesystem::path token_file;
  /// The authorities of https:// URLs. Empty selects ca.pem in the cluster directory, or those of the system.
  std::filesystem::path ca_file;
  /// "EPOCH:HASH", or empty.
  std::string checkpoint;
  Height read_height_min = 0;
  bool allows_stale_reads = false;
  /// The seed from which every development wallet's key is derived.
  std::filesystem::path wallet_seed_file;
};

/// Adds --cluster, --genesis, --endpoints, --token-file and --checkpoint. `options` must outlive the parse.
void add_connection_options(CLI::App& command, ConnectionOptions& options);
/// Must follow add_connection_options(). Only load_client_options() reads it.
void add_replicas_option(CLI::App& command, ConnectionOptions& options);
/// Adds --cluster and --genesis, for commands that work offline.
void add_genesis_options(CLI::App& command, ConnectionOptions& options);
void add_endpoints_option(CLI::App& command, ConnectionOptions& options);
void add_checkpoint_option(CLI::App& command, ConnectionOptions& options);
/// Adds --wallet-seed-file, for commands that sign.
void add_wallet_seed_option(CLI::App& command, ConnectionOptions& options);

/// Returns `explicit_file` if it is set, else `file_name` in the cluster directory, else a usage error that names
/// `option_name`.
Result<std::filesystem::path> resolve_cluster_file(const ConnectionOptions& options,
                                                   const std::filesystem::path& explicit_file,
                                                   std::string_view file_name, std::string_view option_name);

/// Reads the genesis, and checks that --endpoints, if given, lists an address for each of its producers.
Result<std::shared_ptr<const ChainContext>> load_client_chain(const ConnectionOptions& options);
Result<std::optional<PinnedCheckpoint>> parse_checkpoint_option(const ConnectionOptions& options);
/// Returns the options of a Client with the endpoints, the checkpoint and the token.
Result<ClientOptions> load_client_options(const ConnectionOptions& options);
Result<std::filesystem::path> resolve_wallet_seed_file(const ConnectionOptions& options);

/// Returns --endpoints or, by default, Cluster::list_changed_holder_addresses() as bootstrap addresses.
ClientOptions load_endpoint_options(const ConnectionOptions& options);

}  // namespace proofledger
