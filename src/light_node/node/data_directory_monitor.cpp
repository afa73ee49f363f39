#include "node/data_directory_monitor.hpp"

#include <sys/stat.h>

#include <cerrno>

namespace proofledger {

DataDirectoryMonitor::DataDirectoryMonitor(std::filesystem::path directory) : directory_(std::move(directory)) {
  find_deleted_directory();
}

std::optional<std::filesystem::path> DataDirectoryMonitor::find_deleted_directory() {
  for (const std::filesystem::path& path : {directory_, directory_ / "blocks", directory_ / "headers"}) {
    struct stat attributes{};
    if (::stat(path.c_str(), &attributes) == 0) {
      const std::pair identity(attributes.st_dev, attributes.st_ino);
      if (identities_.try_emplace(path, identity).first->second != identity) return path;
    } else if ((errno == ENOENT || errno == ENOTDIR) && identities_.contains(path)) {
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace proofledger
