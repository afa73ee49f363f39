#pragma once

#include <mutex>

#include "history/block_summary.hpp"
#include "history/ledger_times.hpp"
#include "history/pruned_timestamps.hpp"
#include "history/remote_reads.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Keeps the TimestampRuns of the stored headers. Its file only saves reading them all again after a start. Blocking
/// and thread-safe.
class TimestampIndex {
 public:
  /// Bounds the duration of one call, and is the interval at which the file is written.
  static constexpr Height scan_header_count_max = 16384;

  TimestampIndex(FileSystem& file_system, std::filesystem::path path, const ChainContext& chain,
                 const HeaderStore& header_store, const BlockStore& block_store);

  /// Reads the next headers, up to `height`. Fails with "index_lagging" if more remain, or with "unavailable".
  /// Skips unreadable headers within `gap`, whose heights no query may use. Reads nothing while the
  /// PrunedTimestamps end below the pruned height.
  Status scan_through(Height height, const IndexGap& gap);
  /// Returns the times of the unpruned blocks up to `height`. `clocks` is the range of the holders' current clocks.
  /// `remote_reads` may be null. Fails like scan_through(), and with "index_lagging" while that reads nothing.
  Result<std::shared_ptr<const LedgerTimes>> read_times(Height height, const std::optional<TimeRange>& clocks,
                                                        RemoteReads* remote_reads = nullptr, const IndexGap& gap = {});
  /// Returns what a holder needs that has pruned through `last_height`. Fails like read_times() or read_header().
  Result<PrunedTimestamps> read_prefix(Height last_height, const IndexGap& gap);

 private:
  /// Fails with "index_lagging" if the PrunedTimestamps end below the pruned height.
  Status load_pruned_timestamps();
  /// Fails with "index_lagging" unless timestamps_ covers the heights from 1 to `height`.
  Status check_indexed(Height height);
  /// Returns the last height of the first run that ends with a checked timestamp, or UINT64_MAX.
  Height find_checked_height(const TimestampRuns& timestamps, RemoteReads* remote_reads);
  /// Returns true if the block at `height` is known to have a rules version above 1, whose holders check timestamps.
  bool is_timestamp_checked(Height height, RemoteReads* remote_reads);

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Hash chain_id_;
  const uint64_t genesis_ms_;
  const HeaderStore& header_store_;
  const BlockStore& block_store_;
  std::mutex mutex_;
  /// The highest height that was read with rules version 1, and the lowest with a later one.
  Height unchecked_height_ = 0;
  Height checked_height_ = UINT64_MAX;
  /// The pruned height when the PrunedTimestamps were last read.
  Height pruned_height_ = 0;
  TimestampRuns timestamps_;
  /// The runs before the first skipped header. The scan resumes from them once that height has left the gap.
  std::optional<TimestampRuns> complete_prefix_;
  /// For undisputed clocks. Null if timestamps_ has changed since they were computed.
  std::shared_ptr<const LedgerTimes> times_;
};

}  // namespace proofledger
