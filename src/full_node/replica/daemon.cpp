#include "replica/daemon.hpp"

#include "access/token_registry.hpp"
#include "history/snapshot.hpp"
#include "net/host.hpp"
#include "producer/ledger_daemon.hpp"
#include "replica/chain_directory.hpp"
#include "replica/replica_node.hpp"

namespace proofledger {
namespace {

Result<std::string> load_holder_token(const NodeConfig& config) {
  if (config.holder_token_file.empty()) return "";
  return read_token_file(config.holder_token_file);
}

Status check_replica_inputs(const NodeEnvironment& environment, ProducerOptions& options) {
  PROOFLEDGER_RETURN_IF_ERROR(load_holder_token(environment.config));
  PROOFLEDGER_RETURN_IF_ERROR(load_token_registry(environment.config.token_registry_file));
  options.data_directory = find_chain_directory(get_native_file_system(), environment.config.data_directory).path;
  options.genesis_accounts_path = environment.config.genesis_accounts_file;
  return Producer::check_options(get_native_file_system(), environment.chain, options);
}

ChainDirectory prepare_chain_directory(const NodeConfig& config) {
  ChainDirectory directory = find_chain_directory(get_native_file_system(), config.data_directory);
  get_native_file_system().create_directories(directory.path);
  return directory;
}

Result<DaemonNode> create_replica_node(const Runtime& runtime, const NodeEnvironment& environment,
                                       ProducerOptions& options, std::optional<AccessPolicy>& access_policy) {
  const auto token = load_holder_token(environment.config);
  PROOFLEDGER_RETURN_IF_ERROR(token);
  const ChainDirectory directory = prepare_chain_directory(environment.config);
  options.genesis_accounts_path = environment.config.genesis_accounts_file;
  return create_ledger_daemon_node(runtime, environment, directory.path, access_policy, [&](OutcomeIndex& index) {
    return ReplicaNode::create(runtime, environment.chain, {directory, *token, options}, index);
  });
}

void remove_temporary_files(const NodeConfig& config) {
  FileSystem& file_system = get_native_file_system();
  remove_temporary_snapshots(file_system, find_chain_directory(file_system, config.data_directory).path / "snapshots");
}

}  // namespace

int run_replica_daemon(int argc, const char* const* argv) {
  ProducerOptions options{.ingress = make_native_ingress_settings()};
  ReplicaSettings settings;
  std::optional<AccessPolicy> access_policy = make_initial_access_policy();
  const auto create_node = [&](const Runtime& runtime, const NodeEnvironment& environment) {
    options.producer = settings.state;
    return create_replica_node(runtime, environment, options, access_policy);
  };
  const auto run_standby = [&](const NodeEnvironment& environment, const Descriptor& block_socket) {
    options.producer = settings.state;
    return run_ledger_standby(environment, block_socket, options, access_policy);
  };
  return run_daemon(
      argc, argv,
      {.role = NodeRole::replica,
       .settings_tables = {{"replica", settings}, {"ingress", options.ingress}},
       .create_node = create_node,
       .check_inputs = [&](const NodeEnvironment& environment) { return check_replica_inputs(environment, options); },
       .prepare_handover_directory = [](const NodeConfig& config) { return prepare_chain_directory(config).path; },
       .remove_temporary_files = remove_temporary_files,
       .run_standby = run_standby});
}

}  // namespace proofledger
