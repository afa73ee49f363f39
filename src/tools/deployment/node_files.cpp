#include "deployment/node_files.hpp"

#include <boost/algorithm/string.hpp>
#include <set>
#include <sstream>

#include "base/parallel.hpp"
#include "crypto/hash.hpp"
#include "deployment/node_config.hpp"
#include "files/directory_lock.hpp"
#include "files/key_file.hpp"
#include "files/text_file.hpp"
#include "net/host.hpp"
#include "node/config_table.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// Concurrent syncs share journal commits, which matters with thousands of small files.
constexpr unsigned file_writer_thread_count = 32;

Status apply_to_nodes(std::span<const NodePlan> nodes, const std::function<Status(const NodePlan&)>& action) {
  std::vector<Status> statuses(nodes.size());
  run_in_parallel(nodes.size(), file_writer_thread_count,
                  [&](size_t index) { statuses[index] = action(nodes[index]); });
  for (const Status& status : statuses) PROOFLEDGER_RETURN_IF_ERROR(status);
  return {};
}

Status edit_config_file(const fs::path& path, const std::function<void(toml::table&)>& edit_document) {
  auto document = read_text_file(path).and_then(parse_document);
  if (!document) return make_error("config_invalid", "configuration {}: {}", path.string(), document.error().message);
  edit_document(*document);
  std::ostringstream text;
  text << *document << '\n';
  replace_text_file(path, text.str(), Durability::synced);
  return {};
}

}  // namespace

KeySeed derive_node_key(const KeySeed& host_seed, NodeId node) {
  constexpr HashDomain domain("proofledger node key");
  return KeySeed{hash_values(domain, host_seed, node.role, node.index).bytes};
}

Status write_missing_node_files(const Cluster& cluster, std::span<const NodePlan> nodes) {
  const ClusterLayout& layout = cluster.layout;
  get_native_file_system().create_directories(layout.get_key_file({}).parent_path());
  get_native_file_system().create_directories(layout.get_config_file({}).parent_path());
  return apply_to_nodes(nodes, [&](const NodePlan& node) -> Status {
    if (!fs::exists(layout.get_config_file(node.id))) {
      replace_text_file(layout.get_config_file(node.id), format_node_config(cluster, node), Durability::synced);
      PROOFLEDGER_RETURN_IF_ERROR(update_producer_endpoints(cluster, {&node, 1}));
    }
    if (node.is_added || fs::exists(layout.get_key_file(node.id))) return {};
    return read_key_file(layout.get_host_key_file(node.host.name)).and_then([&](const KeySeed& host_seed) {
      return write_key_file(layout.get_key_file(node.id), derive_node_key(host_seed, node.id));
    });
  });
}

Status set_link_loss(const Cluster& cluster, std::span<const NodePlan> nodes, uint32_t loss_percent) {
  if (loss_percent != 0 && cluster.link_profile != "home") {
    return make_error("setting_invalid", "--link-loss-percent needs the link profile home, but the cluster has {}",
                      cluster.link_profile);
  }
  return apply_to_nodes(nodes, [&](const NodePlan& node) -> Status {
    if (node.id.role != NodeRole::validator) return {};
    return edit_config_file(cluster.layout.get_config_file(node.id), [&](toml::table& document) {
      document.insert_or_assign("link_loss_percent", loss_percent);
    });
  });
}

Status update_producer_endpoints(const Cluster& cluster, std::span<const NodePlan> nodes) {
  const std::vector<std::string> addresses = cluster.list_changed_holder_addresses();
  if (addresses.empty()) return {};
  const auto add_endpoints = [&](toml::table& document) {
    const std::string text = document["producer_endpoints"].value_or(std::string());
    std::set<std::string> endpoints;
    boost::split(endpoints, text, boost::is_any_of(", "));
    endpoints.erase("");
    endpoints.insert(addresses.begin(), addresses.end());
    document.insert_or_assign("producer_endpoints", fmt::format("{}", fmt::join(endpoints, ",")));
  };
  return apply_to_nodes(nodes, [&](const NodePlan& node) {
    const fs::path path = cluster.layout.get_config_file(node.id);
    return fs::exists(path) ? edit_config_file(path, add_endpoints) : Status();
  });
}

Result<size_t> configure_host(Cluster cluster, const std::string& host_name,
                              const std::vector<std::string>& setting_overrides,
                              const ProgressReporter& report_progress) {
  const auto host = cluster.find_host(host_name);
  PROOFLEDGER_RETURN_IF_ERROR(host);
  const auto settings = parse_setting_overrides(setting_overrides);
  PROOFLEDGER_RETURN_IF_ERROR(settings);
  for (const auto& [key, value] : *settings) cluster.settings[key] = value;

  const DirectoryLock lock(cluster.layout.root);
  const std::vector<NodePlan> nodes = cluster.list_host_nodes(host->name);
  for (const NodePlan& node : nodes) fs::remove(cluster.layout.get_config_file(node.id));
  PROOFLEDGER_RETURN_IF_ERROR(write_missing_node_files(cluster, nodes));
  if (host->count_ledger_nodes() > 0) {
    PROOFLEDGER_RETURN_IF_ERROR(restore_genesis_accounts(cluster, report_progress));
  }
  return nodes.size();
}

}  // namespace proofledger
