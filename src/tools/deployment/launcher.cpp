#include "deployment/launcher.hpp"

#include <fmt/format.h>

#include "base/parallel.hpp"
#include "chain/membership.hpp"
#include "deployment/node_files.hpp"
#include "deployment/node_state.hpp"
#include "deployment/release_installation.hpp"
#include "deployment/startup_monitor.hpp"
#include "files/directory_lock.hpp"
#include "files/permissions.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

constexpr Duration graceful_stop_timeout = 30s;
/// A restarted node that neither answers nor exits in this time is loading its state.
constexpr Duration restart_observation_time = 5s;

fs::path get_program_path(std::string_view suffix) {
  return fs::read_symlink("/proc/self/exe").replace_filename(fmt::format("proofledger-{}", suffix));
}

std::vector<std::string> make_daemon_arguments(const Cluster& cluster, NodeId node, const std::string& fault = "") {
  std::vector<std::string> arguments{get_program_path(fault.empty() ? get_role_name(node.role) : "faulty-node"),
                                     "--config", cluster.layout.get_config_file(node)};
  if (fault.empty()) {
    arguments.insert(arguments.end(), {"--releases-directory", get_releases_directory(cluster.layout, node)});
  } else {
    arguments.insert(arguments.end(), {"--fault", fault});
  }
  return arguments;
}

Result<StartedNode> spawn_node(const Cluster& cluster, const NodePlan& node, const std::vector<std::string>& arguments,
                               const ProcessCallback& on_created = {}) {
  const fs::path log_file = cluster.layout.get_log_file(node.id);
  const uint64_t log_offset = fs::exists(log_file) ? fs::file_size(log_file) : 0;
  return spawn_process(arguments, log_file, on_created).map([&](const ProcessIdentity& process) {
    return StartedNode{node, process, log_offset};
  });
}

/// Runs the daemon of `node` with `flags`, which make it exit instead of serving.
Status run_daemon_once(const Cluster& cluster, const NodePlan& node, const std::string& fault,
                       const std::vector<std::string>& flags) {
  std::vector<std::string> arguments = make_daemon_arguments(cluster, node.id, fault);
  arguments.insert(arguments.end(), flags.begin(), flags.end());
  const auto started = spawn_node(cluster, node, arguments);
  PROOFLEDGER_RETURN_IF_ERROR(started);
  const Status exit_status = wait_for_exit(started->process);
  if (!exit_status) return tl::unexpected(make_exit_error(cluster, *started, exit_status));
  return {};
}

/// Creates the first voting records. No validator of the host starts before the marker is durable, so without the
/// marker none of them has voted, and with it none is ever initialized again.
Status initialize_host(const Cluster& cluster, const HostPlan& host, bool is_replacement) {
  const fs::path marker = cluster.layout.get_initialized_marker(host.name);
  if (fs::exists(marker)) return {};
  std::vector<Status> statuses(is_replacement ? 0 : cluster.nodes.size());
  run_in_parallel(statuses.size(), get_core_count(), [&](size_t index) {
    const NodePlan& node = cluster.nodes[index];
    if (node.host.name != host.name || node.id.role != NodeRole::validator) return;
    const Status status = run_daemon_once(cluster, node, "", {"--initialize", "--development"});
    // After an interrupted attempt the record may exist. The error quotes the daemon's log, which names its code.
    if (!status && status.error().message.find("(voting_record_exists)") == std::string::npos) statuses[index] = status;
  });
  for (const Status& status : statuses) PROOFLEDGER_RETURN_IF_ERROR(status);
  replace_text_file(marker, "", Durability::synced);
  return {};
}

Status prepare_data_root(const Cluster& cluster, const fs::path& requested_root) {
  FileSystem& file_system = get_native_file_system();
  const fs::path link = cluster.layout.get_data_root();
  const fs::path current_target = fs::is_symlink(link) ? link.parent_path() / fs::read_symlink(link) : link;
  const fs::path target = requested_root.empty()
                              ? current_target
                              : fs::weakly_canonical(fs::absolute(requested_root)) / cluster.chain_id.substr(0, 16);
  if (target != current_target) {
    if (fs::exists(fs::symlink_status(link))) {
      return make_error("cluster_mismatch", "--data-root is {}, but the cluster keeps its data in {}",
                        requested_root.string(), current_target.string());
    }
    fs::create_directory_symlink(target, link);
    file_system.sync_directory(cluster.layout.root);
  }
  file_system.create_directories(target);
  return {};
}

