#include "history/index_file_system.hpp"

namespace proofledger {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

constexpr const char* read_failure_prefix = "unreadable data";

/// The status stays an I/O error, which RocksDB asserts for some files.
IOStatus convert_read_status(const IOStatus& status) {
  return status.ok() ? status : IOStatus::IOError(read_failure_prefix, status.ToString());
}

class SequentialFile final : public rocksdb::FSSequentialFileOwnerWrapper {
 public:
  using FSSequentialFileOwnerWrapper::FSSequentialFileOwnerWrapper;

  IOStatus Read(size_t size, const IOOptions& options, Slice* result, char* buffer, IODebugContext* context) override {
    return convert_read_status(target()->Read(size, options, result, buffer, context));
  }
};

class RandomAccessFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  using FSRandomAccessFileOwnerWrapper::FSRandomAccessFileOwnerWrapper;

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, Slice* result, char* buffer,
                IODebugContext* context) const override {
    return convert_read_status(target()->Read(offset, size, options, result, buffer, context));
  }
};

class MemoryFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit MemoryFile(std::string content) : content_(std::move(content)) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions&, Slice* result, char* buffer,
                IODebugContext*) const override {
    *result = {buffer, content_.copy(buffer, size, std::min(offset, content_.size()))};
    return IOStatus::OK();
  }

 private:
  std::string content_;
};

class IndexFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  using FileSystemWrapper::FileSystemWrapper;

  const char* Name() const override { return "IndexFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file, IODebugContext* context) override {
    IOStatus status = target()->NewSequentialFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<SequentialFile>(std::move(*file));
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file, IODebugContext* context) override {
    if (path.ends_with(staged_table_extension)) {
      std::string content;
      IOStatus status = rocksdb::ReadFileToString(target(), path, &content);
      if (status.ok()) *file = std::make_unique<MemoryFile>(std::move(content));
      return status;
    }
    IOStatus status = target()->NewRandomAccessFile(path, options, file, context);
    if (status.ok()) *file = std::make_unique<RandomAccessFile>(std::move(*file));
    return status;
  }
};

}  // namespace

bool is_read_failure(const rocksdb::Status& status) {
  return status.getState() != nullptr && std::string_view(status.getState()).starts_with(read_failure_prefix);
}

std::shared_ptr<rocksdb::FileSystem> create_index_file_system(const std::shared_ptr<rocksdb::FileSystem>& base) {
  return std::make_shared<IndexFileSystem>(base);
}

}  // namespace proofledger
