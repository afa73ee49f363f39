#include "cli/commands.hpp"
#include "cli/integer_option.hpp"
#include "cli/membership_options.hpp"
#include "cli/wallet_session.hpp"
#include "deployment/node_state.hpp"
#include "files/directory_lock.hpp"
#include "files/key_file.hpp"
#include "governance/local_membership.hpp"

namespace proofledger {
namespace {

struct LocalChangeOptions {
  WalletOptions sender;
  std::vector<std::filesystem::path> governance_key_files;
  std::vector<std::string> accepted_warnings;
  NodeAddition addition;
  std::string node_name;
};

Result<CommandOutput> run_change(const LocalChangeOptions& options, bool is_addition) {
  if (const NodeAddition& addition = options.addition;
      addition.role != "validator" && (addition.is_relay || addition.stake != 1))
    return make_error(usage_error_code, "--stake and --relay are for the role validator, got {}", addition.role);
  auto cluster = load_cluster(options.sender.connection.cluster_directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  // Two changes of one epoch would take the same vacant slot. Their steps lock the cluster directory itself.
  const DirectoryLock lock(cluster->layout.get_key_file({}).parent_path());
  cluster = load_cluster(options.sender.connection.cluster_directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  std::vector<KeySeed> governance_keys;
  for (const std::filesystem::path& path : options.governance_key_files.empty()
                                               ? std::vector{cluster->layout.get_governance_key_file()}
                                               : options.governance_key_files) {
    const auto seed = read_key_file(path);
    PROOFLEDGER_RETURN_IF_ERROR(seed);
    governance_keys.push_back(*seed);
  }
  auto session = open_signing_wallet(options.sender);
  PROOFLEDGER_RETURN_IF_ERROR(session);
  PROOFLEDGER_RETURN_IF_ERROR(synchronize_epochs(*session->client, load_endpoint_options(options.sender.connection)));

  const LocalGovernance governance{*cluster, session->wallet, governance_keys, print_progress,
                                   options.accepted_warnings};
  const auto change = is_addition ? governance.add_node(options.addition) : governance.remove_node(options.node_name);
  PROOFLEDGER_RETURN_IF_ERROR(change);
  const std::string name = format_node_id(change->node);
  if (!is_addition)
    print_progress(fmt::format("keep the key of {} until every backup has reached epoch {}", name, change->epoch));
  CommandOutput output{.json = {{"name", name}}};
  if (const auto node = cluster->find_node(name)) {
    output.json = describe_node(*cluster, *node, load_process_record(cluster->layout, node->id));
  }
  output.json["epoch"] = change->epoch;
  output.json["height"] = change->height;
  return output;
}

}  // namespace

void add_cluster_membership_commands(CommandLine& command_line, CLI::App& cluster_group) {
  const auto options = std::make_shared<LocalChangeOptions>();
  const auto add_command = [&](const char* name, const char* description, bool is_addition) -> CLI::App& {
    CLI::App& command = command_line.add_command(cluster_group, name, description,
                                                 [options, is_addition] { return run_change(*options, is_addition); });
    command.add_option("--cluster", options->sender.connection.cluster_directory, "Cluster directory")
        ->required()
        ->type_name("DIR");
    command
        .add_option("--from", options->sender.account_id, "The wallet that supplies the change's nonce (default: 0)")
        ->transform(make_address_parser())
        ->type_name("ID");
    add_signing_options(command, options->sender);
    add_list_option(command, "--governance-key-file", options->governance_key_files, "FILE",
                    "Signs the change (default: the cluster's key)");
    add_accept_option(command, options->accepted_warnings);
    return command;
  };

  NodeAddition& addition = options->addition;
  CLI::App& add = add_command("add", "Start a node with a new key, admit it, and wait until it is ready", true);
  add_role_argument(add, addition.role);
  add.add_option("--stake", addition.stake, "Of a validator (default: 1)")
      ->transform(make_decimal_range(1, total_stake_max))
      ->type_name("N");
  add.add_flag("--relay", addition.is_relay, "Give a validator an address");
  add_failure_domain_option(add, addition.failure_domain);
  add.add_option("--host", addition.host_name, "The host of the topology that this machine is")->type_name("NAME");
  add.add_option("--base-port", addition.base_port, "The first of the node's two ports (default: free ones)")
      ->transform(make_decimal_range(1, UINT16_MAX - 1))
      ->type_name("N");

  add_command("remove", "Remove a member, stop its node and keep its files", false)
      .add_option("NAME", options->node_name, "Node name, such as validator-3")
      ->required();
}

}  // namespace proofledger