/// Starts `nodes` and records their processes. `started` also receives those that started before a failure.
Status start_nodes(const Cluster& cluster, std::span<const NodePlan> nodes, const std::string& fault,
                   const ProgressReporter& report_progress, std::vector<StartedNode>& started) {
  restrict_to_owner(cluster.layout.root);
  if (std::ranges::any_of(nodes, [](const NodePlan& node) { return serves_clients(node.id.role); })) {
    PROOFLEDGER_RETURN_IF_ERROR(restore_genesis_accounts(cluster, report_progress));
  }
  for (const NodePlan& node : nodes) {
    const auto save_record = [&](const ProcessIdentity& process) {
      save_process_record(cluster.layout, node.id, {process, fault});
    };
    const auto spawned = spawn_node(cluster, node, make_daemon_arguments(cluster, node.id, fault), save_record);
    PROOFLEDGER_RETURN_IF_ERROR(spawned);
    started.push_back(*spawned);
  }
  write_node_list(cluster);
  return {};
}

Duration get_default_timeout(const Cluster& cluster) {
  return 180s + cluster.wallet_count * 10us;
}

bool has_answered(const NodeObservation& observation) {
  return !observation.status.empty();
}

/// Fails if so many validators lack a voting record that waiting for a final block is futile.
Status check_voting_records(std::span<const NodeObservation> observations) {
  const uint64_t epoch = find_maximum(observations, "epoch");
  uint64_t total_stake = 0;
  uint64_t lost_stake = 0;
  for (const NodeObservation& observation : observations) {
    if (observation.find_number("epoch") != epoch) continue;
    total_stake = std::max(total_stake, observation.find_number("stake_total").value_or(0));
    if (observation.find_number("has_voting_record") == 0) {
      lost_stake += observation.find_number("validator_stake").value_or(0);
    }
  }
  if (total_stake == 0 || is_stake_quorum(total_stake - lost_stake, total_stake)) return {};
  return make_error("voting_records_lost",
                    "validators with stake {} of {} have no voting record, because their data directories were erased, "
                    "restored or copied; run \"proofledger cluster recover\"",
                    lost_stake, total_stake);
}

/// Fails if no node has the active release, which means that the programs were replaced instead of installed.
Status check_releases(std::span<const NodeObservation> observations) {
  const auto count = std::ranges::count(observations, NodeState::awaiting_release, &NodeObservation::state);
  if (count == 0 || count < std::ssize(observations)) return {};
  return make_error("release_missing", "the chain runs release {0}; run \"proofledger cluster install {0} DIR\"",
                    get_string_member(observations.front().status, "required_release"));
}

Status wait_for_host(const Cluster& cluster, std::span<const NodePlan> host_nodes, std::span<const StartedNode> started,
                     const LaunchOptions& options, const ProgressReporter& report_progress) {
  const Duration timeout = options.timeout > 0s ? options.timeout : get_default_timeout(cluster);
  StartupMonitor monitor(cluster, started, timeout, report_progress);
  std::vector<NodePlan> awaited_nodes;
  std::ranges::transform(started, std::back_inserter(awaited_nodes), &StartedNode::node);
  PROOFLEDGER_RETURN_IF_ERROR(monitor.wait_for_each(awaited_nodes, "answer", has_answered));
  if (!options.waits_for_finality) return {};

  const auto observations = observe_nodes(cluster, host_nodes, StartupMonitor::status_timeout);
  // With several hosts, the nodes of this one may not know the current stakes yet.
  if (cluster.hosts.size() == 1) PROOFLEDGER_RETURN_IF_ERROR(check_voting_records(observations));
  PROOFLEDGER_RETURN_IF_ERROR(check_releases(observations));
  const uint64_t initial_height = find_maximum(observations, "finalized_height");
  // A node that was running before may be paused or faulty, so only the most advanced of those is awaited.
  const auto most_advanced = std::ranges::max_element(observations, {}, [](const NodeObservation& observation) {
    return std::pair(observation.state == NodeState::ready, observation.find_number("finalized_height"));
  });
  if (most_advanced != observations.end() && started.size() < host_nodes.size()) {
    awaited_nodes.push_back(most_advanced->node);
  }
  return monitor.wait_for_each(awaited_nodes, "be ready and finalize a block", [&](const NodeObservation& observation) {
    if (observation.state == NodeState::non_member || observation.state == NodeState::awaiting_release) return true;
    return observation.state == NodeState::ready &&
           observation.find_number("finalized_height").value_or(UINT64_MAX) > initial_height;
  });
}

