#pragma once

#include <deque>
#include <functional>
#include <set>
#include <stop_token>

#include "execution/commit_queue.hpp"
#include "execution/id_prefetcher.hpp"
#include "execution/rewind_cost_meter.hpp"
#include "ledger/committer.hpp"
#include "ordering/manifest.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// The ledger at one finalized header.
struct LedgerState {
  BlockHeader header;
  std::unique_ptr<Executor> executor;
  std::unique_ptr<Committer> committer;
  /// The store of both.
  std::shared_ptr<IdStore> id_store = std::make_shared<IdStore>();
};

/// An executed block that the pipeline has not finalized.
struct TailBlock {
  OrderedBlockPtr ordered;
  ExecutedBlockPtr executed;
  /// Null until the block is committed.
  CommittedBlockPtr committed;
  /// What undoing the block reads. Null if it has no ids.
  IdReadSetPtr id_read_set;
  /// Running total of transactions up to and including this block.
  uint64_t transaction_total = 0;
  /// True in a group of Pipeline::commit_final_blocks(), except for its last block.
  bool skips_state_root = false;

  BlockKey get_key() const { return ordered->block->get_key(); }
  uint64_t get_resource_weight() const { return ordered->resource_weight + sum_state_weights(*executed); }
};

/// The root of the account tree, and the ids, of one finalized height.
struct PinnedIds {
  Hash tree_root;
  IdTries tries;
};

/// The three cursors of a producer: finalized <= committed <= executed. Only the protocol thread moves them. A large
/// block executes on a second thread. The state tree lives on a third, which applies calls in the order of a
/// CommitQueue, and a fourth completes witnesses. Once one of them fails to read a page of ids, all are skipped until
/// replace_state().
class Pipeline {
 public:
  /// Calls `on_committed` for each block, by ascending height, when its header is known.
  Pipeline(Scheduler& scheduler, LedgerState state, std::function<void(const BlockHeader&)> on_committed);

  /// Must return true before a block is executed. See IdPrefetcher::prepare_block().
  bool prefetch_ids(const OrderedBlock& block, const Callback& on_done) {
    return prefetcher_.prepare_block(id_store_, block.block, on_done);
  }
  /// `block` must be the child of the executed tip. See Executor::replay_block() for `next_membership_hash`.
  void execute_block(OrderedBlockPtr block, const std::optional<Hash>& next_membership_hash = std::nullopt);
  /// Like execute_block(), but on another thread; see Executor::start_block(). Calls `on_ready` when finish_block() has
  /// nothing left to execute, unless the block has been finished or dropped by then.
  void start_block(OrderedBlockPtr block, Callback on_ready);
  /// Appends the running block to the tail.
  void finish_block();
  /// Returns null if no block is running.
  const OrderedBlockPtr& get_running_block() const { return running_block_; }
  /// Drops the running block. Also drops the tail's blocks above `height` and returns them by ascending height.
  std::vector<OrderedBlockPtr> roll_back(Height height);
  /// Starts to commit the executed blocks up to `height`.
  void commit_through(Height height);
  /// Starts to commit the executed blocks above get_commit_requested_height() that have the final `headers`. See
  /// Committer::commit_final_blocks().
  void commit_final_blocks(std::vector<BlockHeader> headers);
  /// The blocks up to `height` will probably be committed in groups, so the committer gets them only with its next
  /// call.
  void set_grouped_height(Height height) { grouped_height_ = height; }
  /// Finalizes the oldest block, which must be committed, and aborts unless its header is `final_header`.
  TailBlock finalize_block(const BlockHeader& final_header);

  /// Destroys the state and then calls `load`, both off the protocol thread, so that two states never coexist. The tail
  /// must be empty. Until `on_done`, the executor is `empty_executor`, and no block may be executed.
  void replace_state(std::unique_ptr<Executor> empty_executor, std::function<LedgerState()> load, Callback on_done);

  // The next two take the height of an executed block. `on_done` is called even if that block is dropped meanwhile, but
  // not if the call is skipped.
  /// Also skips the remaining work and `on_done` once `stop_token` has a request, or if a page of ids cannot be read.
  void build_witness(const SegmentRange& range, std::function<void(SegmentWitness)> on_done,
                     std::stop_token stop_token = {});
  void compute_checkpoint(Height height, uint32_t transaction_index, std::function<void(Checkpoint)> on_done);
  /// Passes a prover whose state is at least at the finalized height of this call. It must not be kept for long, and
  /// is null if a page of ids cannot be read.
  void share_prover(std::function<void(AccountProverPtr)> on_done);
  // The next three pass nothing to `on_done` if a page of ids cannot be read.
  void prove_finalized_account(AccountId account_id, Nonce first_nonce,
                               std::function<void(std::optional<AccountProof>)> on_done);
  void prove_finalized_ids(AccountId account_id, std::vector<PaymentId> ids,
                           std::function<void(std::optional<IdProof>)> on_done);
  void pin_finalized_ids(std::function<void(std::optional<PinnedIds>)> on_done);

