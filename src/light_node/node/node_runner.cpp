#include "node/node_runner.hpp"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

#include <set>

#include "base/hex.hpp"
#include "membership/admission_node.hpp"
#include "net/host.hpp"
#include "net/stop_signal_recorder.hpp"
#include "node/client_access.hpp"
#include "node/data_directory_monitor.hpp"
#include "node/directory_identity.hpp"
#include "node/disk_space.hpp"
#include "node/halted_node.hpp"
#include "node/node_endpoints.hpp"
#include "node/release_monitor.hpp"
#include "node/release_switch.hpp"
#include "node/release_wait_node.hpp"
#include "runtime/graceful_stop.hpp"

namespace proofledger {
namespace {

/// It adds to the pause of an upgrade.
constexpr Duration slot_check_interval = 20ms;
constexpr Duration disk_check_interval = 100ms;
/// Limits the rate of restarts if writes fail although space seems to be free, as under a quota.
constexpr Duration disk_full_duration_min = 1s;
/// How long a member that cannot bind its address looks for a hand-over that has moved it.
constexpr Duration address_update_timeout = 15s;

enum class RunEnd : uint8_t { stopped, slot_outdated, disk_full, data_deleted };

NodeEnvironment replace_config(const NodeEnvironment& environment, const NodeConfig& config) {
  return {config, environment.chain, environment.key_seed, environment.releases};
}

std::filesystem::path prepare_handover_directory(const DaemonDefinition& definition, const NodeConfig& config) {
  return definition.prepare_handover_directory ? definition.prepare_handover_directory(config) : config.data_directory;
}

/// Returns only if `release` is this program's, or is not ready. `node` is null, or has stopped.
void switch_release_if_ready(ReleaseSwitch& releases, ReleaseNumber release, DaemonNode* node) {
  if (release == get_own_release()) return;
  if (!releases.has_standby(release) && !releases.get_installed().wait_for_check(release)) return;
  const std::optional<Epoch> first_process_epoch = node != nullptr ? node->prepare_switch() : std::nullopt;
  if (node != nullptr) node->dependencies.reset();
  releases.switch_release(release, first_process_epoch);
}

HostOptions make_host_options(const NodeEnvironment& environment) {
  const auto& [config, chain, key_seed, releases] = environment;
  HostOptions options{.self = config.self,
                      .key_seed = key_seed,
                      .listen_address = config.listen_address,
                      .bootstrap_addresses = config.producer_endpoints,
                      .moved_addresses = config.moved_addresses,
                      .network_thread_count = config.network_thread_count,
                      .log_file = config.log_file,
                      .emulates_home_link = config.emulates_home_link,
                      .link_loss_percent = config.link_loss_percent,
                      .site_profile = config.site_profile};
  if (config.self.role == NodeRole::replica) options.client_site = get_failure_domain_site(config.self.index);
  if (!serves_clients(config.self.role) && config.self.role != NodeRole::aggregator) options.handshake_count_max = 128;
  return options;
}

/// Holders that are restored from a backup of an earlier epoch listen at these, and lack the later hand-overs.
std::set<std::string> list_former_holder_addresses(const EpochSource& epochs) {
  constexpr size_t batch_size_max = size_t{1} << 20;
  const std::shared_ptr<const ChainContext> genesis = epochs.find_chain(0);
  const std::shared_ptr<const ChainContext> chain = epochs.get_chain();
  std::set<std::string> addresses;
  for (const ProducerMember& holder : genesis->membership.producers) addresses.insert(holder.address);
  for (Epoch epoch = 0; epoch < chain->membership.epoch;) {
    const std::vector<Handover> handovers = epochs.read_handovers(epoch, batch_size_max);
    epoch += std::max<size_t>(handovers.size(), 1);
    for (const Handover& handover : handovers) {
      for (const ProducerUpdate& update : handover.delta.producers) {
        if (update.member) addresses.insert(update.member->address);
      }
    }
  }
  for (const ProducerMember& holder : chain->membership.producers) addresses.erase(holder.address);
  addresses.erase("");
  return addresses;
}

/// Only the client API has endpoints that take a body. The other roles' limits fit a validator's memory budget.
HttpLimits get_http_limits(NodeRole role) {
  return serves_clients(role) ? HttpLimits{.body_size_max = size_t{16} << 20}
                              : HttpLimits{.body_size_max = 4096, .connection_count_max = 64};
}

Result<RunEnd> run_node(const DaemonDefinition& definition, const NodeEnvironment& environment,
                        const HttpsContext& https_context, DataDirectoryMonitor& monitor) {
  const auto& [config, chain, key_seed, releases] = environment;
  HostOptions host_options = make_host_options(environment);
  const DaemonNode* running_node = nullptr;
  host_options.is_client_authenticated = [&running_node](NodeId client) {
    return running_node->is_client_authenticated && running_node->is_client_authenticated(client);
  };
  host_options.cancel_jobs = [&running_node] {
    if (running_node->cancel_jobs) running_node->cancel_jobs();
  };
  // The previous host has restored the default action.
  exit_on_stop_signals();
  const auto host = Host::create(chain, host_options);
  PROOFLEDGER_RETURN_IF_ERROR(host);
  const Runtime native = (*host)->get_runtime();
  native.logger.set_level(spdlog::level::from_str(config.log_level));
  // Code without a Runtime, such as the outcome index, writes to the default logger.
  spdlog::set_default_logger(native.logger.clone(native.logger.name()));
  const std::unique_ptr<Transport> decorated_transport =
      definition.decorate_transport ? definition.decorate_transport(native, chain, config.self, key_seed) : nullptr;
  const Runtime runtime{native.scheduler,   decorated_transport ? *decorated_transport : native.transport,
                        native.file_system, native.random,
                        native.cpu_burner,  native.logger};

  // The address is bound before the node's recovery, which can take minutes. Requests are handled only during run().
  Result<DaemonNode> created;
  std::optional<NodeEndpoints> endpoints;
  const auto handle_request = [&](const HttpRequest& request, const HttpResponder& respond) {
    if (endpoints->handle_request(request, respond)) return true;
    if (created->api_handler) return created->api_handler(request, respond);
    // A producer has no client API while it awaits admission or disk space, and its clients must try another one.
    if (serves_clients(definition.role)) respond(make_not_ready_response());
    return serves_clients(definition.role);
  };
  const auto check_header = [&](const HttpRequest& request) {
    return created->check_header ? created->check_header(request) : std::nullopt;
  };
  PROOFLEDGER_RETURN_IF_ERROR((*host)->serve_http(config.http_address, get_http_limits(definition.role), handle_request,
                                                  {https_context, check_header}));
  created = definition.create_node(runtime, environment);
  PROOFLEDGER_RETURN_IF_ERROR(created);
  if (created->writes_to_disk) {
    store_directory_identity(runtime.file_system, config.data_directory, chain.chain_id, definition.role);
  }
  ReleaseMonitor release_monitor(runtime, environment, *created);
  const auto get_status = [&] {
    NodeStatus status = created->node->get_status();
    if (created->add_status) created->add_status(status);
    release_monitor.add_status(status);
    (*host)->add_status(status);
    add_disk_status(config.data_directory, status);
    if (https_context) status.numbers["certificate_remaining_seconds"] = get_remaining_validity(https_context) / 1s;
    return status;
  };
  endpoints.emplace(
      NodeEndpoints::Dependencies{runtime.scheduler, config.self, chain.chain_id, get_status, created->header_store});

  runtime.logger.info("started on chain {}, with HTTP at {} and {}", format_hex(chain.chain_id), config.http_address,
                      host_options.listen_address.empty() ? "no listener" : "peers at " + host_options.listen_address);
  if (https_context && get_remaining_validity(https_context) < certificate_warning_period) {
    runtime.logger.warn("the certificate in {} has {} days of validity left", config.tls_certificate_file.string(),
                        get_remaining_validity(https_context) / 24h);
  }
  running_node = &*created;
  runtime.transport.start(release_monitor.get_transport_handler());
  bool is_stopping = false;
  (*host)->handle_stop_signals([&] {
    is_stopping = true;
    drain_node(runtime, *created->node, [&] { (*host)->stop(); });
  });
  StopSignalRecorder signal_recorder;
  RunEnd end = RunEnd::stopped;
  const auto end_run = [&](RunEnd cause) {
    if (is_stopping || end != RunEnd::stopped) return;
    end = cause;
    exit_on_stop_signals();
    (*host)->stop();
  };
  runtime.scheduler.schedule_periodic(slot_check_interval, [&] {
    if (is_stopping || !created->node->is_slot_outdated()) return;
    runtime.logger.info(
        "the node's release, membership entry or disk space has changed, or it missed a recovery: starting again");
    end_run(created->writes_to_disk && monitor.find_deleted_directory() ? RunEnd::data_deleted : RunEnd::slot_outdated);
  });
  runtime.scheduler.schedule_periodic(disk_check_interval, [&] {
    if (!created->writes_to_disk) return;
    if (monitor.find_deleted_directory()) return end_run(RunEnd::data_deleted);
    // RocksDB can abort after a failed write, so the node stops before one fails.
    if (is_disk_full(environment.config.data_directory)) end_run(RunEnd::disk_full);
  });
  try {
    (*host)->run();
  } catch (const IoError& error) {
    // The stopped host would discard a signal that arrives while the node is destroyed.
    exit_on_stop_signals();
    if (!is_stopping && !signal_recorder.poll_signal()) throw;
    // The caller would start a HaltedNode, which has not received the signal.
    runtime.logger.error("stopping after an I/O error: {}", error.what());
  }
  if (signal_recorder.poll_signal()) return RunEnd::stopped;
  if (end == RunEnd::slot_outdated && created->epochs != nullptr) {
    switch_release_if_ready(releases, created->epochs->get_chain()->membership.release, &*created);
  }
  return end;
}

DaemonDefinition make_admission_definition(NodeRole role, std::optional<Duration> timeout = {}) {
  const auto create_node = [role, timeout](const Runtime& runtime, const NodeEnvironment& environment) {
    return HandoverStore::open(runtime.file_system, environment.config.data_directory, environment.chain)
        .map([&](std::unique_ptr<HandoverStore> store) {
          const PublicKey identity_key = SigningKey(environment.key_seed).get_public_key();
          return DaemonNode{
              .node = std::make_unique<AdmissionNode>(runtime, std::move(store), role, identity_key, timeout)};
        });
  };
  return {.role = role, .create_node = create_node};
}

DaemonDefinition make_release_wait_definition(const DaemonDefinition& definition) {
  const auto create_node = [&definition](const Runtime& runtime, const NodeEnvironment& environment) {
    return HandoverStore::open(runtime.file_system, prepare_handover_directory(definition, environment.config),
                               environment.chain)
        .map([&](std::unique_ptr<HandoverStore> store) {
          return DaemonNode{.node = std::make_unique<ReleaseWaitNode>(runtime, std::move(store), definition.role,
                                                                      SigningKey(environment.key_seed).get_public_key(),
                                                                      environment.releases.get_installed())};
        });
  };
  return {.role = definition.role, .create_node = create_node};
}

/// Runs a node and, if its disk fills or its data is deleted, a HaltedNode after it.
Result<RunEnd> run_node_or_halt(const DaemonDefinition& definition, const NodeEnvironment& environment,
                                const HttpsContext& https_context, DataDirectoryMonitor& monitor) {
  const std::filesystem::path& directory = environment.config.data_directory;
  const auto run_halted_node = [&](const std::string& message, const HaltedNode::Cause& cause) {
    NodeConfig config = environment.config;
    config.listen_address.clear();
    const auto create_node = [&](const Runtime& runtime, const NodeEnvironment&) {
      runtime.logger.error("{}", message);
      return DaemonNode{.node = std::make_unique<HaltedNode>(cause), .writes_to_disk = false};
    };
    return run_node({.role = config.self.role, .create_node = create_node}, replace_config(environment, config),
                    https_context, monitor);
  };
  const auto wait_for_disk_space = [&](std::string_view detail) {
    try {
      if (definition.remove_temporary_files) definition.remove_temporary_files(environment.config);
    } catch (const IoError& error) {
      // A copy-on-write file system can need space for a removal.
      spdlog::warn("temporary files remain in {}: {}", directory.string(), error.what());
    }
    const bool has_released_reserve = release_space_reserve(directory);
    const auto resume_time = std::chrono::steady_clock::now() + disk_full_duration_min;
    const auto can_resume = [&] {
      return std::chrono::steady_clock::now() >= resume_time &&
             (has_released_reserve ? !is_disk_full(directory) : has_disk_space_to_resume(directory));
    };
    return run_halted_node(fmt::format("waiting for free space in {}: {}", directory.string(), detail),
                           {"disk_full", can_resume});
  };
  // The path may now be on another disk, and the directory lock is void, so only an operator starts the node again.
  const auto wait_for_restart = [&](std::string_view detail) {
    return run_halted_node(fmt::format("halted until a restart, because data in {} was deleted or replaced: {}",
                                       directory.string(), detail),
                           {"data_deleted", [] { return false; }});
  };
  Result<RunEnd> end = RunEnd::disk_full;
  try {
    if (!is_disk_full(directory)) end = run_node(definition, environment, https_context, monitor);
  } catch (const DataDeletedError& error) {
    return wait_for_restart(error.what());
  } catch (const IoError& error) {
    if (monitor.find_deleted_directory()) return wait_for_restart(error.what());
    if (!is_space_error(error) && !is_disk_full(directory)) throw;
    return wait_for_disk_space(error.what());
  }
  if (!end && end.error().code == "index_open_failed" && is_space_error(std::runtime_error(end.error().message))) {
    return wait_for_disk_space(end.error().message);
  }
  if (end == RunEnd::data_deleted)
    return wait_for_restart(monitor.find_deleted_directory().value_or(directory).string());
  return end == RunEnd::disk_full ? wait_for_disk_space("the disk is almost full") : end;
}

}  // namespace

void exit_on_stop_signals() {
  for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, [](int) { std::_Exit(0); });
}

