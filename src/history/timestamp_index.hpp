#pragma once

#include <mutex>

#include "history/ledger_times.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Keeps the TimestampRuns of the stored headers. Its file only saves reading them all again after a start. Blocking
/// and thread-safe.
class TimestampIndex {
 public:
  /// Bounds the duration of one call, and is the interval at which the file is written.
  static constexpr Height scan_header_count_max = 16384;

  TimestampIndex(FileSystem& file_system, std::filesystem::path path, const ChainContext& chain,
                 const HeaderStore& header_store);

  /// Reads the next headers, up to `height`. Fails with "index_lagging" if more remain, or with "unavailable".
  Status scan_through(Height height);
  /// Returns the times of the unpruned blocks up to `height`. Fails like scan_through().
  Result<std::shared_ptr<const LedgerTimes>> read_times(Height height);

 private:
  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Hash chain_id_;
  const uint64_t genesis_ms_;
  const HeaderStore& header_store_;
  std::mutex mutex_;
  TimestampRuns timestamps_;
  /// Null if timestamps_ has changed since they were computed.
  std::shared_ptr<const LedgerTimes> times_;
};

}  // namespace proofledger
