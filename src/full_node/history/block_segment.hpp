#pragma once

#include <map>
#include <mutex>

#include "history/block_record.hpp"
#include "storage/segment_directory.hpp"

namespace proofledger {

inline constexpr SegmentFileKind block_file_kind{
    ".blocks", {{'P', 'L', 'B', 'L', 'O', 'C', 'K', 'S'}, packed_block_format}, unpacked_block_format};
inline constexpr SegmentFileKind offset_file_kind{".offsets", {{'P', 'L', 'O', 'F', 'F', 'S', 'E', 'T'}, 1}};

struct BlockOffset {
  BlockKey key;
  uint64_t offset = 0;
};

/// Describes one commit.
struct OffsetRecord {
  uint64_t committed_size = 0;
  std::vector<BlockOffset> blocks;
};

/// The blocks of one range of heights, on all forks: a log of blocks, and a log of their offsets that is derived from
/// it. An offset record is written only after the sync of its blocks, so it also shows that they are durable.
/// Blocking. Reads are thread-safe; append_blocks() needs one thread at a time.
class BlockSegment {
 public:
  /// Recovers the blocks that the offset file lacks. `directory` must outlive the segment.
  static Result<std::unique_ptr<BlockSegment>> open(const SegmentDirectory& directory, Height first_height);
  BlockSegment(const SegmentDirectory& directory, Height first_height, RecordLog blocks);

  void append_blocks(std::span<const OrderedBlockPtr> blocks);
  /// Makes the next reads of the blocks of the last append_blocks() go to the disk. Needs the same exclusion.
  void evict_last_append() { block_log_.evict_from_cache(last_append_offset_); }
  Result<OrderedBlockPtr> read_block(const BlockKey& key) const;
  bool has_intact_record(const BlockKey& key) const;
  Result<std::vector<Transaction>> read_transactions(const BlockKey& key, uint32_t begin, uint32_t end) const;
  bool has_block(const BlockKey& key) const;
  /// Returns false if another process has deleted or replaced the block file.
  bool is_at_path() const { return block_log_.is_at_path(); }
  /// Appends the ascending keys with a height of at least `first_height` to `keys`.
  void collect_keys(Height first_height, std::vector<BlockKey>& keys) const;

 private:
  using OffsetMap = std::map<BlockKey, uint64_t>;

  Result<uint64_t> find_offset(const BlockKey& key) const;
  Status open_offset_log();
  void load_offsets();
  /// Lists the blocks without the offset file, and changes no file.
  void scan_offsets();
  void replace_offset_log();
  void recover_unlisted_blocks();
  /// Syncs the block file, then lists `new_offsets` in the offset file and shows them to readers.
  void commit_blocks(const OffsetMap& new_offsets);

  const SegmentDirectory& directory_;
  Height first_height_;
  RecordLog block_log_;
  /// Null if the file is unreadable, until the next append replaces it.
  std::unique_ptr<RecordLog> offset_log_;
  /// Size of the block file at the last commit.
  uint64_t committed_size_ = RecordLog::first_record_offset;
  /// committed_size_ at the last sync of the offset file.
  uint64_t checkpoint_size_ = 0;
  uint64_t last_append_offset_ = 0;
  bool are_names_synced_ = false;

  /// Never held during I/O.
  mutable std::mutex offsets_mutex_;
  OffsetMap offsets_;
};

}  // namespace proofledger
