#pragma once

#include "runtime/file_system.hpp"

namespace proofledger {

/// For small files that no peer can restore. A file that it creates holds its content twice, at offset 0 and at
/// `mirror_offset`. A failed read is repeated in the second copy, and throws if that is unreadable too, or is absent as
/// in a file of an earlier version. The files may outlive this object.
class MirroredFileSystem final : public FileSystem {
 public:
  using Path = std::filesystem::path;

  /// `mirror_offset` is a multiple of the page size, and bounds the size of the content.
  MirroredFileSystem(FileSystem& base, uint64_t mirror_offset) : base_(base), mirror_offset_(mirror_offset) {}

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override;
  bool exists(const Path& path) const override { return base_.exists(path); }
  std::vector<std::string> list_directory(const Path& directory) const override {
    return base_.list_directory(directory);
  }
  uint64_t get_available_size(const Path& directory) const override { return base_.get_available_size(directory); }
  void create_directories(const Path& directory) override { base_.create_directories(directory); }
  void rename_file(const Path& source, const Path& destination) override { base_.rename_file(source, destination); }
  void remove_file(const Path& path) override { base_.remove_file(path); }
  void sync_directory(const Path& directory) override { base_.sync_directory(directory); }

 private:
  FileSystem& base_;
  const uint64_t mirror_offset_;
};

}  // namespace proofledger
