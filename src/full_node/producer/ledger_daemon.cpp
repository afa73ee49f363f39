#include "producer/ledger_daemon.hpp"

#include "access/http_authentication.hpp"
#include "access/registry_exchange.hpp"
#include "crypto/instruction_set.hpp"
#include "explorer/diagnosis_endpoint.hpp"
#include "explorer/explorer.hpp"
#include "http_api/http_api.hpp"
#include "http_api/http_handovers.hpp"
#include "net/host.hpp"
#include "node/abort_handler.hpp"
#include "objects/token_shipper.hpp"
#include "producer/member_service.hpp"
#include "producer/standby_service.hpp"

namespace proofledger {
namespace {

/// Offers each registry in `directory` as a peer would, and then removes them.
void offer_downloaded_registries(FileSystem& file_system, const std::filesystem::path& directory,
                                 RegistryWatcher& tokens) {
  if (!file_system.exists(directory) || tokens.find_sealed_registry() == nullptr) return;
  for (const std::string& name : file_system.list_directory(directory)) {
    const auto registry = load_registry_document(directory / name);
    if (registry && registry->seal) tokens.offer_registry(make_signed_registry(*registry));
  }
  std::filesystem::remove_all(directory);
}

}  // namespace

IngressSettings make_native_ingress_settings() {
  IngressSettings settings;
  // The threads must stay busy while the protocol thread handles a large block.
  if (get_instruction_set() == InstructionSet::avx2) settings.verifier_batch_size = 512;
  if (get_instruction_set() == InstructionSet::avx512_ifma) settings.verifier_batch_size = 1024;
  return settings;
}

std::optional<AccessPolicy> make_initial_access_policy() {
  // The earlier tokens are lost, so an invalid registry then admits no client until it is repaired.
  return has_restarted_after_abort() ? std::optional(AccessPolicy()) : std::nullopt;
}

Result<DaemonNode> create_ledger_daemon_node(const Runtime& runtime, const NodeEnvironment& environment,
                                             const std::filesystem::path& ledger_directory,
                                             std::optional<AccessPolicy>& access_policy,
                                             const LedgerNodeFactory& create_node) {
  const auto& [config, chain, key_seed, releases] = environment;
  const auto tokens = std::make_shared<RegistryWatcher>(
      runtime,
      RegistryWatcher::Options{config.token_registry_file, config.data_directory / latest_tokens_file_name,
                               config.allows_anonymous_clients},
      access_policy);
  PROOFLEDGER_RETURN_IF_ERROR(tokens->load_policy());
  offer_downloaded_registries(runtime.file_system, config.data_directory / downloaded_tokens_directory_name, *tokens);
  auto outcome_index = open_outcome_index(ledger_directory / "index", chain.chain_id);
  PROOFLEDGER_RETURN_IF_ERROR(outcome_index);
  auto node = create_node(**outcome_index);
  PROOFLEDGER_RETURN_IF_ERROR(node);
  const HeaderStore& header_store = (*node)->get_header_store();
  ClientService& service = (*node)->get_client_service();
  service.set_access_policy_source(std::bind_front(&RegistryWatcher::get_policy, tokens));
  const auto exchange = std::make_shared<RegistryExchange>(runtime, tokens, **node, [&service](NodeId client) {
    const Result<GrantPtr> grant = service.find_grant(client);
    return grant && (*grant)->can_read_all();
  });
  const auto check_header = [&service](const HttpRequest& request) -> std::optional<HttpResponse> {
    const auto grant = service.authenticate(request);
    return grant ? std::nullopt : std::optional(make_access_problem(grant.error()));
  };
  const auto standby = std::make_shared<StandbyService>(
      StandbyService::Dependencies{runtime, releases, **node, **outcome_index, ledger_directory});
  const bool is_holder = config.self.role == NodeRole::producer;
  const auto members =
      is_holder ? std::make_shared<MemberService>(runtime, **node, exchange, ledger_directory) : nullptr;
  HttpHandler api_handler = [standby, members,
                             handovers = create_handover_handler(runtime.scheduler, (*node)->get_epochs()),
                             diagnosis = create_diagnosis_handler(config.self, chain.chain_id, **node),
                             clients = create_client_api_handler(runtime.scheduler, service)](
                                const HttpRequest& request, const HttpResponder& respond) {
    return handovers(request, respond) || standby->handle_request(request, respond) ||
           (members && (diagnosis(request, respond) || members->handle_request(request, respond))) ||
           clients(request, respond);
  };
  const auto add_status = [standby, members](NodeStatus& status) {
    standby->add_status(status);
    if (members) members->add_status(status);
  };
  const auto prepare_switch = [standby, members, &ledger = **node] {
    standby->prepare_switch();
    if (members) members->prepare_switch();
    return ledger.find_first_process_epoch();
  };
  const EpochSource& epochs = (*node)->get_epochs();
  DaemonNode daemon_node{
      .dependencies = std::move(*outcome_index),
      .node = std::move(*node),
      .header_store = &header_store,
      .api_handler = create_explorer_handler(std::move(api_handler)),
      .check_header = check_header,
      .is_client_authenticated = [&service](NodeId client) { return service.is_authenticated(client); },
      .transport_handler = exchange,
      .add_status = add_status,
      .epochs = &epochs,
      .prepare_switch = prepare_switch};
  if (is_holder) {
    daemon_node.transport_handler = members;
    daemon_node.on_member_reports = std::bind_front(&MemberService::add_reports, members);
  }
  return daemon_node;
}

Status run_ledger_standby(const NodeEnvironment& environment, const Descriptor& block_socket, ProducerOptions& options,
                          std::optional<AccessPolicy>& access_policy) {
  // The switch cannot be undone, so a registry that is invalid by then must not end the node. Tokens that were loaded
  // now could be revoked in the meantime, so the node then admits no client until the registry is repaired.
  access_policy = AccessPolicy();
  options.genesis_accounts_path = environment.config.genesis_accounts_file;
  return follow_predecessor(block_socket, get_native_file_system(), environment.chain, options)
      .map([&](LedgerState state) { options.standby_state = std::make_shared<LedgerState>(std::move(state)); });
}

}  // namespace proofledger
