#include "recovery/block_inventory.hpp"

#include "storage/header_damage.hpp"

namespace proofledger {
namespace {

constexpr Duration recheck_pass_interval = 10s;
constexpr Duration recheck_segment_interval = 250ms;
/// A start compares at least this many of the newest heights, whose files were the last to be written.
constexpr Height recent_height_count = 1024;
/// Limits the duration of one job.
constexpr uint64_t skipped_segment_count_max = 1024;
constexpr FileFormat file_format{{'P', 'L', 'U', 'N', 'P', 'R', 'O', 'V'}, 1};

/// Returns at most stored_range_count_max ranges.
std::vector<HeightRange> list_lowest_ranges(const HeightSet& heights) {
  std::vector<HeightRange> ranges;
  for (const HeightInterval& interval : heights) {
    if (ranges.size() == stored_range_count_max) break;
    ranges.push_back({interval.lower(), interval.upper()});
  }
  return ranges;
}

/// Makes the file at `path` hold the lowest ranges of `heights`, or removes it if there are none. Blocking.
void store_heights(FileSystem& file_system, const std::filesystem::path& path, const Hash& chain_id,
                   const HeightSet& heights) {
  const std::vector<HeightRange> ranges = list_lowest_ranges(heights);
  if (ranges.empty()) {
    if (file_system.exists(path)) file_system.remove_file(path);
    return;
  }
  const auto stored_ranges = read_timestamp_file<std::vector<HeightRange>>(file_system, path, {file_format, chain_id});
  if (encode(stored_ranges) != encode(ranges)) write_value_file(file_system, path, {file_format, chain_id}, ranges);
}

/// Returns no height if the file is missing, invalid or unreadable. Blocking.
HeightSet read_recorded_heights(const HolderContext& holder, const std::filesystem::path& path) {
  HeightSet heights;
  for (const auto& [begin, end] : read_timestamp_file<std::vector<HeightRange>>(
           holder.runtime.file_system, path, {file_format, holder.chain->chain_id})) {
    heights += HeightInterval(begin, end);
  }
  return heights;
}

struct CheckResult {
  Height last_height = 0;
  HeightSet missing_heights;
  /// The heights that have a block, but no readable header.
  HeightSet unverified_heights;
  HeightSet unprovable_heights;
};

/// Returns those of `heights` whose finality proof needs a damaged header or certificate. Blocking.
HeightSet find_unprovable_heights(const HeaderStore& store, const HeightSet& heights) {
  HeightSet unprovable_heights;
  for (const HeightInterval& interval : heights) {
    for (Height height = interval.lower(); height < interval.upper();) {
      const auto proof = store.read_finality_proof(height, 1);
      if (!proof && proof.error().code == "corrupt") unprovable_heights += HeightInterval(height, height + 1);
      height += proof ? proof->headers.size() : 1;
    }
  }
  return unprovable_heights;
}

/// Checks from `first_height` to the last block of the next segment that has one, or to `height_max`. Reads the
/// proofs of `recorded_heights` even if the header store knows no damage, as after a start. Blocking.
CheckResult check_next_segment(const RecoveryContext& context, Height first_height, Height height_max,
                               const HeightSet& recorded_heights) {
  const std::vector<BlockKey> keys = context.block_store.list_next_blocks(first_height);
  CheckResult result{.last_height = keys.empty() ? height_max : std::min(height_max, keys.back().height)};
  result.missing_heights += HeightInterval(first_height, result.last_height + 1);
  for (const BlockKey& key : keys) {
    if (key.height > result.last_height) break;
    const auto header = context.header_store.read_header(key.height);
    if (!header) result.unverified_heights += HeightInterval(key.height, key.height + 1);
    if (header && key == BlockKey{key.height, header->ordering_id}) {
      result.missing_heights -= HeightInterval(key.height, key.height + 1);
    }
  }
  HeightSet heights = HeightSet(HeightInterval(first_height, result.last_height + 1)) - result.missing_heights;
  if (!context.header_store.find_damaged_height(0)) heights &= recorded_heights;
  result.unprovable_heights = find_unprovable_heights(context.header_store, heights);
  return result;
}

struct CheckRequest {
  Hash chain_id;
  uint64_t segment_height_count = 0;
  Height first_height = 0;
  Height height_max = 0;
  HeightSet recorded_heights;
  bool skips_unchanged_segments = false;
};

/// Like check_next_segment(), but uses and updates `segments`, which it opens once a segment is old. Blocking.
CheckResult run_check(const RecoveryContext& context, const CheckRequest& request,
                      std::unique_ptr<CheckedSegments>& segments) {
  const uint64_t height_count = request.segment_height_count;
  const auto get_segment_heights = [&](Height height) {
    const Height first_height = height - ((height - 1) % height_count);
    return HeightInterval(first_height, first_height + height_count);
  };
  const auto is_old = [&](const HeightInterval& heights) {
    return heights.upper() + recent_height_count <= request.height_max;
  };
  const HeightInterval heights = get_segment_heights(request.first_height);
  if (is_old(heights) && !segments) segments = CheckedSegments::open(context, request.chain_id, height_count);
  if (!is_old(heights) || !segments) {
    return check_next_segment(context, request.first_height, request.height_max, request.recorded_heights);
  }
  HeightInterval next_heights = heights;
  for (uint64_t count = 0;
       request.skips_unchanged_segments && count < skipped_segment_count_max && is_old(next_heights) &&
       !boost::icl::intersects(request.recorded_heights, next_heights) && segments->is_complete(next_heights.lower());
       ++count) {
    next_heights = get_segment_heights(next_heights.upper());
  }
  if (next_heights != heights) return {.last_height = next_heights.lower() - 1};

  const std::optional<Hash> fingerprint = segments->compute_fingerprint(heights.lower());
  CheckResult result = check_next_segment(context, request.first_height, request.height_max, request.recorded_heights);
  const bool is_complete = request.first_height == heights.lower() && result.last_height + 1 >= heights.upper() &&
                           !boost::icl::intersects(result.missing_heights + result.unprovable_heights, heights);
  segments->record_check(heights.lower(), is_complete ? fingerprint : std::nullopt);
  return result;
}

}  // namespace

BlockInventory::BlockInventory(const RecoveryContext& context)
    : context_(context),
      queue_(context.holder.runtime.scheduler.create_job_queue("inventory", 1)),
      path_(context.snapshot_directory.parent_path() / "unprovable-heights"),
      recorded_heights_(read_recorded_heights(context.holder, path_)),
      presumed_height_(context.outcome_index.get_indexed_height()),
      next_recheck_time_(context.holder.get_time() + recheck_pass_interval) {}

Height BlockInventory::get_pruned_height() const {
  return context_.header_store.get_pruned_height();
}

void BlockInventory::update() {
  context_.block_store.set_finalized_height(context_.pipeline.get_finalized_height());
  const Height pruned_height = get_pruned_height();
  missing_heights_ -= HeightInterval(0, std::max(pruned_height, context_.block_store.get_offloaded_height()) + 1);
  checked_height_ = std::max(checked_height_, pruned_height);
  if (is_in_job_) return;
  if (!is_checked()) {
    return check_heights(checked_height_, context_.pipeline.get_finalized_height(),
                         [this](Height height) { checked_height_ = std::max(checked_height_, height); });
  }
  if (context_.holder.get_time() < next_recheck_time_ || pruned_height == checked_height_) return;
  check_heights(
      std::max(rechecked_height_, pruned_height), checked_height_, [this, height_max = checked_height_](Height height) {
        const bool is_pass_complete = height == height_max;
        rechecked_height_ = is_pass_complete ? 0 : height;
        next_recheck_time_ =
            context_.holder.get_time() + (is_pass_complete ? recheck_pass_interval : recheck_segment_interval);
      });
}

void BlockInventory::check_heights(Height previous_height, Height height_max, std::function<void(Height)> on_done) {
  is_in_job_ = true;
  run_job(
      queue_,
      [this, request = CheckRequest{.chain_id = context_.holder.chain->chain_id,
                                    .segment_height_count = context_.shards.get_segment_height_count(),
                                    .first_height = previous_height + 1,
                                    .height_max = height_max,
                                    .recorded_heights = recorded_heights_,
                                    .skips_unchanged_segments = !is_checked()}] {
        // Restores a corrupt or deleted file.
        store_heights(context_.holder.runtime.file_system, path_, request.chain_id, request.recorded_heights);
        return run_check(context_, request, checked_segments_);
      },
      [this, previous_height, on_done = std::move(on_done),
       known_heights = missing_heights_ + omitted_heights_](const CheckResult& result) {
        is_in_job_ = false;
        // The blocks of `known_heights` may have been restored since the listing.
        mark_missing(result.missing_heights - known_heights - HeightInterval(0, get_pruned_height() + 1));
        unverified_heights_ -= result.missing_heights;
        unverified_heights_ += result.unverified_heights;
        update_unprovable_heights(HeightInterval(previous_height + 1, result.last_height + 1),
                                  result.unprovable_heights);
        record_unprovable_heights();
        on_done(result.last_height);
        context_.holder.request_update();
      });
}

void BlockInventory::update_unprovable_heights(const HeightInterval& checked_heights, const HeightSet& heights) {
  unprovable_heights_ -= HeightSet(checked_heights) - heights;
  // Other holders take unclaimed blocks for lost, so the claim stays while the repair makes progress.
  if ((unproven_heights_ & checked_heights) == heights) unprovable_heights_ += heights;
  unproven_heights_ -= checked_heights;
  unproven_heights_ += heights;
}

void BlockInventory::record_unprovable_heights() {
  const HeightSet heights = unprovable_heights_ + unverified_heights_ - HeightInterval(0, get_pruned_height() + 1);
  if (std::exchange(recorded_heights_, heights) == heights) return;
  queue_.submit([this, chain_id = context_.holder.chain->chain_id,
                 heights] { store_heights(context_.holder.runtime.file_system, path_, chain_id, heights); },
                [] {});
}

void BlockInventory::handle_finalized(Height height) {
  if (height == checked_height_ + 1) ++checked_height_;
}

void BlockInventory::mark_missing(Height height) {
  if (height <= get_pruned_height() || height > context_.pipeline.get_finalized_height()) return;
  // A reader may find the damage before the next check does.
  if (is_stored(height) && is_height_damaged(context_.header_store, height))
    unverified_heights_ += HeightInterval(height, height + 1);
  mark_missing(HeightSet(HeightInterval(height, height + 1)));
}

void BlockInventory::mark_missing(const HeightSet& heights) {
  const HeightSet local_heights = heights - HeightInterval(0, context_.block_store.get_offloaded_height() + 1);
  missing_heights_ += local_heights - optional_heights_;
  omitted_heights_ += local_heights & optional_heights_;
}

void BlockInventory::mark_stored(Height height) {
  missing_heights_ -= HeightInterval(height, height + 1);
  omitted_heights_ -= HeightInterval(height, height + 1);
  unverified_heights_ -= HeightInterval(height, height + 1);
}

void BlockInventory::set_optional_heights(HeightSet heights) {
  optional_heights_ = std::move(heights);
  mark_missing(std::exchange(missing_heights_, {}) + std::exchange(omitted_heights_, {}));
}

std::vector<HeightRange> BlockInventory::list_stored_ranges() const {
  const Height pruned_height = get_pruned_height();
  HeightSet stored_heights;
  stored_heights += HeightInterval(pruned_height + 1, std::max({pruned_height, checked_height_, presumed_height_}) + 1);
  stored_heights -= missing_heights_;
  stored_heights -= omitted_heights_ + (optional_heights_ - HeightInterval(0, checked_height_ + 1));
  // Another holder could never verify these blocks, and would wait for them indefinitely.
  stored_heights -= list_unprovable_heights();
  return list_lowest_ranges(stored_heights);
}

HeightSet BlockInventory::list_unprovable_heights() const {
  if (context_.header_store.find_damaged_height(0)) return unprovable_heights_;
  // The header store detects damage only in the heights that were read since the start.
  return unprovable_heights_ - HeightInterval(0, checked_height_ + 1);
}

HeightRange BlockInventory::get_unprovable_range() const {
  HeightSet heights = list_unprovable_heights() - missing_heights_ - omitted_heights_;
  heights += unverified_heights_ & (missing_heights_ + omitted_heights_);
  heights -= HeightInterval(0, get_pruned_height() + 1);
  if (heights.empty()) return {};
  return {boost::icl::first(heights), boost::icl::last(heights) + 1};
}

}  // namespace proofledger
