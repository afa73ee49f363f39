#include "cli/connection_options.hpp"

#include "access/token.hpp"
#include "chain/public_key_text.hpp"
#include "cli/integer_option.hpp"
#include "deployment/cluster.hpp"
#include "deployment/node_files.hpp"
#include "files/key_file.hpp"

namespace proofledger {
namespace {

Result<ReplicaEndpoint> find_cluster_replica(const std::filesystem::path& directory, const std::string& name) {
  const auto cluster = load_cluster(directory);
  PROOFLEDGER_RETURN_IF_ERROR(cluster);
  const auto node = cluster->find_node(name);
  if (!node || node->id.role != NodeRole::replica) {
    return make_error(usage_error_code, R"(--replicas: the cluster has no replica "{}")", name);
  }
  return read_key_file(cluster->layout.get_host_key_file(node->host.name)).map([&](const KeySeed& host_seed) {
    return ReplicaEndpoint{SigningKey(derive_node_key(host_seed, node->id)).get_public_key(),
                           node->get_advertised_address()};
  });
}

Result<ReplicaEndpoint> resolve_replica(const ConnectionOptions& options, const std::string& text) {
  const size_t separator_index = text.find('@');
  if (separator_index == std::string::npos && !options.cluster_directory.empty()) {
    return find_cluster_replica(options.cluster_directory, text);
  }
  const auto key = parse_public_key(std::string_view(text).substr(0, separator_index));
  if (!key || separator_index == std::string::npos) {
    return make_error(usage_error_code, "--replicas: expected PUBLIC_KEY@HOST:PORT{}",
                      key ? "" : ", but " + key.error().message);
  }
  return ReplicaEndpoint{*key, text.substr(separator_index + 1)};
}

}  // namespace

void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  command.add_option("--cluster", options.cluster_directory, "Cluster directory: supplies the defaults of all files")
      ->type_name("DIR");
  command.add_option("--genesis", options.genesis_file, "Genesis of the chain")->type_name("FILE");
  add_endpoints_option(command, options);
  command.add_option("--token-file", options.token_file, "API token (default: client.token in the cluster directory)")
      ->type_name("FILE");
  add_checkpoint_option(command, options);
  command
      .add_option("--min-height", options.read_height_min,
                  "Read no state below this final height, such as a validator's")
      ->transform(make_decimal_range(0, UINT64_MAX))
      ->type_name("N");
}

void add_replicas_option(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option("--replicas", options.replicas,
                  "Connect only to these comma-separated replicas; with --cluster, names such as replica-0 work too")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->excludes("--endpoints")
      ->type_name("PUBLIC_KEY@HOST:PORT");
}

void add_genesis_options(CLI::App& command, ConnectionOptions& options) {
  command.add_option("--genesis", options.genesis_file, "Genesis of the chain")->type_name("FILE");
  command.add_option("--cluster", options.cluster_directory, "Cluster directory that has the genesis")
      ->type_name("DIR");
}

void add_endpoints_option(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option("--endpoints", options.producer_addresses,
                  "Comma-separated address of every producer, by index (default: the addresses in the genesis)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("HOST:PORT");
}

void add_checkpoint_option(CLI::App& command, ConnectionOptions& options) {
  command
      .add_option("--checkpoint", options.checkpoint, "Trust only this epoch and its successors, as printed by audit")
      ->type_name("EPOCH:HASH");
}

Result<std::optional<PinnedCheckpoint>> parse_checkpoint_option(const ConnectionOptions& options) {
  if (options.checkpoint.empty()) return std::nullopt;
  auto checkpoint = parse_pinned_checkpoint(options.checkpoint);
  if (!checkpoint) return make_error(usage_error_code, "--checkpoint: {}", checkpoint.error().message);
  return *checkpoint;
}

void add_wallet_seed_option(CLI::App& command, ConnectionOptions& options) {
  command.add_option("--wallet-seed-file", options.wallet_seed_file, "Seed of the development wallets' keys")
      ->type_name("FILE");
}

Result<std::filesystem::path> resolve_cluster_file(const ConnectionOptions& options,
                                                   const std::filesystem::path& explicit_file,
                                                   std::string_view file_name, std::string_view option_name) {
  if (!explicit_file.empty()) return explicit_file;
  if (options.cluster_directory.empty()) {
    return make_error(usage_error_code, "either --cluster or {} is required", option_name);
  }
  return options.cluster_directory / file_name;
}

Result<std::shared_ptr<const ChainContext>> load_client_chain(const ConnectionOptions& options) {
  auto chain =
      resolve_cluster_file(options, options.genesis_file, "genesis.json", "--genesis").and_then(load_genesis_file);
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  const size_t producer_count = (*chain)->membership.producers.size();
  if (!options.producer_addresses.empty() && options.producer_addresses.size() < producer_count) {
    return make_error(usage_error_code, "--endpoints lists {} addresses, but the genesis has {} producers",
                      options.producer_addresses.size(), producer_count);
  }
  return chain;
}

ClientOptions load_endpoint_options(const ConnectionOptions& options) {
  if (!options.producer_addresses.empty() || options.cluster_directory.empty() || !options.genesis_file.empty()) {
    return {.producer_addresses = options.producer_addresses};
  }
  return {.bootstrap_addresses =
              load_cluster(options.cluster_directory).value_or(Cluster()).list_changed_holder_addresses()};
}

Result<ClientOptions> load_client_options(const ConnectionOptions& options) {
  const auto checkpoint = parse_checkpoint_option(options);
  PROOFLEDGER_RETURN_IF_ERROR(checkpoint);
  ClientOptions client_options = load_endpoint_options(options);
  for (const std::string& text : options.replicas) {
    const auto replica = resolve_replica(options, text);
    PROOFLEDGER_RETURN_IF_ERROR(replica);
    client_options.replicas.push_back(*replica);
  }
  client_options.settings.checkpoint = *checkpoint;
  client_options.settings.read_height_min = options.read_height_min;
  client_options.settings.allows_stale_reads = options.allows_stale_reads;
  std::filesystem::path token_file = options.token_file;
  if (token_file.empty()) {
    token_file = ClusterLayout{options.cluster_directory}.get_client_token_file();
    if (options.cluster_directory.empty() || !std::filesystem::exists(token_file)) return client_options;
  }
  return read_token_file(token_file).map([&](std::string token) {
    client_options.settings.token = std::move(token);
    return client_options;
  });
}

Result<std::filesystem::path> resolve_wallet_seed_file(const ConnectionOptions& options) {
  return resolve_cluster_file(options, options.wallet_seed_file, "wallet-seed.key", "--wallet-seed-file");
}

}  // namespace proofledger
