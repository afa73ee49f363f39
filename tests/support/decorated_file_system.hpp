#pragma once

#include <functional>

#include "runtime/file_system.hpp"

namespace proofledger {

/// Forwards every call that a subclass does not override.
class FileDecorator : public File {
 public:
  explicit FileDecorator(std::unique_ptr<File> base) : base_(std::move(base)) {}

  uint64_t get_size() const override { return base_->get_size(); }
  InodeIdentity get_identity() const override { return base_->get_identity(); }
  bool is_at_path() const override { return base_->is_at_path(); }
  size_t read_at(uint64_t offset, std::span<uint8_t> output) const override { return base_->read_at(offset, output); }
  void write_at(uint64_t offset, ByteSpan bytes) override { base_->write_at(offset, bytes); }
  void truncate(uint64_t size) override { base_->truncate(size); }
  void sync() override { base_->sync(); }
  void evict_from_cache(uint64_t offset, uint64_t size) override { base_->evict_from_cache(offset, size); }

 private:
  std::unique_ptr<File> base_;
};

/// Passes each file that it opens through a function. The files may outlive it.
class DecoratedFileSystem final : public FileSystem {
 public:
  using Path = std::filesystem::path;
  using DecorateFile = std::function<std::unique_ptr<File>(std::unique_ptr<File>, const Path&)>;

  DecoratedFileSystem(FileSystem& base, DecorateFile decorate_file)
      : base_(base), decorate_file_(std::move(decorate_file)) {}

  std::unique_ptr<File> open_file(const Path& path, OpenMode mode) override {
    return decorate_file_(base_.open_file(path, mode), path);
  }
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
  DecorateFile decorate_file_;
};

}  // namespace proofledger
