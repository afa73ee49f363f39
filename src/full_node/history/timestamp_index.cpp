#include "history/timestamp_index.hpp"

#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat timestamp_format{{'P', 'L', 'T', 'S', 'R', 'U', 'N', 'S'}, 1};
constexpr FileFormat rules_heights_format{{'P', 'L', 'R', 'U', 'L', 'E', 'S', 'H'}, 1};
constexpr const char* rules_heights_file_name = "rules-heights";

}  // namespace

TimestampIndex::TimestampIndex(FileSystem& file_system, std::filesystem::path path, const ChainContext& chain,
                               const HeaderStore& header_store, const BlockStore& block_store)
    : file_system_(file_system),
      path_(std::move(path)),
      chain_id_(chain.chain_id),
      genesis_ms_(chain.genesis.timestamp_ms),
      header_store_(header_store),
      block_store_(block_store),
      stored_rules_heights_(read_timestamp_file<RulesHeights>(
          file_system, path_.parent_path() / rules_heights_file_name, {rules_heights_format, chain_id_})),
      timestamps_(read_timestamp_file<TimestampRuns>(file_system, path_, {timestamp_format, chain_id_})) {
  // Version 0.2.0 began the scan above the pruned height.
  if (!timestamps_.runs.empty() && timestamps_.runs.front().first_height > 1) timestamps_ = {};
}

TimestampRuns TimestampIndex::load_stored_rules_versions() {
  PrunedTimestamps prefix = read_pruned_timestamps(file_system_, path_.parent_path(), chain_id_);
  const Height last_height = prefix.timestamps.last_height;
  checked_height_ = std::min(checked_height_, prefix.checked_height);
  // Every run before the one of prefix.checked_height ends with an unchecked timestamp.
  if (prefix.checked_height > last_height) unchecked_height_ = std::max(unchecked_height_, last_height);
  for (const TimestampRun& run : prefix.timestamps.runs) {
    if (run.first_height <= prefix.checked_height)
      unchecked_height_ = std::max(unchecked_height_, run.first_height - 1);
  }
  return std::move(prefix.timestamps);
}

Height TimestampIndex::load_stored_prefix() {
  TimestampRuns prefix = load_stored_rules_versions();
  const Height last_height = prefix.last_height;
  if (timestamps_.last_height < last_height) timestamps_ = std::move(prefix);
  times_.reset();
  return last_height;
}

Status TimestampIndex::load_pruned_timestamps() {
  const Height pruned_height = header_store_.get_pruned_height();
  if (pruned_height != pruned_height_ && load_stored_prefix() < pruned_height) {
    return make_error("index_lagging", "this producer has yet to fetch the timestamps of its pruned blocks; {}",
                      header_store_.get_pruned_hint());
  }
  pruned_height_ = pruned_height;
  return {};
}

Status TimestampIndex::scan_through(Height height) {
  const std::lock_guard lock(mutex_);
  if (!load_pruned_timestamps()) return {};
  for (Height count = 0; timestamps_.last_height < height; ++count) {
    if (count == scan_header_count_max) {
      return make_error("index_lagging", "the timestamps are indexed up to height {}, but the query needs height {}",
                        timestamps_.last_height, height);
    }
    const auto header = header_store_.read_header(timestamps_.last_height + 1);
    if (!header) {
      if (const Height lost_height = timestamps_.last_height + 1; load_stored_prefix() >= lost_height) continue;
      return make_error("unavailable", "the timestamp at height {} is unavailable here: {}",
                        timestamps_.last_height + 1, header.error().code);
    }
    timestamps_.add_block(header->height, header->timestamp_ms);
    times_.reset();
    if (header->height % scan_header_count_max == 0 && timestamps_.runs.size() <= stored_run_count_max) {
      write_value_file(file_system_, path_, {timestamp_format, chain_id_}, timestamps_);
    }
  }
  return {};
}

Status TimestampIndex::index_through(Height height) {
  PROOFLEDGER_RETURN_IF_ERROR(scan_through(height));
  const std::lock_guard lock(mutex_);
  return find_checked_height(timestamps_, nullptr).map([](Height) {});
}

void TimestampIndex::store_rules_heights() {
  const RulesHeights heights{unchecked_height_, checked_height_};
  if (heights == stored_rules_heights_) return;
  write_value_file(file_system_, path_.parent_path() / rules_heights_file_name, {rules_heights_format, chain_id_},
                   heights);
  stored_rules_heights_ = heights;
}

