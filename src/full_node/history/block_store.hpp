#pragma once

#include "ordering/manifest.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

/// The append-only, checksummed log of every block that a holder has stored, on any fork and in any order.
/// Blocking and thread-safe: one thread appends while others read, and reads do not wait for a sync.
class BlockStore {
 public:
  /// About 51 seconds and 1.1 GB at peak load.
  static constexpr uint64_t default_segment_height_count = 1024;

  /// Truncates a torn tail, and skips corrupt records without losing those after them. The time to open does not grow
  /// with the size of old data. Fails if the log belongs to another chain, has an unknown format version or was created
  /// with another `segment_height_count`.
  static Result<std::unique_ptr<BlockStore>> open(FileSystem& file_system, const std::filesystem::path& directory,
                                                  const Hash& chain_id,
                                                  uint64_t segment_height_count = default_segment_height_count);
  virtual ~BlockStore() = default;

  /// Appends `blocks` and syncs once for each segment that they fall in. A block that was stored before is superseded,
  /// which repairs a corrupt copy. Throws DataDeletedError if another process has deleted or replaced the open file of
  /// such a segment, unless all its heights are finalized. Throws IoError if a block no longer matches its key.
  virtual void append_blocks(std::span<const OrderedBlockPtr> blocks) = 0;
  /// No attestation depends on the blocks up to `height`. If the file of a segment with no higher heights is deleted or
  /// replaced, the store continues with what its path names.
  virtual void set_finalized_height(Height height) = 0;
  /// Removes the segments that have no height above `height`, with all their forks. After a crash they may reappear.
  virtual void prune_through(Height height) = 0;
  /// Removes the segment that covers `height`. A later append creates it again. One thread at a time may call it.
  virtual void remove_segment(Height height) = 0;

  /// Returns a durable block, checked against `key`. Fails with "not_found", "corrupt" or "io_error".
  /// Throws IoError if the block was already appended again after an "io_error".
  virtual Result<OrderedBlockPtr> read_block(const BlockKey& key) const = 0;
  /// Returns true if the block's record has a correct checksum. It decodes and hashes nothing, and so costs a fraction
  /// of read_block(), which tells why a record is not intact.
  virtual bool has_intact_record(const BlockKey& key) const { return read_block(key).has_value(); }
  /// Returns the transactions [begin, end) of a durable block that has at least `end`. They are not checked: the caller
  /// verifies their hashes. Fails with "not_found", or "corrupt" also if the read fails.
  virtual Result<std::vector<Transaction>> read_transactions(const BlockKey& key, uint32_t begin,
                                                             uint32_t end) const = 0;
  /// Returns true if a durable copy is listed, without reading it.
  virtual bool has_block(const BlockKey& key) const = 0;
  /// Returns the ascending keys of the durable blocks with a height of at least `first_height`.
  virtual std::vector<BlockKey> list_blocks(Height first_height) const = 0;
  /// Like list_blocks(), but returns only the keys of the first segment that has any.
  virtual std::vector<BlockKey> list_next_blocks(Height first_height) const = 0;

  // Only the rest know of object stores. See OffloadingBlockStore.

  virtual bool has_object_stores() const { return false; }
  /// Returns the height up to which object stores have the final blocks, and this log need not. Never waits for I/O.
  virtual Height get_offloaded_height() const { return 0; }
  /// Like read_block(), but returns an offloaded block too if `object_copy_count` independent stores deliver it. That
  /// can wait for the network for seconds.
  virtual Result<OrderedBlockPtr> fetch_block(const BlockKey& key, size_t /*object_copy_count*/) const {
    return read_block(key);
  }
};

}  // namespace proofledger
