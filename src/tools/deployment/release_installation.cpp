#include "deployment/release_installation.hpp"

#include <map>

#include "deployment/node_state.hpp"
#include "files/directory_lock.hpp"
#include "net/host.hpp"
#include "net/http_json.hpp"

namespace proofledger {

namespace fs = std::filesystem;

namespace {

constexpr Duration status_timeout = 2s;

fs::path get_daemon_path(const fs::path& program_directory, NodeId node) {
  return program_directory / fmt::format("proofledger-{}", get_role_name(node.role));
}

void link_release(const ClusterLayout& layout, NodeId node, ReleaseNumber release, const fs::path& program_directory) {
  FileSystem& file_system = get_native_file_system();
  const fs::path directory = get_releases_directory(layout, node);
  const fs::path temporary_link = directory / "link.tmp";
  file_system.create_directories(directory);
  fs::remove(temporary_link);
  fs::create_directory_symlink(fs::absolute(program_directory), temporary_link);
  fs::rename(temporary_link, directory / format_release(release));
  file_system.sync_directory(directory);
}

/// After a restore or an upgrade that stops all nodes, they can run a later release than the membership names.
bool is_release_running(const Cluster& cluster, ReleaseNumber release) {
  return std::ranges::any_of(observe_nodes(cluster, cluster.nodes, status_timeout), [&](const NodeObservation& other) {
    return get_string_member(other.status, "version").starts_with(format_release(release) + ".");
  });
}

}  // namespace

fs::path get_releases_directory(const ClusterLayout& layout, NodeId node) {
  return layout.root / "releases" / format_node_id(node);
}

Result<size_t> install_release(const Cluster& cluster, ReleaseNumber release, const fs::path& program_directory,
                               const std::vector<std::string>& names) {
  std::vector<NodeId> ids;
  for (const NodePlan& node : cluster.nodes) {
    if (names.empty() && cluster.is_local(node.host)) ids.push_back(node.id);
  }
  for (const std::string& name : names) {
    PROOFLEDGER_RETURN_IF_ERROR(cluster.find_node(name).map([&](const NodePlan& node) { ids.push_back(node.id); }));
  }
  for (const NodeId id : ids) {
    const fs::path program = get_daemon_path(program_directory, id);
    if (!fs::is_regular_file(program)) return make_error("release_missing", "{} is not a file", program.string());
  }
  const DirectoryLock lock(cluster.layout.root);
  for (const NodeId id : ids) link_release(cluster.layout, id, release, program_directory);
  return ids.size();
}

Status install_cluster_releases(const Cluster& cluster, NodeId node, ReleaseNumber active_release) {
  const DirectoryLock lock(cluster.layout.root);
  // By release: how many nodes link each directory. A few may have a faulty installation.
  std::map<ReleaseNumber, std::map<fs::path, size_t>> link_counts;
  for (const NodePlan& other : cluster.nodes) {
    std::error_code error;
    for (const auto& entry : fs::directory_iterator(get_releases_directory(cluster.layout, other.id), error)) {
      const auto release = parse_release(entry.path().filename().string());
      if (release && fs::is_regular_file(get_daemon_path(entry.path(), node)))
        ++link_counts[*release][fs::canonical(entry.path())];
    }
  }
  if (!link_counts.contains(active_release) &&
      (active_release > get_own_release() ||
       (active_release < get_own_release() && is_release_running(cluster, active_release)))) {
    return make_error("release_missing",
                      "no node has installed the {0} of the active release {1}; run `cluster install {1} DIR` first",
                      get_role_name(node.role), format_release(active_release));
  }
  for (const auto& [release, counts] : link_counts) {
    const auto most_common = std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
    link_release(cluster.layout, node, release, most_common->first);
  }
  return {};
}

}  // namespace proofledger