void TimestampIndex::scrub_files() {
  const std::lock_guard lock(mutex_);
  const auto heights = read_timestamp_file<RulesHeights>(file_system_, path_.parent_path() / rules_heights_file_name,
                                                         {rules_heights_format, chain_id_});
  // The file has more than this object if its read failed only at the start.
  unchecked_height_ = std::max(unchecked_height_, heights.unchecked_height);
  checked_height_ = std::min(checked_height_, heights.checked_height);
  stored_rules_heights_ = heights;
  store_rules_heights();
  if (file_system_.exists(path_) &&
      read_timestamp_file<TimestampRuns>(file_system_, path_, {timestamp_format, chain_id_}).runs.empty()) {
    file_system_.remove_file(path_);
  }
}

void TimestampIndex::read_rules_version(Height height, RemoteReads* remote_reads) {
  if (is_rules_version_known(height)) return;
  const auto ordered = header_store_.read_header(height).and_then([&](const BlockHeader& header) {
    const BlockKey key{height, header.ordering_id};
    auto block = block_store_.read_block(key);
    return block || remote_reads == nullptr ? block : remote_reads->read_block(key);
  });
  if (ordered) (has_checked_timestamp(**ordered) ? checked_height_ : unchecked_height_) = height;
}

Result<bool> TimestampIndex::is_timestamp_checked(Height height, RemoteReads* remote_reads) {
  read_rules_version(height, nullptr);
  if (!is_rules_version_known(height)) load_stored_rules_versions();
  // The rules version never decreases, so a checked block below `height` or an unchecked one above it decides too.
  for (Height distance = 1; !is_rules_version_known(height) && distance / 2 < timestamps_.last_height; distance *= 2) {
    read_rules_version(height - std::min(distance, height - 1), nullptr);
    read_rules_version(std::min(height + distance, timestamps_.last_height), nullptr);
  }
  if (remote_reads != nullptr) read_rules_version(height, remote_reads);
  if (!is_rules_version_known(height)) {
    return make_error("unavailable",
                      "dates need the rules version of the block at height {}, which is unavailable here", height);
  }
  return height >= checked_height_;
}

Result<Height> TimestampIndex::find_checked_height(const TimestampRuns& timestamps, RemoteReads* remote_reads) {
  Height checked_height = UINT64_MAX;
  // A binary search over the last blocks of the runs.
  const std::vector<TimestampRun>& runs = timestamps.runs;
  for (size_t low = 0, high = runs.size(); low < high;) {
    const size_t middle = low + ((high - low) / 2);
    const Height last_height = middle + 1 < runs.size() ? runs[middle + 1].first_height - 1 : timestamps.last_height;
    const auto is_checked = is_timestamp_checked(last_height, remote_reads);
    PROOFLEDGER_RETURN_IF_ERROR(is_checked);
    if (*is_checked) {
      checked_height = last_height;
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  store_rules_heights();
  return checked_height;
}

Result<std::shared_ptr<const LedgerTimes>> TimestampIndex::read_times(Height height,
                                                                      const std::optional<TimeRange>& clocks,
                                                                      RemoteReads* remote_reads) {
  PROOFLEDGER_RETURN_IF_ERROR(scan_through(height));
  const std::lock_guard lock(mutex_);
  while (true) {
    PROOFLEDGER_RETURN_IF_ERROR(load_pruned_timestamps());
    const bool is_disputed = clocks && is_clock_disputed(timestamps_, *clocks);
    if (times_ && !is_disputed) return times_;
    const auto checked_height = find_checked_height(timestamps_, remote_reads);
    // The search may have failed at a block that was pruned meanwhile.
    if (header_store_.get_pruned_height() != pruned_height_) continue;
    PROOFLEDGER_RETURN_IF_ERROR(checked_height);
    const ClockEvidence evidence{genesis_ms_, *checked_height, is_disputed ? clocks : std::nullopt};
    auto times = std::make_shared<const LedgerTimes>(timestamps_, evidence);
    if (!is_disputed) times_ = times;
    return times;
  }
}

Result<PrunedTimestamps> TimestampIndex::read_prefix(Height last_height) {
  const auto header = header_store_.read_header(last_height);
  PROOFLEDGER_RETURN_IF_ERROR(header);
  PROOFLEDGER_RETURN_IF_ERROR(scan_through(last_height));
  const std::lock_guard lock(mutex_);
  PROOFLEDGER_RETURN_IF_ERROR(load_pruned_timestamps());
  const auto end = std::ranges::upper_bound(timestamps_.runs, last_height, {}, &TimestampRun::first_height);
  TimestampRuns prefix{last_height, {timestamps_.runs.begin(), end}};
  if (!prefix.runs.empty()) prefix.runs.back().last_ms = std::min(header->timestamp_ms, ledger_time_max_ms);
  const auto checked_height = find_checked_height(prefix, nullptr);
  PROOFLEDGER_RETURN_IF_ERROR(checked_height);
  return PrunedTimestamps{std::move(prefix), *checked_height};
}

}  // namespace proofledger
