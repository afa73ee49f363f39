#include <fmt/format.h>

#include "base/hex.hpp"
#include "cli/account_mode_option.hpp"
#include "cli/commands.hpp"
#include "cli/invalid_rows.hpp"
#include "cli/membership_options.hpp"
#include "deployment/cluster_creation.hpp"
#include "governance/genesis_publication.hpp"
#include "governance/node_directory.hpp"
#include "ledger/amount.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

struct NodeOptions {
  fs::path directory;
  MemberRequest request;
  NodeSetup setup;
};

struct AssemblyOptions {
  GenesisParts parts;
  std::vector<fs::path> member_paths;
  std::vector<std::string> currencies;
  std::string proof_profile = "reference";
  fs::path output_directory;
};

Result<CommandOutput> run_configure(const NodeOptions& options) {
  const NodeDirectory directory{fs::absolute(options.directory)};
  return configure_node(directory, options.setup).map([&](const Hash& chain_id) {
    return CommandOutput{
        .json = {{"chain_id", format_hex(chain_id)}, {"config_file", directory.get_config_file().string()}}};
  });
}

Result<CommandOutput> run_create(const NodeOptions& options) {
  const NodeDirectory directory{fs::absolute(options.directory)};
  const auto file = create_node_identity(directory, options.request);
  if (!file && file.error().code == "member_invalid") return make_error(usage_error_code, "{}", file.error().message);
  PROOFLEDGER_RETURN_IF_ERROR(file);
  Result<CommandOutput> output = options.setup.genesis_file.empty() ? CommandOutput() : run_configure(options);
  PROOFLEDGER_RETURN_IF_ERROR(output);
  output->json["identity_key"] = format_hex(file->identity_key);
  if (file->voting_key) output->json["voting_key"] = format_hex(file->voting_key->public_key);
  output->json["member_file"] = directory.get_member_file().string();
  output->text = fmt::format("{}Send the member file to governance. {} is secret, and stays here.\n",
                             format_members(output->json), directory.get_key_file().filename().string());
  return output;
}

CommandOutput describe_genesis(const ChainContext& chain) {
  const Membership& membership = chain.membership;
  boost::json::object supply;
  for (const Currency& currency : chain.genesis.currencies) {
    supply[std::string_view(currency.code.data(), currency.code.size())] = std::to_string(currency.supply);
  }
  CommandOutput output{.json = {{"chain_id", format_hex(chain.chain_id)},
                                {"validator_count", membership.validators.size()},
                                {"holder_count", membership.producers.size()},
                                {"prover_count", membership.provers.size()},
                                {"account_count", chain.genesis.account_count},
                                {"supply", supply},
                                {"state_root", format_hex(chain.genesis.state_root)}}};
  output.text = format_members(output.json);
  append_warnings(output, list_membership_warnings(membership));
  return output;
}

Result<CommandOutput> run_assembly(const AssemblyOptions& options, RowErrors* account_errors) {
  GenesisParts parts = options.parts;
  parts.account_errors = account_errors;
  auto currencies = parse_currencies(options.currencies);
  PROOFLEDGER_RETURN_IF_ERROR(currencies);
  parts.currencies = std::move(*currencies);
  parts.proof_profile = find_proof_profile(options.proof_profile).value();
  auto members = load_member_files(options.member_paths);
  PROOFLEDGER_RETURN_IF_ERROR(members);
  parts.membership.additions = std::move(*members);
  return publish_genesis(parts, fs::absolute(options.output_directory)).map([&](const auto& chain) {
    CommandOutput output = describe_genesis(*chain);
    const std::string private_directory = get_private_genesis_directory(options.output_directory);
    output.json["private_directory"] = private_directory;
    output.text += fmt::format("{} has every wallet's key and balance. Give it only to holders and auditors.\n",
                               private_directory);
    return output;
  });
}

/// Returns the option --genesis.
CLI::Option* add_setup_options(CLI::App& command, NodeOptions& options) {
  NodeSetup& setup = options.setup;
  command.add_option("--directory", options.directory, "The node's directory")->required()->type_name("DIR");
  CLI::Option* genesis =
      command.add_option("--genesis", setup.genesis_file, "Write a configuration for this chain")->type_name("FILE");
  for (CLI::Option* option :
       {command
            .add_option("--genesis-accounts", setup.genesis_accounts_file, "For a holder (default: beside the genesis)")
            ->type_name("FILE"),
        command.add_option("--http-address", setup.http_address, "Default: 127.0.0.1, port 8700 to 8702 by role")
            ->type_name("HOST:PORT"),
        command.add_option("--listen-address", setup.listen_address, "Default: the port of the member's address")
            ->type_name("HOST:PORT"),
        add_list_option(command, "--producer-endpoints", setup.producer_endpoints, "HOST:PORT",
                        "Current producers, in case those of the genesis are gone")
            ->delimiter(','),
        add_list_option(command, "--set", setup.setting_overrides, "TABLE.KEY=VALUE", "A setting")}) {
    option->needs(genesis);
  }
  return genesis;
}

void add_assembly_command(CommandLine& command_line) {
  const auto options = std::make_shared<AssemblyOptions>();
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "assemble-genesis", "Write a genesis from public parts only", [options] {
        return run_with_balance_file(options->parts.accounts_file, std::bind_front(run_assembly, std::cref(*options)));
      });
  MembershipEdit& edit = options->parts.membership;
  command
      .add_option("MEMBER_FILE", options->member_paths, "Member files or directories of them, in the order of indexes")
      ->required();
  add_list_option(command, "--governance-key", edit.added_governance_keys, "KEY", "A public key")->required();
  add_threshold_option(command, edit)->required();
  command
      .add_option("--accounts", options->parts.accounts_file, "Columns: wallet,public_key,balance,currency,registrar")
      ->required()
      ->type_name("CSV");
  add_list_option(command, "--currencies", options->currencies, "CODE:N", "Currencies and their decimals")
      ->delimiter(',')
      ->required();
  add_account_mode_option(command, options->parts.account_mode);
  command.add_option("--proof-profile", options->proof_profile, "Cost and size of proofs (default: reference)")
      ->check(CLI::IsMember({"dev", "reference", "stark", "whir"}));
  command
      .add_option("--output-directory", options->output_directory,
                  "Receives the public genesis. The accounts go to DIR-private.")
      ->required()
      ->type_name("DIR");
  add_attribute_options(command, edit);
}

}  // namespace

void add_node_commands(CommandLine& command_line) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& group = command_line.add_group("node", "Create the key and the configuration of your own node");
  CLI::App& create = command_line.add_command(group, "create", "Write a new key and its public member file",
                                              [options] { return run_create(*options); });
  add_role_argument(create, options->request.role);
  create.add_option("--address", options->request.address, "What peers dial. A validator needs none.")
      ->type_name("HOST:PORT");
  add_failure_domain_option(create, options->request.failure_domain);
  add_setup_options(create, *options);

  CLI::App& configure = command_line.add_command(group, "configure", "Write a node's configuration for a genesis",
                                                 [options] { return run_configure(*options); });
  add_setup_options(configure, *options)->required();
  add_assembly_command(command_line);
}

}  // namespace proofledger
