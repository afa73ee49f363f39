#include "deployment/node_files.hpp"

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

template <typename Value>
Status set_config_key(const fs::path& path, std::string_view key, const Value& value) {
  auto document = read_text_file(path).and_then(parse_document);
  if (!document) return make_error("config_invalid", "configuration {}: {}", path.string(), document.error().message);
  document->insert_or_assign(key, value);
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
    return set_config_key(cluster.layout.get_config_file(node.id), "link_loss_percent", loss_percent);
  });
}

Status update_producer_endpoints(const Cluster& cluster, std::span<const NodePlan> nodes) {
  std::vector<std::string> addresses = cluster.list_changed_holder_addresses();
  std::erase(addresses, "");
  if (addresses.empty()) return {};
  const std::string endpoints = fmt::format("{}", fmt::join(addresses, ","));
  return apply_to_nodes(nodes, [&](const NodePlan& node) {
    const fs::path path = cluster.layout.get_config_file(node.id);
    return fs::exists(path) ? set_config_key(path, "producer_endpoints", endpoints) : Status();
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
  if (host->producer_count + host->archive_count > 0) {
    PROOFLEDGER_RETURN_IF_ERROR(restore_genesis_accounts(cluster, report_progress));
  }
  return nodes.size();
}

}  // namespace proofledger
