#pragma once

#include <filesystem>
#include <optional>

#include "history/block_summary.hpp"

namespace proofledger {

/// Finds final outcomes by nonce, by attempt and by account. It is derived data: a crash may lose the newest blocks,
/// and the producer then replays them. Any call that finds corruption discards the whole index, and a look-up then
/// finds nothing, so a reader that relies on completeness compares get_discard_count() before and after. Blocking and
/// thread-safe: one thread adds blocks while others look up.
class OutcomeIndex {
 public:
  virtual ~OutcomeIndex() = default;

  /// Returns the height up to which all blocks are indexed. Never waits for I/O.
  virtual Height get_indexed_height() const = 0;
  /// Returns how often the open index was discarded. It rises after the indexed height has fallen. Never waits for I/O.
  virtual uint64_t get_discard_count() const = 0;
  /// Adds the finalized block after get_indexed_height(), and ignores any other. Look-ups see it when the call returns.
  /// Look-ups treat a block from make_skipped_block() as empty.
  virtual void add_block(const CommittedBlock& block) = 0;
  /// Returns bounds of the skipped blocks. They widen before the indexed height rises. Never waits for I/O.
  virtual IndexGap get_gap() const = 0;
  /// Discards the whole index if it has a gap.
  virtual void discard_if_incomplete() = 0;
  /// Makes all added blocks durable. The producer calls it before it commits a snapshot.
  virtual void flush() = 0;
  /// Allows the index to drop what it has of the heights up to `height`, and raises a lower indexed height to it,
  /// which a crash may undo. Afterwards, the results of look-ups that reach those heights are unspecified.
  virtual void prune_through(Height height) = 0;
  /// Discards the whole index if any process has pruned it through a height above `height`.
  virtual void discard_if_pruned_above(Height height) = 0;

  /// Returns the chunk whose transaction consumed the nonce, by itself or as part of a cancelled range.
  virtual std::optional<ChunkLocation> find_chunk(AccountId sender, Nonce nonce) const = 0;
  /// Returns the chunk whose transaction used the attempt, among those of any attempts with the same position.
  virtual std::vector<ChunkLocation> find_attempt_chunks(const AttemptPosition& position) const = 0;
  virtual std::optional<BlockOutline> find_outline(Height height) const = 0;
  /// Returns the first `count_max` chunks of the range that have outcomes for the account's statement, ascending.
  virtual std::vector<ChunkLocation> list_chunks(const PostingRange& range, size_t count_max) const = 0;
  /// Returns the net change of the account's balance in the range. The cost does not depend on the range's length.
  virtual BalanceChange sum_changes(const PostingRange& range) const = 0;

  /// Returns the results of an indexed block, from which build_block_outcomes() restores its outcome tree.
  std::optional<BlockResults> find_results(Height height) const;
};

/// Blocks are written in batches, which end at whichever limit comes first. Up to two batches are in memory.
struct OutcomeIndexOptions {
  /// In bytes. About 10 seconds of peak load.
  size_t batch_size_max = size_t{64} << 20;
  /// A look-up does a binary search in each block in memory.
  size_t batch_block_count_max = 1024;
};

/// Opens or creates the RocksDB index. A corrupt index is discarded, and then has the indexed height 0. Fails if the
/// index belongs to another chain, has an unknown format version or is in use. Later failures other than corruption
/// throw IoError. Destroying the index does not flush it.
Result<std::unique_ptr<OutcomeIndex>> open_outcome_index(const std::filesystem::path& directory, const Hash& chain_id,
                                                         const OutcomeIndexOptions& options = {});

}  // namespace proofledger
