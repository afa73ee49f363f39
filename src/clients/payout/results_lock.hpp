#pragma once

#include <sys/types.h>

#include <filesystem>

#include "base/result.hpp"
#include "base/time.hpp"

namespace proofledger {

/// Serializes the runs that share a results file. That file is replaced by renaming, so the lock is on a hidden file
/// beside it, which release_lock() removes. For a pipe, a device or an empty path, no method has an effect.
class ResultsLock {
 public:
  ResultsLock(const std::filesystem::path& results_file, Duration timeout);
  ResultsLock(const ResultsLock&) = delete;
  ResultsLock& operator=(const ResultsLock&) = delete;
  ~ResultsLock();

  /// Fails with "timeout" if another run holds the lock throughout, or with "file_unwritable".
  Status acquire_lock();
  void release_lock();
  /// Returns true if the results file was written since release_lock().
  bool is_file_changed() const;

 private:
  std::filesystem::path results_file_;
  std::filesystem::path lock_file_;
  Duration timeout_;
  int lock_descriptor_ = -1;
  /// The results file at release_lock(). While it is open, no replacement can reuse its inode number.
  int results_descriptor_ = -1;
  off_t results_size_ = 0;
};

}  // namespace proofledger
