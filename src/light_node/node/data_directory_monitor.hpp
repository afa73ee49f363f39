#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>

namespace proofledger {

/// Detects that a data directory, or a store in it, was deleted, moved, unmounted or replaced under a running node,
/// whose open files would go on accepting writes.
class DataDirectoryMonitor {
 public:
  explicit DataDirectoryMonitor(std::filesystem::path directory);

  /// Returns a directory that is no longer the one that an earlier call, or the constructor, found at its path.
  std::optional<std::filesystem::path> find_deleted_directory();

 private:
  std::filesystem::path directory_;
  std::map<std::filesystem::path, std::pair<dev_t, ino_t>> identities_;
};

}  // namespace proofledger
