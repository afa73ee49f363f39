#pragma once

#include <deque>
#include <map>

#include "availability/source_selector.hpp"
#include "recovery/block_restorer.hpp"
#include "recovery/results_replayer.hpp"
#include "recovery/scrub_schedule.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Reads final blocks from the store in the background, and reports the corrupt ones to the inventory.
///
/// Above the indexed height it runs at full speed, and also obtains each block's results and feeds the outcome index
/// (backfill). A block is indexed only after it was read from the disk, so the index is the durable position of the
/// backfill. Up to the indexed height it reads what the ScrubSchedule selects (scrubbing).
class HistoryCursor {
 public:
  /// `is_unrecoverable` returns true for a block whose execution needs a lost block. The index skips
  /// such a block if no other holder has its results, and a block that is itself lost. `has_results_source` returns
  /// true if the results of a skipped block are obtainable, provided that no unpruned block is missing.
  HistoryCursor(RecoveryContext& context, BlockInventory& inventory, const BlockRestorer& restorer,
                Duration scrub_interval, std::function<bool(Height)> is_unrecoverable,
                std::function<bool(Height)> has_results_source);

  void update();
  /// Must follow ClientService::on_block_finalized() for every block that the pipeline finalizes.
  void handle_finalized(const CommittedBlockPtr& block);
  void handle_results(uint32_t sender_index, ResultsResponse response);
  /// Returns the height up to which the index has, or has queued, all blocks.
  Height get_queued_height() const { return queued_height_; }
  /// Returns true if the index has stored all old blocks durably, and follows the pipeline.
  bool is_index_complete() const;
  /// Returns true once this process has read the indexed blocks that were overdue at its start. Replay and the backfill
  /// read those that are not indexed.
  bool is_verified() const { return scrub_schedule_.is_caught_up(); }
  /// Returns an upper bound of the blocks that is_verified() waits for.
  uint64_t count_unverified_blocks() const;
  /// Returns true while the recomputation of results lacks a block below the indexed height.
  bool needs_all_blocks() const { return needs_all_blocks_; }
  void add_status(NodeStatus& status) const;

 private:
  /// One height that is being worked on.
  struct Slot {
    enum class State : uint8_t { unread, in_job, fetching_results, complete };
    State state = State::unread;
    TimePoint next_time = TimePoint::min();
    BlockHeader header;
    BlockPtr block;
    SourceSelector::Attempts results_attempts;
    /// The holders whose last answer was that they lack the results.
    std::set<uint32_t> lacking_holders;
    /// Set in the state `complete` of a block above queued_height_.
    CommittedBlockPtr committed;
  };

  void rewind_after_discard();
  /// Discards an index with a gap once the blocks of the gap are stored again.
  void discard_incomplete_index();
  void skip_block(Height height, Slot& slot);
  void feed_index();
  /// Results below the newest snapshot cannot be recomputed after a lost block, so they must not stay in memory.
  void flush_backfilled_blocks();
  void add_backfill_slots();
  void add_scrub_slots();
  ptrdiff_t count_scrub_slots() const { return std::distance(slots_.begin(), slots_.upper_bound(queued_height_)); }
  void update_slot(Height height, Slot& slot);
  void read_block(Height height, Slot& slot);
  void handle_block(Slot& slot, const OrderedBlockPtr& ordered, bool is_hashed);
  void request_results(Height height, Slot& slot);
  void replay_results(Height height, Slot& slot);
  void release_replayer();
  void drop_oldest_live_block();

  RecoveryContext& context_;
  BlockInventory& inventory_;
  const BlockRestorer& restorer_;
  std::function<bool(Height)> is_unrecoverable_;
  std::function<bool(Height)> has_results_source_;
  JobQueue& queue_;
  bool is_discarding_ = false;
  /// A slot in the state `in_job` is never erased.
  std::map<Height, Slot> slots_;
  /// The discard count of the index that `queued_height_` refers to.
  uint64_t discard_count_;
  /// The index has, or has queued, all blocks up to this height.
  Height queued_height_;
  /// The newest finalized blocks that the index could not take yet, by ascending height. Other holders advertise their
  /// results with a delay, so without them the backfill would never reach the live height.
  std::deque<CommittedBlockPtr> live_blocks_;
  size_t live_transaction_count_ = 0;
  /// The last block that this object has queued for the index.
  Height fed_height_ = 0;
  /// The value of `backfilled_block_count_` at the start of the last completed flush.
  uint64_t flushed_block_count_ = 0;
  bool is_flushing_ = false;
  SourceSelector results_sources_;
  ResultsReplayer replayer_;
  /// When the backfill may recompute results; set once it has found no holder with them.
  std::optional<TimePoint> replay_time_;
  bool is_replayer_in_job_ = false;
  bool needs_all_blocks_ = false;
  uint64_t replayed_block_count_ = 0;
  ScrubSchedule scrub_schedule_;
  uint64_t backfilled_block_count_ = 0;
};

}  // namespace proofledger