Result<std::optional<MemberSlot>> find_own_slot(const NodeEnvironment& environment, const ChainContext& chain) {
  const NodeRole role = environment.config.self.role;
  const PublicKey identity_key = SigningKey(environment.key_seed).get_public_key();
  if (const std::optional<NodeId> member = chain.find_member(identity_key); member && member->role != role) {
    return make_error("key_mismatch", "key file {} has the key of {}, expected that of a {}",
                      environment.config.key_file.string(), format_node_id(*member), get_role_name(role));
  }
  return find_member_slot(chain, role, identity_key);
}

Status run_nodes(const DaemonDefinition& definition, const NodeEnvironment& environment,
                 const HttpsContext& https_context) {
  DataDirectoryMonitor monitor(environment.config.data_directory);
  const bool is_member = is_member_role(definition.role);
  std::optional<MemberSlot> unbound_slot;
  while (true) {
    NodeConfig config = environment.config;
    Result<std::optional<MemberSlot>> slot;
    ReleaseNumber release;
    try {
      slot =
          HandoverStore::open(get_native_file_system(), prepare_handover_directory(definition, config),
                              environment.chain)
              .and_then([&](const auto& store) -> Result<std::optional<MemberSlot>> {
                release = store->get_chain()->membership.release;
                if (!is_member) return std::nullopt;
                std::ranges::copy(list_former_holder_addresses(*store), std::back_inserter(config.producer_endpoints));
                return find_own_slot(environment, *store->get_chain());
              });
    } catch (const IoError& error) {
      if (!is_space_error(error)) throw;
      config.listen_address.clear();
      const auto rethrow_error = [&](const Runtime&, const NodeEnvironment&) -> Result<DaemonNode> {
        throw IoError(error);
      };
      const auto end = run_node_or_halt({.role = definition.role,
                                         .create_node = rethrow_error,
                                         .remove_temporary_files = definition.remove_temporary_files},
                                        replace_config(environment, config), https_context, monitor);
      PROOFLEDGER_RETURN_IF_ERROR(end);
      if (*end == RunEnd::stopped) return {};
      continue;
    }
    PROOFLEDGER_RETURN_IF_ERROR(slot);
    switch_release_if_ready(environment.releases, release, nullptr);
    if (const std::optional<MemberSlot>& member = *slot) {
      config.self = member->id;
      if (config.listen_address.empty()) config.listen_address = member->address;
      PROOFLEDGER_RETURN_IF_ERROR(check_anonymous_access(config, environment.chain));
    } else if (is_member) {
      config.listen_address.clear();
      config.producer_endpoints = environment.config.producer_endpoints;
    }
    DaemonDefinition selected = *slot || !is_member ? definition : make_admission_definition(definition.role);
    if (!environment.releases.get_installed().try_run_release(release)) {
      config.listen_address.clear();
      selected = make_release_wait_definition(definition);
    }
    selected.remove_temporary_files = definition.remove_temporary_files;
    auto end = run_node_or_halt(selected, replace_config(environment, config), https_context, monitor);
    // An empty or restored disk has the address of an earlier epoch, which this machine may no longer own.
    if (!end && end.error().code == "listen_failed" && *slot && environment.config.listen_address.empty() &&
        std::exchange(unbound_slot, *slot) != *slot) {
      config.listen_address.clear();
      const auto update_end = run_node_or_halt(make_admission_definition(definition.role, address_update_timeout),
                                               replace_config(environment, config), https_context, monitor);
      if (update_end) end = update_end;
    }
    PROOFLEDGER_RETURN_IF_ERROR(end);
    if (*end == RunEnd::stopped) return {};
  }
}

}  // namespace proofledger
