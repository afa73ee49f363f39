#include "deployment/node_config.hpp"

#include <sstream>

#include "consensus/settings.hpp"
#include "deployment/access_files.hpp"
#include "node/config_table.hpp"
#include "producer/settings.hpp"
#include "prover/settings.hpp"
#include "sessions/settings.hpp"

namespace proofledger {
namespace {

/// Its values go into the genesis, not into a node's configuration.
constexpr std::string_view profile_table_name = "proof_profile";

bool has_table(NodeRole role, std::string_view table_name) {
  if (table_name == profile_table_name) return false;
  if (table_name == "prover") return role == NodeRole::prover;
  if (table_name == "consensus") return follows_consensus(role);
  if (table_name == "replica") return role == NodeRole::replica;
  if (table_name == "ingress") return serves_clients(role);
  return role == NodeRole::producer;
}

template <typename Settings>
Status check_table(const std::string& table_name, const toml::table& table) {
  Settings settings;
  return assign_table(SettingsTable(table_name, settings), table);
}

Status check_override(const toml::table& document) {
  if (document.size() == 1) {
    if (const auto* table = document["producer"].as_table()) return check_table<ProducerSettings>("producer", *table);
    if (const auto* table = document["replica"].as_table()) return check_table<ReplicaSettings>("replica", *table);
    if (const auto* table = document["ingress"].as_table()) return check_table<IngressSettings>("ingress", *table);
    if (const auto* table = document["prover"].as_table()) return check_table<ProverSettings>("prover", *table);
    if (const auto* table = document[profile_table_name].as_table()) {
      return check_table<ProofProfile>(std::string(profile_table_name), *table);
    }
    if (const auto* table = document["consensus"].as_table()) {
      return check_table<ConsensusSettings>("consensus", *table);
    }
  }
  return make_error(
      "setting_invalid",
      "expected TABLE.KEY=VALUE with the table producer, replica, ingress, consensus, prover or proof_profile");
}

toml::table make_top_level_keys(const Cluster& cluster, const NodePlan& node) {
  const ClusterLayout& layout = cluster.layout;
  const auto make_relative = [&](const std::filesystem::path& path) {
    return path.lexically_relative(layout.get_config_file(node.id).parent_path()).string();
  };
  toml::table config{{"role", get_role_name(node.id.role)},
                     {"genesis_file", make_relative(layout.get_genesis_file())},
                     {"key_file", make_relative(layout.get_key_file(node.id))},
                     {"data_directory", make_relative(layout.get_data_directory(node.id))},
                     {"log_file", make_relative(layout.get_log_file(node.id))},
                     {"http_address", node.get_http_address()},
                     {"network_thread_count", node.network_thread_count}};
  if (node.peer_port != 0) config.insert("listen_address", node.get_listen_address());
  if (node.id.role == NodeRole::validator) config.insert("link_profile", cluster.link_profile);
  if (cluster.site_profile != SiteProfile::none)
    config.insert("site_profile", get_site_profile_name(cluster.site_profile));
  if (node.id.role == NodeRole::replica) {
    config.insert("replica_index", node.id.index);
    if (!is_development_cluster(cluster))
      config.insert("holder_token_file", make_relative(layout.get_holder_token_file(node.id)));
  }
  if (serves_clients(node.id.role)) {
    config.insert("genesis_accounts_file", make_relative(layout.get_genesis_accounts_file()));
    config.insert("token_registry_file", make_relative(layout.get_token_registry_file()));
    config.insert("tls_certificate_file", make_relative(layout.get_tls_file(node.host.name)));
    config.insert("tls_key_file", make_relative(layout.get_tls_file(node.host.name)));
    if (is_development_cluster(cluster)) config.insert("allows_anonymous_clients", true);
  }
  return config;
}

}  // namespace

Result<std::map<std::string, std::string>> parse_setting_overrides(const std::vector<std::string>& overrides) {
  std::map<std::string, std::string> settings;
  for (const std::string& assignment : overrides) {
    if (const Status status = parse_document(assignment).and_then(check_override); !status) {
      return make_error("setting_invalid", "--set {}: {}", assignment, status.error().message);
    }
    const size_t separator_index = assignment.find('=');
    const std::string key = assignment.substr(0, separator_index);
    if (separator_index == std::string::npos || key.find_first_of(" \t\n\"'[") != std::string::npos ||
        key.find('.') == std::string::npos) {
      return make_error("setting_invalid", "--set {}: expected TABLE.KEY=VALUE without spaces", assignment);
    }
    settings[key] = assignment.substr(separator_index + 1);
  }
  return settings;
}

Result<ProofProfile> make_proof_profile(const Cluster& cluster) {
  auto profile = find_proof_profile(cluster.proof_profile);
  PROOFLEDGER_RETURN_IF_ERROR(profile);
  std::string text;
  for (const auto& [key, value] : cluster.settings) text += fmt::format("{} = {}\n", key, value);
  const auto document = parse_document(text);
  PROOFLEDGER_RETURN_IF_ERROR(document);
  if (const auto* table = (*document)[profile_table_name].as_table()) {
    PROOFLEDGER_RETURN_IF_ERROR(assign_table(SettingsTable(std::string(profile_table_name), *profile), *table));
    profile->name += "-modified";
  }
  return profile;
}

std::string format_settings_tables(NodeRole role, const std::map<std::string, std::string>& settings) {
  std::ostringstream text;
  std::string open_table_name;
  for (const auto& [key, value] : settings) {
    const std::string table_name = key.substr(0, key.find('.'));
    if (!has_table(role, table_name)) continue;
    if (std::exchange(open_table_name, table_name) != table_name) text << "\n[" << table_name << "]\n";
    text << key.substr(table_name.size() + 1) << " = " << value << '\n';
  }
  return text.str();
}

std::string format_node_config(const Cluster& cluster, const NodePlan& node) {
  std::map<std::string, std::string> settings = cluster.settings;
  settings.emplace("ingress.verifier_thread_count", std::to_string(node.worker_thread_count));
  settings.emplace("ingress.reader_thread_count", std::to_string(std::clamp(node.worker_thread_count, 2U, 8U)));
  settings.emplace("prover.thread_count", std::to_string(node.worker_thread_count));
  // A proposal costs each validator 3 ms of CPU, which the provers of its host then lack
  // (journal/measurements/one-machine.md).
  constexpr uint32_t shared_validator_count_min = 32;
  if (node.host.prover_count > 0 && node.host.validator_count >= shared_validator_count_min) {
    settings.emplace("consensus.proposal_interval_min_ms", "100");
  }

  std::ostringstream text;
  text << make_top_level_keys(cluster, node) << '\n' << format_settings_tables(node.id.role, settings);
  return text.str();
}

}  // namespace proofledger
