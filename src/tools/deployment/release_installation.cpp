#include "deployment/release_installation.hpp"

#include "files/directory_lock.hpp"
#include "net/host.hpp"

namespace proofledger {

namespace fs = std::filesystem;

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
    const fs::path program = program_directory / fmt::format("proofledger-{}", get_role_name(id.role));
    if (!fs::is_regular_file(program)) return make_error("release_missing", "{} is not a file", program.string());
  }
  const DirectoryLock lock(cluster.layout.root);
  FileSystem& file_system = get_native_file_system();
  for (const NodeId id : ids) {
    const fs::path directory = get_releases_directory(cluster.layout, id);
    const fs::path temporary_link = directory / "link.tmp";
    file_system.create_directories(directory);
    fs::remove(temporary_link);
    fs::create_directory_symlink(fs::absolute(program_directory), temporary_link);
    fs::rename(temporary_link, directory / format_release(release));
    file_system.sync_directory(directory);
  }
  return ids.size();
}

}  // namespace proofledger