Status launch_host(const Cluster& cluster, const HostPlan& host, const LaunchOptions& options,
                   const ProgressReporter& report_progress, std::vector<StartedNode>& started) try {
  const std::vector<NodePlan> host_nodes = cluster.list_host_nodes(host.name);
  {
    // The lock is not held during the wait, so that the cluster can be stopped meanwhile.
    const DirectoryLock lock(cluster.layout.root);
    PROOFLEDGER_RETURN_IF_ERROR(prepare_data_root(cluster, options.data_root));
    PROOFLEDGER_RETURN_IF_ERROR(write_missing_node_files(cluster, host_nodes));
    if (options.link_loss_percent)
      PROOFLEDGER_RETURN_IF_ERROR(set_link_loss(cluster, host_nodes, *options.link_loss_percent));
    PROOFLEDGER_RETURN_IF_ERROR(initialize_host(cluster, host, options.is_replacement));
    std::vector<NodePlan> stopped_nodes;
    std::ranges::copy_if(host_nodes, std::back_inserter(stopped_nodes), [&](const NodePlan& node) {
      const auto record = load_process_record(cluster.layout, node.id);
      const ProcessState state = record ? get_process_state(record->process) : ProcessState::stopped;
      return state == ProcessState::stopped || state == ProcessState::exiting;
    });
    PROOFLEDGER_RETURN_IF_ERROR(stop_nodes(cluster, stopped_nodes));
    report_progress(fmt::format("starting {} of {} nodes", stopped_nodes.size(), host_nodes.size()));
    PROOFLEDGER_RETURN_IF_ERROR(start_nodes(cluster, stopped_nodes, "", report_progress, started));
  }
  return wait_for_host(cluster, host_nodes, started, options, report_progress);
} catch (const std::exception& error) {
  return make_error("start_failed", "{}", error.what());
}

}  // namespace

Result<size_t> start_host(const Cluster& cluster, const LaunchOptions& options,
                          const ProgressReporter& report_progress) {
  const auto host = cluster.find_host(options.host_name);
  PROOFLEDGER_RETURN_IF_ERROR(host);
  std::vector<StartedNode> started;
  const Status status = launch_host(cluster, *host, options, report_progress, started);
  if (status) return started.size();
  std::vector<ProcessIdentity> processes;
  std::ranges::transform(started, std::back_inserter(processes), &StartedNode::process);
  if (const auto stopped = stop_processes(processes, graceful_stop_timeout); !stopped) {
    report_progress(stopped.error().message);
  }
  return tl::unexpected(status.error());
}

Status restart_node(const Cluster& cluster, const NodePlan& node, const std::string& fault,
                    const ProgressReporter& report_progress) {
  if (!fs::exists(cluster.layout.get_initialized_marker(node.host.name))) {
    return make_error("host_not_started", "{} belongs to host {}, which cluster up has not started from {}",
                      format_node_id(node.id), node.host.name, cluster.layout.root.string());
  }
  // An unknown fault or a broken configuration must not stop the running node.
  PROOFLEDGER_RETURN_IF_ERROR(run_daemon_once(cluster, node, fault, {"--check"}));
  std::vector<StartedNode> started;
  {
    const DirectoryLock lock(cluster.layout.root);
    PROOFLEDGER_RETURN_IF_ERROR(stop_nodes(cluster, {&node, 1}));
    PROOFLEDGER_RETURN_IF_ERROR(prepare_data_root(cluster, {}));
    PROOFLEDGER_RETURN_IF_ERROR(start_nodes(cluster, {&node, 1}, fault, report_progress, started));
  }
  const Status status = StartupMonitor(cluster, started, restart_observation_time, report_progress)
                            .wait_for_each({node}, "answer", has_answered);
  return status || status.error().code == "start_timeout" ? Status() : status;
}

Status start_new_node(const Cluster& cluster, const NodePlan& node, const ProgressReporter& report_progress) {
  if (node.id.role == NodeRole::validator)
    PROOFLEDGER_RETURN_IF_ERROR(run_daemon_once(cluster, node, "", {"--initialize", "--development"}));
  return restart_node(cluster, node, "", report_progress);
}

Status wait_until_node_ready(const Cluster& cluster, const NodePlan& node, const ProgressReporter& report_progress) {
  return StartupMonitor(cluster, {}, get_default_timeout(cluster), report_progress)
      .wait_for_each({node}, "be ready",
                     [](const NodeObservation& observation) { return observation.state == NodeState::ready; });
}

Result<size_t> stop_nodes(const Cluster& cluster, std::span<const NodePlan> nodes) {
  std::vector<ProcessIdentity> processes;
  for (const NodePlan& node : nodes) {
    if (const auto record = load_process_record(cluster.layout, node.id)) processes.push_back(record->process);
  }
  return stop_processes(processes, graceful_stop_timeout);
}

Result<size_t> stop_host(const Cluster& cluster, const std::string& host_name) {
  if (!host_name.empty()) PROOFLEDGER_RETURN_IF_ERROR(cluster.find_host(host_name));
  const DirectoryLock lock(cluster.layout.root);
  return stop_nodes(cluster, cluster.list_host_nodes(host_name));
}

}  // namespace proofledger
