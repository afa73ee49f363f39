#include "history/block_store.hpp"

#include <atomic>
#include <set>

#include "base/assert.hpp"
#include "history/block_segment.hpp"
#include "storage/segment_cache.hpp"

namespace proofledger {
namespace {

constexpr size_t open_segment_count_max = 16;

IoError make_unreadable_copy_error(const BlockKey& key, const Error& cause) {
  return IoError{fmt::format("the new copy of the block at height {} is unreadable too; replace the disk: {}",
                             key.height, cause.message)};
}

/// Each block goes to the segment of its height, whenever it arrives. Segments are independent of each other, and each
/// is recovered when it is first used.
class SegmentedBlockStore final : public BlockStore {
 public:
  explicit SegmentedBlockStore(SegmentDirectory directory) : directory_(std::move(directory)) {}

  /// In an empty store, this creates the first segment, which records the chain id.
  Status open_newest_segment() {
    return segments_.open_segment(directory_.find_last_segment().value_or(1)).map([](const auto&) {});
  }

  void append_blocks(std::span<const OrderedBlockPtr> blocks) override {
    std::map<Height, std::vector<OrderedBlockPtr>> blocks_by_segment;
    for (const OrderedBlockPtr& ordered : blocks) {
      const Height height = ordered->block->descriptor.height;
      PROOFLEDGER_ASSERT(height != 0, "only the genesis has height 0");
      blocks_by_segment[directory_.get_first_height(height)].push_back(ordered);
    }
    const std::lock_guard lock(write_mutex_);
    for (const auto& [first_height, segment_blocks] : blocks_by_segment) {
      active_segment_ = segments_.open_segment_or_throw(first_height);
      if (needs_reopening(first_height, *active_segment_)) {
        segments_.evict_segment(first_height);
        active_segment_ = segments_.open_segment_or_throw(first_height);
      }
      active_segment_->append_blocks(segment_blocks);
      // Writes and syncs succeed on an open file that was deleted.
      if (!active_segment_->is_at_path() && first_height > pruned_height_) {
        throw DataDeletedError(
            fmt::format("the block segment that starts at height {} was deleted or replaced", first_height));
      }
      verify_appended_blocks(segment_blocks);
    }
  }

  void set_finalized_height(Height height) override { finalized_height_ = height; }

  void prune_through(Height height) override {
    pruned_height_ = std::max<Height>(pruned_height_, height);
    segments_.remove_segments_through(height, offset_file_kind);
  }

  void remove_segment(Height height) override {
    // Closing a removed file frees its blocks, which appends must not wait for. So it stays open until the end.
    const auto segment = segments_.find_segment(height, "not_found");
    if (!segment) return;
    const Height first_height = directory_.get_first_height(height);
    // A new block file must never get the old offsets.
    directory_.remove_log(first_height, offset_file_kind);
    directory_.sync_names(first_height);
    {
      const std::lock_guard lock(write_mutex_);
      if (active_segment_ == *segment) active_segment_.reset();
      segments_.remove_open_segment(first_height, block_file_kind);
    }
    directory_.sync_names(first_height);
  }

  Result<OrderedBlockPtr> read_block(const BlockKey& key) const override {
    std::unique_lock lock(failure_mutex_);
    const bool was_rewritten = rewritten_keys_.contains(key);
    lock.unlock();
    auto block = segments_.find_segment(key.height, "not_found").and_then([&](const auto& segment) {
      return segment->read_block(key);
    });
    lock.lock();
    if (block) {
      corrupt_keys_.erase(key);
    } else if (block.error().code == "corrupt") {
      corrupt_keys_.insert(key);
    }
    if (block || block.error().code != "io_error") {
      unreadable_keys_.erase(key);
    } else if (was_rewritten) {
      throw make_unreadable_copy_error(key, block.error());
    } else if (!rewritten_keys_.contains(key)) {
      unreadable_keys_.insert(key);
    }
    return block;
  }

  bool has_intact_record(const BlockKey& key) const override {
    const auto segment = segments_.find_segment(key.height, "not_found");
    return segment && (*segment)->has_intact_record(key) && !has_failed_read(key);
  }

  Result<std::vector<Transaction>> read_transactions(const BlockKey& key, uint32_t begin, uint32_t end) const override {
    return segments_.find_segment(key.height, "not_found").and_then([&](const auto& segment) {
      return segment->read_transactions(key, begin, end);
    });
  }

