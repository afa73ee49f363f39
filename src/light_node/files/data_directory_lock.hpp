#pragma once

#include <filesystem>
#include <memory>

#include "base/result.hpp"

namespace proofledger {

/// Exclusive use of a data directory. The kernel releases it when the process ends, so a crash leaves no stale lock.
class DataDirectoryLock {
 public:
  /// Creates `directory` if it is missing, which can throw IoError, and locks it. Fails with "data_directory_in_use" or
  /// "data_directory_unusable".
  static Result<std::unique_ptr<DataDirectoryLock>> acquire(const std::filesystem::path& directory);

  /// Takes ownership of `descriptor`.
  explicit DataDirectoryLock(int descriptor) : descriptor_(descriptor) {}
  DataDirectoryLock(const DataDirectoryLock&) = delete;
  DataDirectoryLock& operator=(const DataDirectoryLock&) = delete;
  ~DataDirectoryLock();

 private:
  int descriptor_;
};

}  // namespace proofledger
