#pragma once

// Blocking operations on the native file system. Failures of it throw IoError.

#include <chrono>

#include "backup/manifest.hpp"

namespace proofledger {

struct UnreadablePages {
  /// Replaces each byte of such a page in the copy.
  uint8_t fill_byte = 0;
  uint64_t count = 0;
};

/// Copies files durably, at a limited average rate.
class FileCopier {
 public:
  /// 0 means no limit.
  explicit FileCopier(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  /// Replaces `destination` by the bytes that `source` has now, and returns their size and hash. It creates a new file,
  /// so other links to the old one keep their content. With `unreadable_pages`, each page of `source` that cannot
  /// be read is filled and counted as it specifies.
  BackupFile copy_file(const File& source, const std::filesystem::path& destination,
                       UnreadablePages* unreadable_pages = nullptr);
  uint64_t get_copied_size() const { return copied_size_; }

 private:
  void wait_after_chunk(size_t size);

  uint64_t bytes_per_second_;
  uint64_t copied_size_ = 0;
  std::chrono::steady_clock::time_point next_time_;
};

/// Returns the size and hash of the whole file.
BackupFile hash_backup_file(const std::filesystem::path& path);

/// Reads the whole file. Fails with "backup_damaged" unless it has the size and hash of `expected`.
Status verify_backup_file(const std::filesystem::path& path, const BackupFile& expected);

}  // namespace proofledger
