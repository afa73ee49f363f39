#include "producer/daemon.hpp"

#include "access/http_authentication.hpp"
#include "access/token_registry.hpp"
#include "crypto/instruction_set.hpp"
#include "explorer/diagnosis_endpoint.hpp"
#include "explorer/explorer.hpp"
#include "http_api/http_api.hpp"
#include "http_api/http_handovers.hpp"
#include "net/host.hpp"
#include "node/abort_handler.hpp"
#include "node/daemon.hpp"
#include "producer/producer.hpp"

namespace proofledger {
namespace {

void complete_options(const NodeEnvironment& environment, ProducerOptions& options) {
  options.producer_index = environment.config.self.index;
  options.key_seed = environment.key_seed;
  options.data_directory = environment.config.data_directory;
  options.genesis_accounts_path = environment.config.genesis_accounts_file;
}

Status check_producer_inputs(const NodeEnvironment& environment, ProducerOptions& options) {
  complete_options(environment, options);
  PROOFLEDGER_RETURN_IF_ERROR(load_token_registry(environment.config.token_registry_file));
  return Producer::check_options(get_native_file_system(), environment.chain, options);
}

Result<DaemonNode> create_producer_node(const Runtime& runtime, const NodeEnvironment& environment,
                                        ProducerOptions& options, std::optional<AccessPolicy>& access_policy) {
  const auto& [config, chain, key_seed] = environment;
  complete_options(environment, options);
  auto policy_source =
      watch_token_registry(runtime, config.token_registry_file, config.allows_anonymous_clients, access_policy);
  PROOFLEDGER_RETURN_IF_ERROR(policy_source);
  auto outcome_index = open_outcome_index(config.data_directory / "index", chain.chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(outcome_index);
  auto producer = Producer::create(runtime, chain, options, **outcome_index);
  PROOFLEDGER_RETURN_IF_ERROR(producer);
  const HeaderStore& header_store = (*producer)->get_header_store();
  ClientService& service = (*producer)->get_client_service();
  service.set_access_policy_source(std::move(*policy_source));
  const auto check_header = [&service](const HttpRequest& request) -> std::optional<HttpResponse> {
    const auto grant = service.authenticate(request);
    return grant ? std::nullopt : std::optional(make_access_problem(grant.error()));
  };
  HttpHandler api_handler = [handovers = create_handover_handler(runtime.scheduler, (*producer)->get_epochs()),
                             diagnosis = create_diagnosis_handler(config.self, chain.chain_id, **producer),
                             clients = create_client_api_handler(runtime.scheduler, service)](
                                const HttpRequest& request, const HttpResponder& respond) {
    return handovers(request, respond) || diagnosis(request, respond) || clients(request, respond);
  };
  return DaemonNode{.dependencies = std::move(*outcome_index),
                    .node = std::move(*producer),
                    .header_store = &header_store,
                    .api_handler = create_explorer_handler(std::move(api_handler)),
                    .check_header = check_header,
                    .is_client_authenticated = [&service](NodeId client) { return service.is_authenticated(client); }};
}

}  // namespace

int run_producer_daemon(int argc, const char* const* argv, const TransportDecorator& decorate_transport,
                        void (*reserve_heap)(uint32_t genesis_account_count)) {
  ProducerOptions options;
  // The threads must stay busy while the protocol thread handles a large block.
  if (get_instruction_set() == InstructionSet::avx2) options.ingress.verifier_batch_size = 256;
  if (get_instruction_set() == InstructionSet::avx512_ifma) options.ingress.verifier_batch_size = 512;
  // Outlives the nodes, because the process creates a new one after a full disk or a change of its membership slot.
  std::optional<AccessPolicy> access_policy;
  // The earlier tokens are lost, so an invalid registry then admits no client until it is repaired.
  if (has_restarted_after_abort()) access_policy.emplace();
  const auto create_node = [&](const Runtime& runtime, const NodeEnvironment& environment) {
    if (reserve_heap != nullptr) std::exchange(reserve_heap, nullptr)(environment.chain.genesis.account_count);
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
                     .decorate_transport = decorate_transport});
}

}  // namespace proofledger
