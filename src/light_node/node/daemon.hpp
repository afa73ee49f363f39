#pragma once

// What the three daemons share: the command line, start-up checks, the HTTP endpoints and the exit code.

#include "net/http.hpp"
#include "node/config.hpp"
#include "node/transport_decorator.hpp"
#include "runtime/node.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// The checked inputs of a node. The data directory exists and is locked, and `chain` is the context of epoch 0.
/// When a node is created, the key is that of config.self in the latest stored epoch.
struct NodeEnvironment {
  const NodeConfig& config;
  const ChainContext& chain;
  const KeySeed& key_seed;
};

struct DaemonNode {
  /// Owns whatever must outlive `node`.
  std::shared_ptr<void> dependencies;
  std::unique_ptr<Node> node;
  /// Null for a node that keeps no headers.
  const HeaderStore* header_store = nullptr;
  /// Optional. Receives the requests that the common endpoints decline.
  HttpHandler api_handler;
  /// Optional. See HttpSecurity.
  decltype(HttpSecurity::check_header) check_header;
  /// Optional. See HostOptions.
  std::function<bool(NodeId client)> is_client_authenticated;
  /// Optional. Receives the transport's events instead of `node`, and passes on those of `node`.
  std::shared_ptr<TransportHandler> transport_handler;
  /// If true, the node is suspended while its disk is full.
  bool writes_to_disk = true;
};

struct DaemonDefinition {
  NodeRole role = NodeRole::producer;
  /// Assigned from the configuration file before any function is called.
  std::vector<SettingsTable> settings_tables;
  std::function<Result<DaemonNode>(const Runtime&, const NodeEnvironment&)> create_node;
  /// Optional. Returns the error that create_node would find in the settings or the input files, and changes no file.
  std::function<Status(const NodeEnvironment&)> check_inputs;
  /// Optional. The flag --initialize runs it instead of the node.
  std::function<Status(const NodeEnvironment&)> initialize;
  /// Optional.
  TransportDecorator decorate_transport;
};

/// Runs a node until SIGTERM or SIGINT. While the key is not a member, it waits for its admission instead.
/// Returns the exit code: 0, 1 after a logged failure, or 2 for bad usage.
int run_daemon(int argc, const char* const* argv, const DaemonDefinition& definition);

}  // namespace proofledger
