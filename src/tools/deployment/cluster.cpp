#include "deployment/cluster.hpp"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <set>

#include "files/json_file.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr uint32_t format_version = 1;

template <typename ClusterType, typename Visitor>
void visit_parameters(ClusterType& cluster, Visitor visit) {
  visit("chain_id", cluster.chain_id);
  visit("wallet_count", cluster.wallet_count);
  visit("proof_profile", cluster.proof_profile);
  visit("link_profile", cluster.link_profile);
  visit("base_port", cluster.base_port);
  visit("settings", cluster.settings);
}

template <typename Node, typename Visitor>
void visit_added_node(Node& node, Visitor visit) {
  visit("index", node.id.index);
  visit("host", node.host.name);
  visit("is_archive", node.is_archive);
  visit("http_port", node.http_port);
  visit("peer_port", node.peer_port);
  visit("network_thread_count", node.network_thread_count);
  visit("worker_thread_count", node.worker_thread_count);
}

auto make_member_writer(json::object& object) {
  return [&object](const char* key, const auto& field, auto...) { object[key] = json::value_from(field); };
}

/// The reader throws if a member is missing or has another type.
auto make_member_reader(const json::value& object) {
  return [&object]<typename Field>(const char* key, Field& field, auto...) {
    field = json::value_to<Field>(object.at(key));
  };
}

/// Both lists are absent until the first change of the nodes.
Status read_node_changes(const json::object& document, Cluster& cluster) {
  if (!document.contains("retired_nodes")) return {};
  const auto retired_names = json::value_to<std::set<std::string>>(document.at("retired_nodes"));
  std::erase_if(cluster.nodes, [&](const NodePlan& node) { return retired_names.contains(format_node_id(node.id)); });
  for (const NodeRole role : member_roles) {
    const json::value* entries = document.at("added_nodes").as_object().if_contains(get_role_name(role));
    if (entries == nullptr) continue;
    for (const json::value& entry : entries->as_array()) {
      NodePlan node{.id = {.role = role}, .is_added = true};
      visit_added_node(node, make_member_reader(entry));
      const auto host = cluster.find_host(node.host.name);
      PROOFLEDGER_RETURN_IF_ERROR(host);
      node.host = *host;
      cluster.nodes.push_back(std::move(node));
    }
  }
  return {};
}

void write_node_changes(const Cluster& cluster, json::object& document) {
  std::set<std::string> retired_names;
  for (const NodePlan& node : plan_nodes(cluster.hosts, cluster.base_port))
    retired_names.insert(format_node_id(node.id));
  json::object added_nodes;
  for (const NodePlan& node : cluster.nodes) {
    if (!node.is_added) {
      retired_names.erase(format_node_id(node.id));
      continue;
    }
    json::array& entries = added_nodes.emplace(get_role_name(node.id.role), json::array()).first->value().get_array();
    visit_added_node(node, make_member_writer(entries.emplace_back(json::object()).get_object()));
  }
  if (retired_names.empty() && added_nodes.empty()) return;
  document["retired_nodes"] = json::value_from(retired_names);
  document["added_nodes"] = std::move(added_nodes);
}

Result<Cluster> parse_description(const ClusterLayout& layout, const json::value& document) try {
  const auto version = document.at("format_version").to_number<uint32_t>();
  if (version != format_version) {
    return make_error("cluster_invalid", "{} has format version {}, expected {}",
                      layout.get_description_file().string(), version, format_version);
  }
  Cluster cluster{.layout = layout};
  visit_parameters(cluster, make_member_reader(document));
  for (const json::value& host : document.at("hosts").as_array()) {
    json::value complete_host = host;
    // Versions before 0.3.0 had neither replicas nor aggregators.
    for (const char* key : {"replica_count", "aggregator_count"}) complete_host.as_object().emplace(key, 0);
    cluster.hosts.emplace_back().visit_settings(make_member_reader(complete_host));
  }
  cluster.has_topology = document.as_object().contains("has_topology");
  cluster.has_salted_genesis = document.as_object().contains("has_salted_genesis");
  if (const json::value* name = document.as_object().if_contains("site_profile"))
    cluster.site_profile = find_site_profile(name->as_string()).value();
  // Versions before 0.3.0 wrote no mode.
  const json::value* mode_name = document.as_object().if_contains("account_mode");
  const auto account_mode = mode_name != nullptr ? parse_account_mode(mode_name->as_string()) : AccountMode::legacy;
  PROOFLEDGER_RETURN_IF_ERROR(account_mode);
  cluster.account_mode = *account_mode;
  PROOFLEDGER_RETURN_IF_ERROR(validate_topology(cluster.hosts));
  cluster.nodes = plan_nodes(cluster.hosts, cluster.base_port);
  PROOFLEDGER_RETURN_IF_ERROR(read_node_changes(document.as_object(), cluster));
  return cluster;
} catch (const std::exception& error) {
  return make_error("cluster_invalid", "{} is malformed: {}", layout.get_description_file().string(), error.what());
}

}  // namespace

