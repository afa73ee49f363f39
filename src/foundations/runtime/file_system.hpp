#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>

#include "base/bytes.hpp"

namespace proofledger {

/// A failed read, write or sync. It is fatal to a node: after a failed fsync the page cache cannot be trusted.
class IoError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A file or directory that the node uses was deleted or replaced by another process.
class DataDeletedError : public IoError {
 public:
  using IoError::IoError;
};

/// Tells a file from its copies. Writes, renames, changes of owner or mode, and reboots keep it. It has no device
/// number, because a reboot can change that.
struct InodeIdentity {
  uint64_t inode_number = 0;
  /// Tells apart files that reuse an inode number. 0 if the file system does not store it.
  uint64_t birth_time_ns = 0;

  bool operator==(const InodeIdentity&) const = default;
};

/// Blocking and thread-safe. A running node calls it from a JobQueue, not from the protocol thread.
class File {
 public:
  virtual ~File() = default;

  virtual uint64_t get_size() const = 0;
  virtual InodeIdentity get_identity() const = 0;
  /// Returns false if the path that this file was opened by now names another file, or none. Reads, writes and syncs
  /// still succeed then.
  virtual bool is_at_path() const = 0;
  /// Returns the number of bytes read, which is less than output.size() only at the end of the file.
  virtual size_t read_at(uint64_t offset, std::span<uint8_t> output) const = 0;
  virtual void write_at(uint64_t offset, ByteSpan bytes) = 0;
  virtual void truncate(uint64_t size) = 0;
  /// Makes earlier writes and truncations durable. A new file's name also needs FileSystem::sync_directory().
  virtual void sync() = 0;
  /// Starts to read a range into the page cache, and does not wait.
  virtual void prefetch_range(uint64_t /*offset*/, uint64_t /*size*/) const {}
  /// Advises that the synced bytes in a range need not stay in the page cache.
  virtual void evict_from_cache(uint64_t /*offset*/, uint64_t /*size*/) {}
};

enum class OpenMode : uint8_t { read_only, read_write_create };

/// Blocking and thread-safe. Every failure throws IoError.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual std::unique_ptr<File> open_file(const std::filesystem::path& path, OpenMode mode) = 0;
  virtual bool exists(const std::filesystem::path& path) const = 0;
  /// Returns the sorted names of the entries of `directory`.
  virtual std::vector<std::string> list_directory(const std::filesystem::path& directory) const = 0;
  /// Returns how many more bytes this process can store in `directory`.
  virtual uint64_t get_available_size(const std::filesystem::path& directory) const = 0;
  /// Creates `directory` and its missing parents, durably.
  virtual void create_directories(const std::filesystem::path& directory) = 0;
  /// Atomically replaces `destination`.
  virtual void rename_file(const std::filesystem::path& source, const std::filesystem::path& destination) = 0;
  virtual void remove_file(const std::filesystem::path& path) = 0;
  /// Makes earlier creations, renames and removals in `directory` durable.
  virtual void sync_directory(const std::filesystem::path& directory) = 0;
};

}  // namespace proofledger
