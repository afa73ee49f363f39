#include "producer/daemon.hpp"

#include "access/token_registry.hpp"
#include "history/snapshot.hpp"
#include "net/host.hpp"
#include "node/disk_space.hpp"
#include "node/release_switch.hpp"
#include "objects/s3_store.hpp"
#include "producer/block_deletion.hpp"
#include "producer/ledger_daemon.hpp"

namespace proofledger {
namespace {

Status complete_options(const NodeEnvironment& environment, ProducerOptions& options, std::stop_token stop_token = {}) {
  options.producer_index = environment.config.self.index;
  options.key_seed = environment.key_seed;
  options.data_directory = environment.config.data_directory;
  options.genesis_accounts_path = environment.config.genesis_accounts_file;
  if (environment.config.object_stores_file.empty()) return {};
  // A step that fails is repeated anyway. The attempts let most steps succeed while a store throttles.
  constexpr unsigned attempt_count = 4;
  return open_s3_stores(environment.config.object_stores_file,
                        {.attempt_count = attempt_count, .stop_token = std::move(stop_token)})
      .map([&](ObjectStores stores) { options.object_stores = std::move(stores); });
}

Status check_producer_inputs(const NodeEnvironment& environment, ProducerOptions& options) {
  PROOFLEDGER_RETURN_IF_ERROR(complete_options(environment, options));
  PROOFLEDGER_RETURN_IF_ERROR(load_token_registry(environment.config.token_registry_file));
  return Producer::check_options(get_native_file_system(), environment.chain, options);
}

Result<DaemonNode> create_producer_node(const Runtime& runtime, const NodeEnvironment& environment,
                                        ProducerOptions& options, std::optional<AccessPolicy>& access_policy) {
  std::stop_source stop_source;
  PROOFLEDGER_RETURN_IF_ERROR(complete_options(environment, options, stop_source.get_token()));
  options.first_process_epoch = environment.releases.take_first_process_epoch();
  auto node = create_ledger_daemon_node(runtime, environment, options.data_directory, access_policy,
                                        [&](OutcomeIndex& index) -> Result<std::unique_ptr<LedgerNode>> {
                                          return Producer::create(runtime, environment.chain, options, index);
                                        });
  if (node) node->cancel_jobs = [stop_source] { stop_source.request_stop(); };
  if (node && deletes_old_blocks(options.producer)) maintain_space_reserve(runtime.scheduler, options.data_directory);
  return node;
}

void remove_temporary_files(const NodeConfig& config) {
  remove_temporary_snapshots(get_native_file_system(), config.data_directory / "snapshots");
}

}  // namespace

int run_producer_daemon(int argc, const char* const* argv, const TransportDecorator& decorate_transport,
                        void (*reserve_heap)(uint32_t genesis_account_count)) {
  ProducerOptions options{.ingress = make_native_ingress_settings()};
  std::optional<AccessPolicy> access_policy = make_initial_access_policy();
  const auto reserve_heap_once = [&](const NodeEnvironment& environment) {
    if (reserve_heap != nullptr) std::exchange(reserve_heap, nullptr)(environment.chain.genesis.account_count);
  };
  const auto run_standby = [&](const NodeEnvironment& environment, const Descriptor& block_socket) {
    reserve_heap_once(environment);
    return run_ledger_standby(environment, block_socket, options, access_policy);
  };
  const auto create_node = [&](const Runtime& runtime, const NodeEnvironment& environment) {
    reserve_heap_once(environment);
    return create_producer_node(runtime, environment, options, access_policy);
  };
  const auto check_inputs = [&](const NodeEnvironment& environment) {
    return check_producer_inputs(environment, options);
  };
  return run_daemon(argc, argv,
                    {.role = NodeRole::producer,
                     .settings_tables = {{"producer", options.producer},
                                         {"ingress", options.ingress},
                                         {"consensus", options.consensus}},
                     .create_node = create_node,
                     .check_inputs = check_inputs,
                     .decorate_transport = decorate_transport,
                     .remove_temporary_files = remove_temporary_files,
                     .run_standby = run_standby});
}

}  // namespace proofledger
