#include "node/config.hpp"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "files/text_file.hpp"
#include "net/address.hpp"
#include "node/config_table.hpp"

namespace proofledger {
namespace {

constexpr ErrorCode error_code = "config_invalid";

/// The top-level values as the file spells them.
struct TopLevelSettings {
  NodeRole expected_role;
  std::string role;
  std::string producer_endpoints;
  std::string moved_addresses;
  std::string genesis_file;
  std::string key_file;
  std::string data_directory;
  std::string start_id_file;
  std::string holder_token_file;
  std::string object_stores_file;
  uint32_t replica_index = 0;
  std::string genesis_accounts_file;
  std::string http_address;
  std::string token_registry_file;
  std::string tls_certificate_file;
  std::string tls_key_file;
  bool allows_anonymous_clients = false;
  std::string listen_address;
  std::string link_profile = "none";
  uint32_t link_loss_percent = 0;
  std::string site_profile = "none";
  std::string log_level = "info";
  std::string log_file;
  uint32_t network_thread_count = serves_clients(expected_role) || expected_role == NodeRole::aggregator ? 2 : 0;

  void visit_settings(SettingsTable& visit) {
    visit("role", role);
    visit("producer_endpoints", producer_endpoints);
    visit("moved_addresses", moved_addresses);
    visit("genesis_file", genesis_file);
    visit("key_file", key_file);
    visit("data_directory", data_directory);
    visit("http_address", http_address);
    visit("listen_address", listen_address);
    visit("link_profile", link_profile);
    visit("link_loss_percent", link_loss_percent, 0, link_loss_percent_max);
    visit("site_profile", site_profile);
    visit("log_level", log_level);
    visit("log_file", log_file);
    visit("network_thread_count", network_thread_count, 0, 64);
    if (expected_role == NodeRole::validator) visit("start_id_file", start_id_file);
    if (expected_role == NodeRole::producer) visit("object_stores_file", object_stores_file);
    if (expected_role == NodeRole::replica) {
      visit("holder_token_file", holder_token_file);
      visit("replica_index", replica_index, 0, unadmitted_index - 1);
    }
    if (!serves_clients(expected_role)) return;
    visit("genesis_accounts_file", genesis_accounts_file);
    visit("token_registry_file", token_registry_file);
    visit("tls_certificate_file", tls_certificate_file);
    visit("tls_key_file", tls_key_file);
    visit("allows_anonymous_clients", allows_anonymous_clients);
  }
};

/// Assigns each of `tables` that `document` contains, and removes it from `document`.
Status extract_tables(toml::table& document, std::span<const SettingsTable> tables) {
  for (const SettingsTable& settings : tables) {
    const toml::node* node = document.get(settings.get_name());
    if (node == nullptr) continue;
    if (!node->is_table()) return make_error(error_code, "key {} must be a table", settings.get_name());
    PROOFLEDGER_RETURN_IF_ERROR(assign_table(settings, *node->as_table()));
    document.erase(settings.get_name());
  }
  return {};
}

Status check_required_keys(const toml::table& document, NodeRole role) {
  std::vector keys{"role", "genesis_file", "key_file", "data_directory", "http_address"};
  if (serves_clients(role)) keys.push_back("genesis_accounts_file");
  for (const char* key : keys) {
    if (!document.contains(key)) return make_error(error_code, "required key {} is missing", key);
  }
  return {};
}

Status check_address(std::string_view key, const std::string& address) {
  if (address.empty()) return {};
  const auto parsed = parse_host_and_port(address);
  if (!parsed) return make_error(error_code, "key {}: {}", key, parsed.error().message);
  return {};
}

std::vector<std::string> split_list(const std::string& text) {
  std::vector<std::string> items;
  boost::split(items, text, boost::is_any_of(", "));
  std::erase(items, "");
  return items;
}

Result<std::map<std::string, std::string>> parse_moved_addresses(const std::string& text) {
  std::map<std::string, std::string> addresses;
  for (const std::string& item : split_list(text)) {
    std::vector<std::string> parts;
    boost::split(parts, item, boost::is_any_of("="));
    if (parts.size() != 2 || std::ranges::count(parts, "") != 0 || !addresses.emplace(parts[0], parts[1]).second) {
      return make_error(error_code, R"(key moved_addresses has "{}", expected OLD=NEW, with each OLD once)", item);
    }
    for (const std::string& address : parts) PROOFLEDGER_RETURN_IF_ERROR(check_address("moved_addresses", address));
  }
  return addresses;
}

Result<std::vector<std::string>> parse_endpoints(const std::string& text) {
  std::vector<std::string> addresses = split_list(text);
  for (const std::string& address : addresses)
    PROOFLEDGER_RETURN_IF_ERROR(check_address("producer_endpoints", address));
  return addresses;
}

Status check_link_profile(const std::string& link_profile, NodeRole role) {
  if (link_profile == "none" || (link_profile == "home" && role == NodeRole::validator)) return {};
  return make_error(error_code, R"(key link_profile is "{}", expected "none" or, for a validator, "home")",
                    link_profile);
}

Status check_log_level(const std::string& level) {
  if (level == "debug" || level == "info" || level == "warning" || level == "error") return {};
  return make_error(error_code, R"(key log_level is "{}", expected "debug", "info", "warning" or "error")", level);
}

Result<NodeConfig> convert_document(toml::table document, const std::filesystem::path& directory, NodeRole role,
                                    std::span<const SettingsTable> tables) {
  // Another role's file fails here, rather than on the first key that only that role has.
  if (const auto name = document["role"].value_exact<std::string>(); name && *name != get_role_name(role)) {
    return make_error(error_code, R"(key role is "{}", expected "{}")", *name, get_role_name(role));
  }
  PROOFLEDGER_RETURN_IF_ERROR(extract_tables(document, tables));
  TopLevelSettings values{.expected_role = role};
  PROOFLEDGER_RETURN_IF_ERROR(assign_table(SettingsTable("", values), document));
  PROOFLEDGER_RETURN_IF_ERROR(check_required_keys(document, role));
  PROOFLEDGER_RETURN_IF_ERROR(check_address("http_address", values.http_address));
  PROOFLEDGER_RETURN_IF_ERROR(check_address("listen_address", values.listen_address));
  const auto producer_endpoints = parse_endpoints(values.producer_endpoints);
  PROOFLEDGER_RETURN_IF_ERROR(producer_endpoints);
  const auto moved_addresses = parse_moved_addresses(values.moved_addresses);
  PROOFLEDGER_RETURN_IF_ERROR(moved_addresses);
  PROOFLEDGER_RETURN_IF_ERROR(check_link_profile(values.link_profile, role));
  if (values.link_loss_percent != 0 && values.link_profile != "home") {
    return make_error(error_code, R"(key link_loss_percent is {}, which needs link_profile = "home")",
                      values.link_loss_percent);
  }
  const std::optional<SiteProfile> site_profile = find_site_profile(values.site_profile);
  if (!site_profile) {
    return make_error(error_code, R"(key site_profile is "{}", expected "none", "regional" or "global")",
                      values.site_profile);
  }
  PROOFLEDGER_RETURN_IF_ERROR(check_log_level(values.log_level));
  const auto resolve_optional = [&](const std::string& path) { return path.empty() ? "" : directory / path; };
  return NodeConfig{
      .self = {role, role == NodeRole::replica ? values.replica_index : unadmitted_index},
      .genesis_file = directory / values.genesis_file,
      .key_file = directory / values.key_file,
      .data_directory = directory / values.data_directory,
      .start_id_file = resolve_optional(values.start_id_file),
      .holder_token_file = resolve_optional(values.holder_token_file),
      .object_stores_file = resolve_optional(values.object_stores_file),
      .genesis_accounts_file = serves_clients(role) ? directory / values.genesis_accounts_file : "",
      .http_address = values.http_address,
      .token_registry_file = resolve_optional(values.token_registry_file),
      .tls_certificate_file = resolve_optional(values.tls_certificate_file),
      .tls_key_file = resolve_optional(values.tls_key_file),
      .allows_anonymous_clients = values.allows_anonymous_clients,
      .listen_address = values.listen_address,
      .producer_endpoints = *producer_endpoints,
      .moved_addresses = *moved_addresses,
      .emulates_home_link = values.link_profile == "home",
      .link_loss_percent = values.link_loss_percent,
      .site_profile = *site_profile,
      .network_thread_count = values.network_thread_count,
      .log_level = values.log_level,
      .log_file = resolve_optional(values.log_file),
  };
}

}  // namespace

Result<NodeConfig> load_node_config(const std::filesystem::path& path, NodeRole role,
                                    std::span<const SettingsTable> tables) {
  const auto text = read_text_file(path);
  PROOFLEDGER_RETURN_IF_ERROR(text);
  return parse_document(*text)
      .and_then(
          [&](toml::table document) { return convert_document(std::move(document), path.parent_path(), role, tables); })
      .map_error([&](const Error& error) {
        return Error{error.code, fmt::format("configuration {}: {}", path.string(), error.message)};
      });
}

}  // namespace proofledger
