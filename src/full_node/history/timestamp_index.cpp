#include "history/timestamp_index.hpp"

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
      timestamps_(read_timestamp_file<TimestampRuns>(file_system, path_, {timestamp_format, chain_id_})) {
  // Version 0.2.0 began the scan above the pruned height.
  if (!timestamps_.runs.empty() && timestamps_.runs.front().first_height > 1) timestamps_ = {};
}

Status TimestampIndex::load_pruned_timestamps() {
  const Height pruned_height = header_store_.get_pruned_height();
  if (pruned_height == pruned_height_) return {};
  PrunedTimestamps pruned = read_pruned_timestamps(file_system_, path_.parent_path(), chain_id_);
  if (pruned.timestamps.last_height < pruned_height) {
    return make_error("index_lagging", "this producer has yet to fetch the timestamps of its pruned blocks; {}",
                      header_store_.get_pruned_hint());
  }
  checked_height_ = std::min(checked_height_, pruned.checked_height);
  if (complete_prefix_.value_or(timestamps_).last_height < pruned_height) {
    timestamps_ = std::move(pruned.timestamps);
    complete_prefix_.reset();
  }
  pruned_height_ = pruned_height;
  times_.reset();
  return {};
}

Status TimestampIndex::scan_through(Height height, const IndexGap& gap) {
  const std::lock_guard lock(mutex_);
  const auto is_in_gap = [&](Height candidate) {
    return gap.first_height <= candidate && candidate <= gap.last_height;
  };
  if (complete_prefix_ && !is_in_gap(complete_prefix_->last_height + 1)) {
    timestamps_ = *std::exchange(complete_prefix_, std::nullopt);
    times_.reset();
  }
  if (!load_pruned_timestamps()) return {};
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

Height TimestampIndex::find_checked_height(const TimestampRuns& timestamps, RemoteReads* remote_reads) {
  Height checked_height = UINT64_MAX;
  // A binary search over the last blocks of the runs. An unreadable block only makes more dates uncertain.
  const std::vector<TimestampRun>& runs = timestamps.runs;
  for (size_t low = 0, high = runs.size(); low < high;) {
    const size_t middle = low + ((high - low) / 2);
    const Height last_height = middle + 1 < runs.size() ? runs[middle + 1].first_height - 1 : timestamps.last_height;
    if (is_timestamp_checked(last_height, remote_reads)) {
      checked_height = last_height;
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return checked_height;
}

Result<std::shared_ptr<const LedgerTimes>> TimestampIndex::read_times(Height height,
                                                                      const std::optional<TimeRange>& clocks,
                                                                      RemoteReads* remote_reads, const IndexGap& gap) {
  PROOFLEDGER_RETURN_IF_ERROR(scan_through(height, gap));
  const std::lock_guard lock(mutex_);
  while (true) {
    PROOFLEDGER_RETURN_IF_ERROR(check_indexed(height));
    const bool is_disputed = clocks && is_clock_disputed(timestamps_, *clocks);
    if (times_ && !is_disputed) return times_;
    const ClockEvidence evidence{genesis_ms_, find_checked_height(timestamps_, remote_reads),
                                 is_disputed ? clocks : std::nullopt};
    // A block that was pruned during the search has counted as unchecked.
    if (header_store_.get_pruned_height() != pruned_height_) continue;
    auto times = std::make_shared<const LedgerTimes>(timestamps_, evidence);
    if (!is_disputed && (remote_reads == nullptr || !remote_reads->has_pending_reads())) times_ = times;
    return times;
  }
}

Status TimestampIndex::check_indexed(Height height) {
  PROOFLEDGER_RETURN_IF_ERROR(load_pruned_timestamps());
  // Another thread may have rewound the scan, or every header was skipped.
  if (timestamps_.last_height < height || (complete_prefix_ && timestamps_.runs.empty())) {
    return make_error("index_lagging", "the timestamp at height {} is not indexed", height);
  }
  return {};
}

Result<PrunedTimestamps> TimestampIndex::read_prefix(Height last_height, const IndexGap& gap) {
  const auto header = header_store_.read_header(last_height);
  PROOFLEDGER_RETURN_IF_ERROR(header);
  PROOFLEDGER_RETURN_IF_ERROR(scan_through(last_height, gap));
  const std::lock_guard lock(mutex_);
  PROOFLEDGER_RETURN_IF_ERROR(check_indexed(last_height));
  // The receiver stores the prefix permanently, so a skipped header would misdate its blocks even after a repair.
  if (complete_prefix_ && complete_prefix_->last_height < last_height) {
    return make_error("unavailable", "the timestamps up to height {} need the lost header at height {}", last_height,
                      complete_prefix_->last_height + 1);
  }
  const auto end = std::ranges::upper_bound(timestamps_.runs, last_height, {}, &TimestampRun::first_height);
  TimestampRuns prefix{last_height, {timestamps_.runs.begin(), end}};
  if (!prefix.runs.empty()) prefix.runs.back().last_ms = std::min(header->timestamp_ms, ledger_time_max_ms);
  const Height checked_height = find_checked_height(prefix, nullptr);
  return PrunedTimestamps{std::move(prefix), checked_height};
}

}  // namespace proofledger
