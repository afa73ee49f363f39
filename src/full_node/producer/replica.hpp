#pragma once

#include "availability/block_fetcher.hpp"
#include "membership/handover_store.hpp"
#include "producer/final_header_queue.hpp"
#include "producer/producer.hpp"

namespace proofledger {

/// What a node with a ledger state finds on its disk, apart from that state.
struct ReplicaStores {
  std::unique_ptr<HandoverStore> epochs;
  std::unique_ptr<HeaderStore> header_store;
  std::unique_ptr<BlockStore> block_store;
  OutcomeIndex& outcome_index;
};

/// The limits and the events of a Replica. Called on the protocol thread.
class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  /// Returns the highest height that clients may see as final. See ReleaseTracker for these two.
  virtual Height get_released_height() const = 0;
  virtual Height get_releasable_height() const = 0;
  /// Returns true if the tail's limits allow executing the block at `height`, which is not final.
  virtual bool can_extend_tail(Height height) const = 0;
  /// See ClientService.
  virtual size_t get_index_backlog() const = 0;
  /// See SnapshotTaker.
  virtual bool must_wait_for_snapshot() const = 0;

  virtual void on_execution_started(const OrderedBlock& /*block*/) {}
  /// Called just before `block` joins the tail.
  virtual void on_block_executed(const OrderedBlock& /*block*/) {}
  /// Called when a block that executed on its own thread has joined the tail.
  virtual void on_execution_idle() = 0;
  virtual void on_block_committed(const BlockHeader& /*header*/) {}
  virtual void on_block_finalized(const TailBlock& block) = 0;
  /// `blocks` have left the tail, and may be ordered again.
  virtual void on_blocks_dropped(const std::vector<OrderedBlockPtr>& /*blocks*/) {}
  /// `blocks` have left the tail because the state is about to be replaced.
  virtual void on_tail_discarded(const std::vector<OrderedBlockPtr>& /*blocks*/) {}
  /// Follows each of the previous two, and the drop of a running block.
  virtual void on_rolled_back() = 0;
  /// The pipeline has another finalized height, and the tree is empty.
  virtual void on_state_replaced() = 0;
};

/// The ledger state that follows the chain of a block tree: it obtains, stores, executes and finalizes the blocks. The
/// chain has the final blocks, and on a holder also those that its Sequencer selects above them.
class Replica {
 public:
  Replica(const HolderContext& context, const ProducerOptions& options, ReplicaStores& stores, LedgerState state,
          ReplicaHost& host);

  /// Drops the executed blocks that have left the chain.
  void roll_back_to_chain();
  void execute_blocks();
  /// Makes the executed accounts exactly those at the executed height, until the end of the current event.
  void finish_running_block();
  /// Executes a block again if is_change_skipped() holds for it. `base` is that of the current view, or null.
  void revert_skipped_change(const BlockReference* base);
  /// Until the state has caught up, starts to commit the executed final blocks, with one state root for each group of
  /// them. Must precede a witness or a commit of a later block, which would compute every root.
  void commit_final_blocks();
  /// Starts to commit the executed blocks up to `height`, unless commit_final_blocks() is collecting a group.
  void commit_through(Height height) {
    if (!group_start_time_) pipeline_.commit_through(height);
  }
  /// Finalizes the committed blocks that are durable and released.
  void finalize_blocks();
  /// See RecoveryHost for these two.
  void load_snapshot(const BlockHeader& header, std::function<void(const Status&)> on_done);
  void reload_state(Callback on_done);

  /// Every block that was final before this process started is at or below `height`.
  void set_catch_up_height(Height height) { catch_up_height_ = height; }
  const std::optional<Height>& get_catch_up_height() const { return catch_up_height_; }
  /// The state is not current until it has executed the lowest `head_height` that this has been called with.
  void track_initial_tail(std::optional<Height> head_height);
  /// Returns true if the state is no older than the chain was at the start of this process.
  bool has_current_state() const;
  /// Returns true if the state is current, released and not far behind the final headers.
  bool has_caught_up() const;
  /// Returns true while the state is far behind the final headers.
  bool is_replaying() const;
  /// Returns true while the state tree is far below the final height. A leader commits what it proposes, so unlike
  /// is_replaying(), this never holds for one that makes progress.
  bool is_committing_old_blocks() const;
  /// Returns true if the chain has every block that is known to be final.
  bool has_all_final_blocks() const { return tree_.get_final_height() == final_headers_.get_final_height(); }
  /// Returns the height that the final state would have if no release waited for the sync of a certificate.
  Height get_finalizable_height() const;
  /// Returns the height of the last final header, which the state may not have reached.
  Height get_final_height() const { return final_headers_.get_final_height(); }
  /// `time_ms` is the current time on the clock of blocks.
  void add_status(NodeStatus& status, uint64_t time_ms) const;

  ReplicaStores& get_stores() const { return stores_; }
  Pipeline& get_pipeline() { return pipeline_; }
  const Pipeline& get_pipeline() const { return pipeline_; }
  BlockTree& get_tree() { return tree_; }
  const BlockTree& get_tree() const { return tree_; }
  BatchPool& get_pool() { return pool_; }
  BlockWriter& get_writer() { return writer_; }
  BlockFetcher& get_fetcher() { return fetcher_; }
  FinalHeaderQueue& get_final_headers() { return final_headers_; }

 private:
  /// Drops the tail, and continues from the state that `load` returns off the protocol thread.
  void replace_state(std::function<Result<LedgerState>()> load, Callback on_done);
  Result<LedgerState> load_local_state() const;
  /// Starts the reads of ids for the next final blocks, so that they overlap the execution of earlier ones.
  void prefetch_final_ids();

  const HolderContext& context_;
  const ProducerOptions& options_;
  ReplicaStores& stores_;
  ReplicaHost& host_;
  Pipeline pipeline_;
  BlockTree tree_{pipeline_.get_key(pipeline_.get_finalized_height())};
  BatchPool pool_{context_.peers.get_count()};
  BlockWriter writer_;
  BlockFetcher fetcher_;
  FinalHeaderQueue final_headers_{context_, *stores_.header_store, *stores_.block_store, pipeline_, tree_};

  /// Since when executed final blocks have waited for their group.
  std::optional<TimePoint> group_start_time_;
  std::optional<Height> catch_up_height_;
  Height initial_tail_height_ = UINT64_MAX;
  bool has_executed_initial_tail_ = false;
  /// When the pipeline last finalized a block, or when the process started.
  TimePoint finality_time_ = context_.get_time();
  uint64_t finalized_transaction_count_ = 0;
  uint64_t rolled_back_block_count_ = 0;
};

}  // namespace proofledger