  bool has_block(const BlockKey& key) const override {
    const auto segment = segments_.find_segment(key.height, "not_found");
    return segment && (*segment)->has_block(key);
  }

  std::vector<BlockKey> list_blocks(Height first_height) const override {
    std::vector<BlockKey> keys;
    for (const Height segment_height : directory_.list_segments(std::max<Height>(first_height, 1))) {
      if (const auto segment = segments_.find_segment(segment_height, "not_found"))
        (*segment)->collect_keys(first_height, keys);
    }
    return keys;
  }

  std::vector<BlockKey> list_next_blocks(Height first_height) const override {
    std::vector<BlockKey> keys;
    for (Height height = std::max<Height>(first_height, 1); keys.empty();) {
      // The first segment may end below `height`, or be empty, so the listing must also name its successor.
      const std::vector<Height> segment_heights = directory_.list_segments(height, 2);
      if (segment_heights.empty()) break;
      if (const auto segment = find_current_segment(segment_heights[0])) (*segment)->collect_keys(height, keys);
      if (segment_heights.size() == 1) break;
      height = segment_heights[1];
    }
    return keys;
  }

 private:
  bool has_failed_read(const BlockKey& key) const {
    const std::lock_guard lock(failure_mutex_);
    return corrupt_keys_.contains(key) || unreadable_keys_.contains(key);
  }

  bool needs_verification(std::span<const OrderedBlockPtr> blocks) const {
    const std::lock_guard lock(failure_mutex_);
    return !unreadable_keys_.empty() || std::ranges::any_of(blocks, [this](const OrderedBlockPtr& ordered) {
      return corrupt_keys_.contains(ordered->block->get_key());
    });
  }

  /// The new copy of a corrupt block, and any while a block is unreadable, counts as stored only once read from disk.
  /// Needs `write_mutex_`.
  void verify_appended_blocks(std::span<const OrderedBlockPtr> blocks) {
    if (!needs_verification(blocks)) return;
    active_segment_->evict_last_append();
    for (const OrderedBlockPtr& ordered : blocks) {
      const BlockKey key = ordered->block->get_key();
      if (const auto copy = active_segment_->read_block(key); !copy)
        throw make_unreadable_copy_error(key, copy.error());
      const std::lock_guard lock(failure_mutex_);
      corrupt_keys_.erase(key);
      if (unreadable_keys_.erase(key) != 0) rewritten_keys_.insert(key);
    }
  }

  bool needs_reopening(Height first_height, const BlockSegment& segment) const {
    return first_height < directory_.get_first_height(finalized_height_ + 1) && !segment.is_at_path();
  }

  /// A listing must describe the file that a restart would find.
  Result<std::shared_ptr<BlockSegment>> find_current_segment(Height first_height) const {
    auto segment = segments_.find_segment(first_height, "not_found");
    if (!segment || !needs_reopening(first_height, **segment)) return segment;
    const std::lock_guard lock(write_mutex_);
    segments_.evict_segment(first_height);
    return segments_.find_segment(first_height, "not_found");
  }

  const SegmentDirectory directory_;
  mutable SegmentCache<BlockSegment> segments_{directory_, open_segment_count_max};

  std::atomic<Height> pruned_height_ = 0;
  std::atomic<Height> finalized_height_ = 0;
  mutable std::mutex write_mutex_;
  /// Keeps readers of old heights from evicting the segment of the last append.
  std::shared_ptr<BlockSegment> active_segment_;

  /// Never held during I/O.
  mutable std::mutex failure_mutex_;
  /// The blocks whose last read failed with "io_error".
  mutable std::set<BlockKey> unreadable_keys_;
  /// The blocks that were appended again after such a failure. Another one is fatal.
  std::set<BlockKey> rewritten_keys_;
  /// The blocks that a read has found "corrupt" since their last append or successful read.
  mutable std::set<BlockKey> corrupt_keys_;
};

}  // namespace

Result<std::unique_ptr<BlockStore>> BlockStore::open(FileSystem& file_system, const std::filesystem::path& directory,
                                                     const Hash& chain_id, uint64_t segment_height_count) {
  auto segments = SegmentDirectory::open(file_system, directory, chain_id, segment_height_count, block_file_kind);
  PROOFLEDGER_RETURN_IF_ERROR(segments);
  auto store = std::make_unique<SegmentedBlockStore>(std::move(*segments));
  PROOFLEDGER_RETURN_IF_ERROR(store->open_newest_segment());
  return store;
}

}  // namespace proofledger
