#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "runtime/file_system.hpp"

namespace proofledger {

/// Reads from another file system, and keeps every change in memory. The stores repair their files when they are
/// opened, so this lets a tool open them without changing the disk.
class OverlayFileSystem final : public FileSystem {
 public:
  explicit OverlayFileSystem(FileSystem& base) : base_(base) {}

  std::unique_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) override;
  bool exists(const std::filesystem::path& path) const override;
  std::vector<std::string> list_directory(const std::filesystem::path& directory) const override;
  uint64_t get_available_size(const std::filesystem::path& /*directory*/) const override { return UINT64_MAX; }
  void create_directories(const std::filesystem::path& directory) override;
  void rename_file(const std::filesystem::path& source, const std::filesystem::path& destination) override;
  void remove_file(const std::filesystem::path& path) override;
  void sync_directory(const std::filesystem::path& /*directory*/) override {}

 private:
  struct Content;
  class OverlayFile;
  using ContentPtr = std::shared_ptr<Content>;

  /// Returns null if the file does not exist. `mutex_` must be held.
  ContentPtr find_content(const std::filesystem::path& path);

  FileSystem& base_;
  mutable std::mutex mutex_;
  /// The files that were opened. Null for a removed one.
  std::map<std::filesystem::path, ContentPtr> files_;
  /// The created directories.
  std::set<std::filesystem::path> directories_;
};

}  // namespace proofledger
