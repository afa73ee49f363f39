#include "deployment/added_nodes.hpp"

#include "deployment/launcher.hpp"
#include "deployment/node_files.hpp"
#include "deployment/node_state.hpp"
#include "files/directory_lock.hpp"
#include "files/key_file.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

Status reload_cluster(Cluster& cluster) {
  return load_cluster(cluster.layout.root).map([&](Cluster loaded) { cluster = std::move(loaded); });
}

void rename_node_files(const ClusterLayout& layout, NodeId node) {
  const std::string suffix = fmt::format(".removed-{}", std::chrono::system_clock::now().time_since_epoch() / 1ms);
  for (const fs::path& path : {layout.get_key_file(node), layout.get_config_file(node), layout.get_log_file(node),
                               layout.get_data_directory(node)}) {
    if (!fs::exists(path)) continue;
    fs::rename(path, fs::path(path) += suffix);
    get_native_file_system().sync_directory(path.parent_path());
  }
  fs::remove(layout.get_process_file(node));
}

}  // namespace

Status register_node(Cluster& cluster, NodePlan node, const KeySeed& seed) {
  const DirectoryLock lock(cluster.layout.root);
  PROOFLEDGER_RETURN_IF_ERROR(reload_cluster(cluster));
  const std::vector<NodePlan> planned_nodes = plan_nodes(cluster.hosts, cluster.base_port);
  const auto model = std::ranges::find(planned_nodes, node.id.role, [](const NodePlan& plan) { return plan.id.role; });
  // Every other role has a planned node.
  const bool is_aggregator = node.id.role == NodeRole::aggregator;
  node.network_thread_count = is_aggregator ? aggregator_network_thread_count : model->network_thread_count;
  node.worker_thread_count = is_aggregator ? 0 : model->worker_thread_count;
  node.is_added = true;
  PROOFLEDGER_RETURN_IF_ERROR(write_key_file(cluster.layout.get_key_file(node.id), seed));
  PROOFLEDGER_RETURN_IF_ERROR(write_missing_node_files(cluster, {&node, 1}));
  cluster.nodes.push_back(node);
  save_cluster(cluster);
  return {};
}

Status retire_node(Cluster& cluster, NodeId node) {
  const DirectoryLock lock(cluster.layout.root);
  PROOFLEDGER_RETURN_IF_ERROR(reload_cluster(cluster));
  if (const auto plan = std::ranges::find(cluster.nodes, node, &NodePlan::id); plan != cluster.nodes.end()) {
    PROOFLEDGER_RETURN_IF_ERROR(stop_nodes(cluster, {&*plan, 1}));
    cluster.nodes.erase(plan);
    save_cluster(cluster);
    write_node_list(cluster);
  }
  // An interrupted call may have left files without an entry in the description.
  rename_node_files(cluster.layout, node);
  return node.role == NodeRole::producer ? update_producer_endpoints(cluster, cluster.nodes) : Status();
}

}  // namespace proofledger