  Height get_finalized_height() const { return finalized_header_.height; }
  Height get_committed_height() const { return committed_height_; }
  Height get_commit_requested_height() const { return commit_requested_height_; }
  /// Returns true if the finalized block has skips_state_root. A proof of the finalized state is then expensive.
  bool is_inside_group() const { return is_inside_group_; }
  Height get_executed_height() const { return finalized_header_.height + tail_.size(); }
  /// `height` is between the finalized and the executed height, inclusive.
  BlockKey get_key(Height height) const;
  /// `height` is above the finalized height and at most the executed height.
  const TailBlock& get_block(Height height) const { return tail_.at(height - finalized_header_.height - 1); }
  /// Returns null unless the block is in the tail.
  const TailBlock* find_block(const BlockKey& key) const;
  /// Returns null unless `height` is between the finalized and the committed height, inclusive.
  const BlockHeader* find_header(Height height) const;
  /// Returns the number of transactions in the tail up to and including `height`.
  uint64_t count_transactions(Height height) const;
  uint64_t count_transactions() const { return count_transactions(get_executed_height()); }
  /// Returns the resource weight of the tail.
  uint64_t get_resource_weight() const { return resource_weight_; }
  /// Returns the heights of the tail's blocks that applied a membership change which their certified header may skip.
  const std::set<Height>& get_ambiguous_heights() const { return ambiguous_heights_; }

  /// Returns about what the state tree needs to move back over a transaction and forward again.
  std::chrono::nanoseconds get_rewind_cost() const { return rewind_cost_meter_.get_cost(); }

  bool is_replacing_state() const { return is_replacing_state_; }
  /// False while the state is replaced, and if the producer started without one. No block may then be executed.
  bool has_state() const { return executor_->get_account_count() != 0; }
  Executor& get_executor() const { return *executor_; }
  const std::shared_ptr<IdStore>& get_id_store() const { return id_store_; }

 private:
  /// Returns nothing if the call is skipped, or throws IdPageError. Only for jobs of commit_queue_.
  template <typename Call>
  std::optional<std::invoke_result_t<const Call&>> call_committer(const Call& call);
  template <typename Call, typename OnDone>
  void run_commit_job(CommitCall order, Call call, OnDone on_done);
  /// For a call that reads the finalized state.
  template <typename Call, typename OnDone>
  void run_read_job(Call call, OnDone on_done);
  void submit_commit_job(const CommitCall& order, Callback call);
  void start_witness_completion(CapturedWitness captured, std::stop_token stop_token,
                                std::function<void(SegmentWitness)> on_done);
  void finalize_committer();
  void select_read_set(const OrderedBlock& block);
  void append_to_tail(OrderedBlockPtr block, ExecutedBlockPtr executed);
  void store_committed_block(CommittedBlockPtr committed);

  JobQueue& execute_queue_;
  CommitQueue commit_queue_;
  JobQueue& witness_queue_;
  /// Used only by jobs of witness_queue_.
  WorkerPool witness_workers_;
  RewindCostMeter rewind_cost_meter_;
  std::unique_ptr<Executor> executor_;
  /// Used only by jobs of commit_queue_.
  std::shared_ptr<Committer> committer_;
  /// An IdPageError has left committer_ within a call. Used only by jobs of commit_queue_.
  bool has_committer_failed_ = false;
  std::shared_ptr<IdStore> id_store_;
  IdPrefetcher prefetcher_;
  std::function<void(const BlockHeader&)> on_committed_;
  BlockHeader finalized_header_;
  uint64_t finalized_transaction_total_ = 0;
  uint64_t resource_weight_ = 0;
  std::deque<TailBlock> tail_;
  OrderedBlockPtr running_block_;
  /// That of the block that is being executed.
  IdReadSetPtr id_read_set_;
  std::set<Height> ambiguous_heights_;
  Height committed_height_;
  Height commit_requested_height_;
  Height grouped_height_ = 0;
  /// The executed blocks that no job appends to committer_ yet.
  std::vector<ExecutedBlockPtr> unappended_blocks_;
  /// The finalized height of committer_ is then lower than that of the pipeline.
  bool is_inside_group_ = false;
  bool is_replacing_state_ = false;
};

}  // namespace proofledger
