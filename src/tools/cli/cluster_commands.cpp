#include <boost/json/serialize.hpp>

#include "cli/account_mode_option.hpp"
#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/invalid_rows.hpp"
#include "deployment/cluster_creation.hpp"
#include "deployment/launcher.hpp"
#include "deployment/node_files.hpp"
#include "deployment/node_state.hpp"
#include "net/http_json.hpp"
#include "node/config.hpp"

namespace proofledger {
namespace {

constexpr Duration status_timeout = 1s;

/// The options of all cluster commands, of which one runs.
struct ClusterOptions {
  std::filesystem::path directory;
  ClusterRequest request;
  LaunchOptions launch;
  uint32_t timeout_seconds = 0;
  bool skips_wait = false;
  std::string node_name;
  std::string fault;
};

Error classify_error(Error error) {
  static constexpr std::array<ErrorCode, 5> usage_codes{"topology_invalid", "setting_invalid", "node_unknown",
                                                        "host_unknown", "arguments_rejected"};
  if (std::ranges::count(usage_codes, error.code) != 0) error.code = usage_error_code;
  return error;
}

std::string format_heights(const boost::json::object& summary) {
  const std::string leader = get_string_member(summary, "leader");
  std::string text = fmt::format("leader: {}\n", leader.empty() ? "none" : leader);
  for (const char* name : {"view", "executed_height", "proven_height", "finalized_height", "unproven_transfers"}) {
    text += fmt::format("{}: {}\n", name, boost::json::serialize(summary.at(name)));
  }
  return text;
}

std::string format_node_table(std::span<const NodeObservation> observations) {
  constexpr std::string_view row_format = "{:<16}{:<14}{:>10}{:>10}  {}\n";
  std::string text = fmt::format(row_format, "NODE", "STATE", "FINALIZED", "PID", "URL");
  for (const NodeObservation& observation : observations) {
    const auto height = observation.find_number("finalized_height");
    const bool has_process = observation.record && observation.state != NodeState::stopped;
    const bool has_fault = has_process && !observation.record->fault.empty();
    text += fmt::format(row_format, format_node_id(observation.node.id), get_state_name(observation.state),
                        height ? std::to_string(*height) : "-",
                        has_process ? std::to_string(observation.record->process.pid) : "-",
                        observation.node.get_url() + (has_fault ? "  fault: " + observation.record->fault : ""));
  }
  return text;
}

Result<CommandOutput> run_create(const ClusterOptions& options) {
  return open_or_create_cluster(options.directory, options.request, print_progress)
      .map([](const OpenedCluster& opened) {
        const Cluster& cluster = opened.cluster;
        return CommandOutput{.json = {{"cluster", cluster.layout.root.string()},
                                      {"chain_id", cluster.chain_id},
                                      {"created", opened.is_new},
                                      {"host_count", cluster.hosts.size()},
                                      {"node_count", cluster.nodes.size()},
                                      {"wallet_count", cluster.wallet_count},
                                      {"base_port", cluster.base_port},
                                      {"port_count", count_ports(cluster.hosts)}}};
      });
}

Result<CommandOutput> run_genesis(const ClusterOptions& options) {
  ClusterOptions genesis_options = options;
  genesis_options.request.configures_hosts = false;
  return run_create(genesis_options);
}

Result<CommandOutput> run_config(const ClusterOptions& options) {
  return load_cluster(options.directory)
      .and_then([&](const Cluster& cluster) {
        return configure_host(cluster, options.launch.host_name, options.request.setting_overrides, print_progress);
      })
      .map([](size_t node_count) { return CommandOutput{.json = {{"node_count", node_count}}}; });
}

Result<CommandOutput> run_up(const ClusterOptions& options) {
  LaunchOptions launch = options.launch;
  launch.waits_for_finality = !options.skips_wait;
  launch.timeout = std::chrono::seconds(options.timeout_seconds);
  // A host other than the default one can only belong to a cluster that exists or that a topology file describes.
  if (!launch.host_name.empty() && options.request.topology_file.empty()) {
    PROOFLEDGER_RETURN_IF_ERROR(load_cluster(options.directory));
  }
  const auto opened = open_or_create_cluster(options.directory, options.request, print_progress);
  PROOFLEDGER_RETURN_IF_ERROR(opened);
  const Cluster& cluster = opened->cluster;
  const auto started_count = start_host(cluster, launch, print_progress);
  PROOFLEDGER_RETURN_IF_ERROR(started_count);

  // If each of a hundred hosts queried every validator, a launch would take hundreds of thousands of requests.
  std::vector<NodePlan> nodes = cluster.nodes;
  std::erase_if(
      nodes, [&](const NodePlan& node) { return node.id.role != NodeRole::producer && !cluster.is_local(node.host); });
  CommandOutput output{.json = summarize_cluster(cluster, observe_nodes(cluster, nodes, status_timeout))};
  output.json["created"] = opened->is_new;
  output.json["started_count"] = *started_count;
  output.text = fmt::format("cluster: {}\nstarted {} of {} nodes; {} wallets, proof profile {}\n{}",
                            cluster.layout.root.string(), *started_count, cluster.nodes.size(), cluster.wallet_count,
                            cluster.proof_profile, format_heights(output.json));
  return output;
}

Result<CommandOutput> run_status(const ClusterOptions& options) {
  return load_cluster(options.directory).map([](const Cluster& cluster) {
    const auto observations = observe_nodes(cluster, cluster.nodes, status_timeout);
    CommandOutput output{.json = summarize_cluster(cluster, observations)};
    output.text = fmt::format("{}\n{}", format_heights(output.json), format_node_table(observations));
    return output;
  });
}

Result<CommandOutput> run_restart(const ClusterOptions& options) {
  const auto cluster = load_cluster(options.directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  const auto node = cluster->find_node(options.node_name);
  PROOFLEDGER_RETURN_IF_ERROR(node);
  PROOFLEDGER_RETURN_IF_ERROR(restart_node(*cluster, *node, options.fault, print_progress));
  CommandOutput output{.json = describe_node(*cluster, *node, load_process_record(cluster->layout, node->id))};
  if (!options.fault.empty()) output.json["fault"] = options.fault;
  return output;
}

Result<CommandOutput> run_down(const ClusterOptions& options) {
  return load_cluster(options.directory)
      .and_then([&](const Cluster& cluster) { return stop_host(cluster, options.launch.host_name); })
      .map([](size_t stopped_count) { return CommandOutput{.json = {{"stopped_count", stopped_count}}}; });
}

void add_setting_option(CLI::App& command, ClusterRequest& request) {
  command.add_option("--set", request.setting_overrides, "Setting for every node that has the table; repeatable")
      ->allow_extra_args(false)
      ->type_name("TABLE.KEY=VALUE");
}

void add_creation_options(CLI::App& command, ClusterRequest& request) {
  CLI::Option* topology =
      command.add_option("--topology", request.topology_file, "TOML file of hosts (default: one loopback host)")
          ->type_name("FILE");
  const auto add_count = [&](const char* name, std::optional<uint32_t>& count, const char* description) {
    command.add_option(name, count, description)
        ->transform(make_decimal_range(0, HostPlan::node_count_max))
        ->type_name("N")
        ->excludes(topology);
  };
  add_count("--producers", request.producer_count, "Number of producers (default: 5)");
  add_count("--archives", request.archive_count, "Number of archives (default: 0)");
  add_count("--provers", request.prover_count, "Number of provers (default: 4)");
  add_count("--validators", request.validator_count, "Number of validators (default: 32)");
  add_count("--aggregators", request.aggregator_count,
            "Number of aggregators (default: 4 for every 2,000 validators; 0 for under 100 without --site-profile)");
  add_count("--replicas", request.replica_count, "Number of replicas (default: 0)");
  command.add_option("--wallets", request.wallet_count, "Number of development wallets (default: 10000)")
      ->transform(make_decimal_range(1, UINT32_MAX))
      ->type_name("N");
  command.add_option("--balances", request.balances_file, "Opening balances in minor units: wallet,balance")
      ->type_name("CSV");
  command
      .add_option("--currencies", request.currencies,
                  "Currencies and their decimals; the wallets have the first (default: USD:2)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("CODE:N");
  add_account_mode_option(command, request.account_mode);
  command.add_option("--proof-profile", request.proof_profile, "Cost and size of proofs (default: dev)")
      ->check(CLI::IsMember({"dev", "reference", "stark", "whir"}));
  command.add_option("--link-profile", request.link_profile, "Emulated links of the validators (default: none)")
      ->check(CLI::IsMember({"none", "home"}));
  command
      .add_option_function<std::string>(
          "--site-profile", [&request](const std::string& name) { request.site_profile = find_site_profile(name); },
          "Emulated round trips between the failure domains (default: none)")
      ->check(CLI::IsMember(site_profile_names));
  command.add_option("--base-port", request.base_port, "First TCP port (default: a free range)")
      ->transform(make_decimal_range(1, UINT16_MAX))
      ->type_name("N");
  add_setting_option(command, request);
}

void add_launch_options(CLI::App& command, ClusterOptions& options) {
  command.add_option("--host", options.launch.host_name, "Host of the topology whose nodes to start")
      ->type_name("NAME");
  command.add_option("--data-root", options.launch.data_root, "Keep the nodes' data under this directory")
      ->type_name("DIR");
  command.add_flag("--replacement", options.launch.is_replacement,
                   "This machine replaces one that ran the host before: create no voting records");
  command
      .add_option("--link-loss-percent", options.launch.link_loss_percent, "Packet loss of the validators' home links")
      ->transform(make_decimal_range(0, link_loss_percent_max))
      ->type_name("N");
  command.add_flag("--no-wait", options.skips_wait, "Return once the nodes answer, without waiting for a final block");
  command.add_option("--timeout", options.timeout_seconds, "Limit of the wait (default: 180, more for many wallets)")
      ->transform(make_decimal_range(1, 86400))
      ->type_name("SECONDS");
}

}  // namespace

void add_cluster_commands(CommandLine& command_line) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& group = command_line.add_group("cluster", "Create, start, inspect and stop a cluster");
  const auto add_command = [&](CLI::App& parent, const char* name, const char* description,
                               Result<CommandOutput> (*run)(const ClusterOptions&)) -> CLI::App& {
    CLI::App& command = command_line.add_command(parent, name, description, [options, run] {
      return run_with_balance_file(options->request.balances_file, [&](RowErrors* errors) {
        options->request.balance_errors = errors;
        return run(*options).map_error(classify_error);
      });
    });
    command.add_option("--cluster", options->directory, "Cluster directory")->required()->type_name("DIR");
    return command;
  };

  CLI::App& root = command_line.get_root();
  add_creation_options(add_command(root, "genesis", "Write the genesis and one key for each host", run_genesis),
                       options->request);

  CLI::App& config = add_command(root, "config", "Write the keys and configurations of one host's nodes", run_config);
  config.add_option("--host", options->launch.host_name, "Host of the topology to configure")->type_name("NAME");
  add_setting_option(config, options->request);

  CLI::App& up = add_command(group, "up", "Create or resume a cluster, and wait until blocks finalize", run_up);
  add_creation_options(up, options->request);
  add_launch_options(up, *options);

  add_creation_options(add_command(group, "create", "Write the keys, genesis and configurations only", run_create),
                       options->request);

  add_command(group, "status", "Show the leader, the heights and each node's state", run_status);

  CLI::App& restart =
      add_command(group, "restart", "Start one node again, after a graceful stop if it runs", run_restart);
  restart.add_option("NAME", options->node_name, "Node name, such as producer-0")->required();
  restart.add_option("--fault", options->fault, "Run the faulty test program with this fault, such as forge-proof");

  add_cluster_membership_commands(command_line, group);
  add_cluster_install_command(command_line, group);
  add_cluster_recovery_command(command_line, group);

  add_command(group, "down", "Stop the cluster's processes and keep its data", run_down)
      .add_option("--host", options->launch.host_name, "Stop only the nodes of this host")
      ->type_name("NAME");
}

}  // namespace proofledger