bool Cluster::is_local(const HostPlan& host) const {
  return hosts.size() == 1 || fs::exists(layout.get_initialized_marker(host.name));
}

std::vector<std::string> Cluster::list_reachable_urls(NodeRole role) const {
  std::vector<std::string> urls;
  for (const NodePlan& node : nodes) {
    if (node.id.role == role && is_http_reachable(node.host)) urls.push_back(node.get_url());
  }
  return urls;
}

std::vector<std::string> Cluster::list_changed_holder_addresses() const {
  uint32_t retired_count = count_nodes(hosts, &HostPlan::producer_count) + count_nodes(hosts, &HostPlan::archive_count);
  std::vector<std::string> addresses;
  for (const NodePlan& node : nodes) {
    if (node.id.role != NodeRole::producer) continue;
    if (!node.is_added) --retired_count;
    addresses.push_back(node.get_advertised_address());
  }
  return retired_count == 0 ? std::vector<std::string>() : addresses;
}

Result<NodePlan> Cluster::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, [](const NodePlan& plan) { return format_node_id(plan.id); });
  if (node != nodes.end()) return *node;
  return make_error("node_unknown", R"(the cluster has no node "{}"; names run from {} to {})", name,
                    format_node_id(nodes.front().id), format_node_id(nodes.back().id));
}

Result<HostPlan> Cluster::find_host(std::string_view name) const {
  if (name.empty()) {
    if (hosts.size() == 1) return hosts.front();
    return make_error("host_unknown", "the cluster has {} hosts; select one with --host", hosts.size());
  }
  const auto host = std::ranges::find(hosts, name, &HostPlan::name);
  if (host == hosts.end()) return make_error("host_unknown", R"(the cluster has no host "{}")", name);
  return *host;
}

std::vector<NodePlan> Cluster::list_host_nodes(std::string_view host_name) const {
  std::vector<NodePlan> host_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(host_nodes),
                       [&](const NodePlan& node) { return host_name.empty() || node.host.name == host_name; });
  return host_nodes;
}

Result<OpeningBalances> Cluster::load_opening_balances() const {
  if (!fs::exists(layout.get_balances_file())) return OpeningBalances{.wallet_count = wallet_count};
  return read_opening_balances(layout.get_balances_file(), wallet_count);
}

ClusterLayout make_cluster_layout(const fs::path& directory) {
  return {fs::weakly_canonical(fs::absolute(directory))};
}

Result<Cluster> load_cluster(const fs::path& directory) {
  const ClusterLayout layout = make_cluster_layout(directory);
  if (!fs::exists(layout.get_description_file())) {
    return make_error("cluster_not_found", "{} contains no cluster: {} is missing", directory.string(),
                      layout.get_description_file().filename().string());
  }
  return read_json_file(layout.get_description_file()).and_then([&](const json::value& document) {
    return parse_description(layout, document);
  });
}

void save_cluster(const Cluster& cluster) {
  json::object document{{"format_version", format_version}};
  visit_parameters(cluster, make_member_writer(document));
  json::array& hosts = document["hosts"].emplace_array();
  for (HostPlan host : cluster.hosts) {
    host.visit_settings(make_member_writer(hosts.emplace_back(json::object()).get_object()));
  }
  if (cluster.has_topology) document["has_topology"] = true;
  if (cluster.has_salted_genesis) document["has_salted_genesis"] = true;
  document["account_mode"] = get_account_mode_name(cluster.account_mode);
  if (cluster.site_profile != SiteProfile::none) document["site_profile"] = get_site_profile_name(cluster.site_profile);
  write_node_changes(cluster, document);
  replace_text_file(cluster.layout.get_description_file(), json::serialize(document) + '\n', Durability::synced);
}

Status restore_genesis_accounts(const Cluster& cluster, const ProgressReporter& report_progress) {
  const fs::path path = cluster.layout.get_genesis_accounts_file();
  if (fs::exists(path)) return {};
  const auto wallet_seed = read_key_file(cluster.layout.get_wallet_seed_file());
  PROOFLEDGER_RETURN_IF_ERROR(wallet_seed);
  const auto chain = load_genesis_file(cluster.layout.get_genesis_file());
  PROOFLEDGER_RETURN_IF_ERROR(chain);
  return cluster.load_opening_balances().map([&](OpeningBalances balances) {
    balances.currency = (*chain)->genesis.currencies.front().code;
    balances.has_salts = cluster.has_salted_genesis;
    balances.account_mode = cluster.account_mode;
    write_genesis_accounts(path, *wallet_seed, balances, report_progress);
  });
}

}  // namespace proofledger
