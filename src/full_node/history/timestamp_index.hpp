#pragma once

#include <mutex>

#include "history/ledger_times.hpp"
#include "history/pruned_timestamps.hpp"
#include "history/remote_reads.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Keeps the TimestampRuns of the stored headers. Its file only saves reading them all again after a start. A second
/// file keeps the known rules versions, which no header has, so that dates survive lost blocks. Blocking and
/// thread-safe.
class TimestampIndex {
 public:
  /// Bounds the duration of one call, and is the interval at which the file is written.
  static constexpr Height scan_header_count_max = 16384;

  TimestampIndex(FileSystem& file_system, std::filesystem::path path, const ChainContext& chain,
                 const HeaderStore& header_store, const BlockStore& block_store);

  /// Reads the next headers, up to `height`. Fails with "index_lagging" if more remain, or with "unavailable".
  /// Never skips a height: only the stored PrunedTimestamps can replace an unreadable header. Reads nothing while they
  /// end below the pruned height.
  Status scan_through(Height height);
  /// Calls scan_through(), and stores the rules versions at the ends of the runs, as far as their blocks are readable.
  Status index_through(Height height);
  /// Returns the times of the unpruned blocks up to `height`. `clocks` is the range of the holders' current clocks.
  /// `remote_reads` may be null. Fails like scan_through(), with "index_lagging" while that reads nothing, and with
  /// "unavailable" if the rules version at the end of a run is unknown.
  Result<std::shared_ptr<const LedgerTimes>> read_times(Height height, const std::optional<TimeRange>& clocks,
                                                        RemoteReads* remote_reads = nullptr);
  /// Returns what a holder needs that has pruned through `last_height`. Fails like read_times() or read_header().
  Result<PrunedTimestamps> read_prefix(Height last_height);
  /// Writes the rules heights again if their file is missing or invalid, and removes an invalid file of timestamps.
  void scrub_files();

 private:
  /// Updates unchecked_height_ and checked_height_ from the stored PrunedTimestamps, and returns their runs.
  TimestampRuns load_stored_rules_versions();
  /// Also extends timestamps_ to the end of the stored PrunedTimestamps, and returns their last height.
  Height load_stored_prefix();
  /// Fails with "index_lagging" if the PrunedTimestamps end below the pruned height.
  Status load_pruned_timestamps();
  /// Returns the last height of the first run that ends with a checked timestamp, or UINT64_MAX.
  Result<Height> find_checked_height(const TimestampRuns& timestamps, RemoteReads* remote_reads);
  /// Returns true if the block at `height` has a rules version above 1, whose holders check timestamps.
  Result<bool> is_timestamp_checked(Height height, RemoteReads* remote_reads);
  bool is_rules_version_known(Height height) const { return height <= unchecked_height_ || height >= checked_height_; }
  /// Updates unchecked_height_ or checked_height_ if the block at `height` is readable.
  void read_rules_version(Height height, RemoteReads* remote_reads);
  /// Writes unchecked_height_ and checked_height_ durably if they differ from stored_rules_heights_.
  void store_rules_heights();

  struct RulesHeights {
    Height unchecked_height = 0;
    Height checked_height = UINT64_MAX;

    bool operator==(const RulesHeights&) const = default;
  };

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Hash chain_id_;
  const uint64_t genesis_ms_;
  const HeaderStore& header_store_;
  const BlockStore& block_store_;
  std::mutex mutex_;
  RulesHeights stored_rules_heights_;
  /// The highest height that was read with rules version 1, and the lowest with a later one.
  Height unchecked_height_ = stored_rules_heights_.unchecked_height;
  Height checked_height_ = stored_rules_heights_.checked_height;
  /// The pruned height when the PrunedTimestamps were last read.
  Height pruned_height_ = 0;
  TimestampRuns timestamps_;
  /// For undisputed clocks. Null if timestamps_ has changed since they were computed.
  std::shared_ptr<const LedgerTimes> times_;
};

}  // namespace proofledger
