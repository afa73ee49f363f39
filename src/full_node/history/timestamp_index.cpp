#include "history/timestamp_index.hpp"

#include "history/pruned_timestamps.hpp"
#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat timestamp_format{{'P', 'L', 'T', 'S', 'R', 'U', 'N', 'S'}, 1};

}  // namespace

TimestampIndex::TimestampIndex(FileSystem& file_system, std::filesystem::path path, const ChainContext& chain,
                               const HeaderStore& header_store, const BlockStore& block_store)
    : file_system_(file_system),
      path_(std::move(path)),
      chain_id_(chain.chain_id),
      genesis_ms_(chain.genesis.timestamp_ms),
      header_store_(header_store),
      block_store_(block_store),
      timestamps_(
          read_value_file<TimestampRuns>(file_system, path_, {timestamp_format, chain_id_}).value_or(TimestampRuns{})) {
  // A producer that has become an archive serves heights that were pruned when the scan began.
  if (!timestamps_.runs.empty() && timestamps_.runs.front().first_height > header_store.get_pruned_height() + 1) {
    timestamps_ = {};
  }
}

Status TimestampIndex::scan_through(Height height, const IndexGap& gap) {
  const std::lock_guard lock(mutex_);
  const auto is_in_gap = [&](Height candidate) {
    return gap.first_height <= candidate && candidate <= gap.last_height;
  };
  if (complete_prefix_ && !is_in_gap(complete_prefix_->last_height + 1)) {
    timestamps_ = *std::exchange(complete_prefix_, std::nullopt);
    pruned_height_ = 0;
    times_.reset();
  }
  if (const Height pruned_height = header_store_.get_pruned_height(); pruned_height != pruned_height_) {
    PrunedTimestamps pruned = read_pruned_timestamps(file_system_, path_.parent_path(), chain_id_);
    checked_height_ = std::min(checked_height_, pruned.checked_height);
    if (timestamps_.last_height < pruned_height) timestamps_ = std::move(pruned.timestamps);
    pruned_height_ = pruned_height;
    times_.reset();
  }
  if (timestamps_.last_height < pruned_height_) timestamps_ = {.last_height = pruned_height_};
  for (Height count = 0; timestamps_.last_height < height; ++count) {
    if (count == scan_header_count_max) {
      return make_error("index_lagging", "the timestamps are indexed up to height {}, but the query needs height {}",
                        timestamps_.last_height, height);
    }
    const auto header = header_store_.read_header(timestamps_.last_height + 1);
    if (!header && is_in_gap(timestamps_.last_height + 1)) {
      if (!complete_prefix_) complete_prefix_ = timestamps_;
      ++timestamps_.last_height;
      continue;
    }
    if (!header) {
      return make_error("unavailable", "the timestamp at height {} is unavailable here: {}",
                        timestamps_.last_height + 1, header.error().code);
    }
    timestamps_.add_block(header->height, header->timestamp_ms);
    times_.reset();
    if (complete_prefix_) {
      // A search by time may read a skipped header that has been repaired since.
      Height& first_height = timestamps_.runs.front().first_height;
      first_height = std::min(first_height, complete_prefix_->last_height + 1);
    } else if (header->height % scan_header_count_max == 0 && timestamps_.runs.size() <= stored_run_count_max) {
      write_value_file(file_system_, path_, {timestamp_format, chain_id_}, timestamps_);
    }
  }
  return {};
}

bool TimestampIndex::is_timestamp_checked(Height height, RemoteReads* remote_reads) {
  if (height > unchecked_height_ && height < checked_height_) {
    const auto ordered = header_store_.read_header(height).and_then([&](const BlockHeader& header) {
      const BlockKey key{height, header.ordering_id};
      auto block = block_store_.read_block(key);
      return block || remote_reads == nullptr ? block : remote_reads->read_block(key);
    });
    if (!ordered) return false;
    (has_checked_timestamp(**ordered) ? checked_height_ : unchecked_height_) = height;
  }
  return height >= checked_height_;
}

Result<std::shared_ptr<const LedgerTimes>> TimestampIndex::read_times(Height height,
                                                                      const std::optional<TimeRange>& clocks,
                                                                      RemoteReads* remote_reads, const IndexGap& gap) {
  PROOFLEDGER_RETURN_IF_ERROR(scan_through(height, gap));
  const std::lock_guard lock(mutex_);
  // Another thread may have rewound the scan, or every header was skipped.
  if (timestamps_.last_height < height || (complete_prefix_ && timestamps_.runs.empty())) {
    return make_error("index_lagging", "the timestamp at height {} is not indexed", height);
  }
  const bool is_disputed = clocks && is_clock_disputed(timestamps_, *clocks);
  if (times_ && !is_disputed) return times_;
  ClockEvidence evidence{genesis_ms_, UINT64_MAX, is_disputed ? clocks : std::nullopt};
  // A binary search over the last blocks of the runs. An unreadable block only makes more dates uncertain.
  const std::vector<TimestampRun>& runs = timestamps_.runs;
  for (size_t low = 0, high = runs.size(); low < high;) {
    const size_t middle = low + ((high - low) / 2);
    const Height last_height = middle + 1 < runs.size() ? runs[middle + 1].first_height - 1 : timestamps_.last_height;
    if (is_timestamp_checked(last_height, remote_reads)) {
      evidence.checked_height = last_height;
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  auto times = std::make_shared<const LedgerTimes>(timestamps_, evidence);
  if (!is_disputed && (remote_reads == nullptr || !remote_reads->has_pending_reads())) times_ = times;
  return times;
}

}  // namespace proofledger
