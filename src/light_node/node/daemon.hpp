#pragma once

// What the daemons share: the command line, start-up checks, the HTTP endpoints and the exit code.

#include "chain/epoch_source.hpp"
#include "net/http.hpp"
#include "node/config.hpp"
#include "node/member_report.hpp"
#include "node/transport_decorator.hpp"
#include "runtime/node.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

class Descriptor;
class ReleaseSwitch;

/// The checked inputs of a node. The data directory exists and is locked, and `chain` is the context of epoch 0.
/// When a node is created, the key is that of config.self in the latest stored epoch.
struct NodeEnvironment {
  const NodeConfig& config;
  const ChainContext& chain;
  const KeySeed& key_seed;
  ReleaseSwitch& releases;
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
  /// Optional. Completes the status of `node`.
  std::function<void(NodeStatus&)> add_status;
  /// Only on a holder. See ReportSender.
  std::function<std::vector<MemberReport>(NodeId sender, std::vector<MemberReport>)> on_member_reports;
  /// Optional. With it, the process switches to another release without destroying `node`, which can be slow.
  const EpochSource* epochs = nullptr;
  /// Required with `epochs`. Runs after the node has stopped, and before `dependencies` is destroyed. Returns the epoch
  /// from which no process of this node has signed, if that is known.
  std::function<std::optional<Epoch>()> prepare_switch;
  /// Optional. See HostOptions.
  Callback cancel_jobs;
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
  /// Optional. Creates and returns the directory of the file `handovers`, which is the data directory by default.
  std::function<std::filesystem::path(const NodeConfig&)> prepare_handover_directory;
  /// Optional. Removes the unfinished files of a node that is not running, before it waits for disk space.
  std::function<void(const NodeConfig&)> remove_temporary_files;
  /// Optional. Loads the state for the first create_node while the previous release still runs the node, and returns
  /// once that has closed `block_socket`. The data directory is not locked yet.
  std::function<Status(const NodeEnvironment&, const Descriptor& block_socket)> run_standby;
};

/// Runs a node until SIGTERM or SIGINT. While the key is not a member, it waits for its admission instead.
/// Returns the exit code: 0, 1 after a logged failure, or 2 for bad usage.
int run_daemon(int argc, const char* const* argv, const DaemonDefinition& definition);

}  // namespace proofledger
