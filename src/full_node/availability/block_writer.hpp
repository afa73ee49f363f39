#pragma once

#include "availability/fork_meter.hpp"
#include "availability/peer_table.hpp"
#include "history/block_store.hpp"
#include "ordering/block_tree.hpp"

namespace proofledger {

/// Writes blocks to the block store with group commit, and marks them durable in the tree.
class BlockWriter {
 public:
  /// If `reserved_directory` is not empty, a block waits while it would leave too little space there. The node then
  /// keeps running, and can prune, instead of halting with a full disk.
  BlockWriter(const HolderContext& context, BlockStore& store, BlockTree& tree,
              std::filesystem::path reserved_directory = {})
      : context_(context),
        store_(store),
        tree_(tree),
        reserved_directory_(std::move(reserved_directory)),
        queue_(context.runtime.scheduler.create_job_queue("block-write", 1)) {}

  /// Adds `block` to the tree at once, and to the store in the background.
  void store_block(OrderedBlockPtr block);
  /// Like store_block(), but a commit takes only a few such blocks, so that they delay no attestation for long.
  void store_repaired_block(OrderedBlockPtr block, Callback on_durable);
  /// store_block() records its blocks there.
  ForkMeter& get_fork_meter() { return fork_meter_; }
  bool is_waiting_for_space() const { return is_waiting_for_space_; }
  /// Returns how long the running commit's blocks have waited for the disk, or a recent commit's if that is longer.
  Duration get_delay() const;

 private:
  struct WaitingBlock {
    OrderedBlockPtr block;
    TimePoint arrival_time;
  };

  /// Removes the blocks of the next commit from waiting_blocks_. Other forks wait until the chain is on disk.
  std::vector<OrderedBlockPtr> take_next_blocks();
  void record_delay();
  void write_waiting_blocks();
  void commit_blocks(std::vector<OrderedBlockPtr> blocks, std::vector<Callback> callbacks);
  /// Returns how many of the first `blocks` leave the reserve free. Blocking.
  size_t count_fitting_blocks(std::span<const OrderedBlockPtr> blocks) const;

  const HolderContext& context_;
  BlockStore& store_;
  BlockTree& tree_;
  const std::filesystem::path reserved_directory_;
  JobQueue& queue_;
  std::vector<WaitingBlock> waiting_blocks_;
  /// Of the oldest block of the chain in the running commit, or the commit's start if it has none.
  std::optional<TimePoint> oldest_arrival_time_;
  Duration recent_delay_{};
  TimePoint recent_delay_expiry_time_;
  std::deque<std::pair<OrderedBlockPtr, Callback>> waiting_repairs_;
  ForkMeter fork_meter_;
  bool is_writing_ = false;
  bool is_waiting_for_space_ = false;
};

}  // namespace proofledger
