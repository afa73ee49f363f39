#pragma once

#include "execution/batch_prefetcher.hpp"
#include "ordering/lane.hpp"
#include "producer/admission_credits.hpp"
#include "producer/holder.hpp"
#include "producer/lane_progress.hpp"
#include "producer/leader_monitor.hpp"
#include "producer/leader_role.hpp"
#include "producer/query_service.hpp"
#include "producer/stage_timer.hpp"

namespace proofledger {

/// The order of transactions: the lanes, and the leader's blocks. It selects the chain that the Replica executes, and
/// the height up to which the Holder attests it. It serves Channel::bulk.
class Sequencer final : public SubmissionSink {
 public:
  struct Dependencies {
    const HolderContext& context;
    const ProducerSettings& settings;
    Replica& replica;
    Holder& holder;
    std::filesystem::path evidence_directory;
    StageTimer& stage_timer;
    Duration leader_timeout;
    ChangeGuard::DeltaPredicate removes_needed_copies;
    /// Has the files of RecoveryFence and GenerationGuard.
    std::filesystem::path consensus_directory;
  };

  explicit Sequencer(const Dependencies& dependencies);

  /// Must follow the change of the holder's context. Nothing is ordered until the next start_view().
  void start_epoch(const ChainContext& previous);
  void start_view(const ActiveView& view);
  /// Moves the tip of the tree's chain to the leader's head. The chain must end with all blocks known to be final.
  void update_tip();
  /// Fetches the data of the blocks that follow the executed ones, and attests those that are durable.
  void update_data();
  /// As leader, orders the next block if one is due. Returns true if it did.
  bool order_block() { return leader_ && leader_->order_block(); }
  /// Returns null unless this producer leads the view.
  LeaderRole* get_leader() { return leader_ ? &*leader_ : nullptr; }
  const LeaderRole* get_leader() const { return leader_ ? &*leader_ : nullptr; }
  /// See ConsensusHost.
  void set_inherited_tips(std::vector<BlockKey> tips) { inherited_tips_ = std::move(tips); }
  void set_locked_blocks(std::vector<BlockKey> blocks) { locked_blocks_ = std::move(blocks); }
  /// Returns the height of the highest inherited block on the chain whose data is here or in custody, or 0.
  Height get_inherited_height() const;
  /// Returns why the leader should be replaced, if it should.
  std::optional<std::string_view> find_leader_stall(std::optional<Height> unleased_height);
  /// See LeaderMonitor.
  std::vector<uint32_t> list_withholders() const {
    return monitor_ ? monitor_->list_withholders() : std::vector<uint32_t>();
  }
  /// Adds the fields about the chain to `status`, and sends it.
  void broadcast_status(HolderStatus status);

  void handle_executed(const OrderedBlock& block);
  void handle_rollback(const std::vector<OrderedBlockPtr>& dropped_blocks);
  void handle_finalized(const OrderedBlock& block);
  /// Forgets the batches of `dropped_blocks` and of the pool, which the blocks that a snapshot skips may have ordered.
  void forget_batches(const std::vector<OrderedBlockPtr>& dropped_blocks);
  /// Selects the head or tail of the view again, after the Replica has replaced its state.
  void reset_chain();

  void handle_connect(uint32_t peer_index);
  /// Sends the attestations, certified forks and pending generation that a holder ignored while it was in an earlier
  /// epoch.
  void resend_custody(uint32_t peer_index);
  Status handle_status(uint32_t sender_index, HolderStatus status);
  Status handle_block_order(uint32_t sender_index, BlockOrder order);

  void update_tail_limit();
  /// The blocks up to these heights have custody, a proof that fits the chain, and any proof.
  void update_credits(Height available_height, Height proven_height, Height announced_height);
  size_t get_lane_capacity() const override;
  size_t get_admission_credits() const override;
  bool removes_needed_copies(const MembershipDelta& delta) const override { return removes_needed_copies_(delta); }
  void append_to_lane(std::vector<Transaction> transactions) override;
  /// Returns the last block that the leader of the current view, this producer or another, is known to have ordered.
  std::optional<BlockKey> find_head() const { return is_leading() ? tree_.get_tip() : find_leader_head(); }
  /// Returns true once this producer leads the view and has selected its tail.
  bool is_leading() const { return leader_ && leader_->has_selected_tail(); }
  void add_status(NodeStatus& status) const;

  const std::optional<ActiveView>& get_view() const { return view_; }
  const ProducerContext& get_context() const { return context_; }
  DelayMeter& get_delay_meter() { return delay_meter_; }
  RecoveryFence& get_fence() { return fence_; }
  const RecoveryFence& get_fence() const { return fence_; }
  GenerationGuard& get_generation_guard() { return generation_guard_; }
  const GenerationGuard& get_generation_guard() const { return generation_guard_; }
  FinalityGuard& get_finality_guard() { return finality_guard_; }
  BatchExchange& get_exchange() { return exchange_; }

 private:
  /// Selects the chain that was on disk at the start. Returns false while its blocks are still being read.
  bool load_recovered_tail();
  bool is_fork_limit_exceeded();
  /// See RecoveryFence.
  bool may_hold_submissions() const { return replica_.get_catch_up_height().has_value(); }
  void handle_adopted_recovery();
  void handle_confirmed_recovery(bool is_missed);
  size_t get_lane_backlog() const;
  /// Returns the local backlog within which the leader and two-thirds of the candidates are. `unreleased_count` is the
  /// weight of the proven blocks that are not released.
  uint64_t select_cluster_backlog(uint64_t unreleased_count) const;
  std::optional<BlockKey> find_leader_head() const;
  /// Returns the height of the highest block of the chain that is final or the view's base.
  Height find_committed_height() const;
  /// Also considers the blocks on which validators are locked.
  Height find_locked_height() const;
  /// Returns the height up to which the chain has had custody, lies below the view's base, or is kept by a recovery.
  Height find_certified_height() const;
  /// See BlockClock::find_acceptable_height().
  std::optional<Height> find_timely_height();
  FinalityGuard::ChainCheck check_finality_bounds();
  /// Returns the height of the highest inherited block on the chain, or 0.
  Height find_inherited_tip_height() const;

  const HolderContext& holder_context_;
  Replica& replica_;
  BlockTree& tree_ = replica_.get_tree();
  BatchPool& pool_ = replica_.get_pool();
  BlockWriter& writer_ = replica_.get_writer();
  BlockFetcher& fetcher_ = replica_.get_fetcher();
  Holder& holder_;
  CustodyTracker& custody_ = holder_.get_custody();
  StageTimer& stage_timer_;
  ChangeGuard::DeltaPredicate removes_needed_copies_;
  /// Most transactions of this producer's lane that may wait to be ordered.
  size_t lane_backlog_max_;
  /// The blocks that were on disk at the start. The highest is followed until a leader announces its head.
  std::set<BlockKey> recovered_blocks_;
  /// The blocks that were on disk at the start, or on the chain when this process missed a recovery. They may precede
  /// the latest recovery, so if there is one, their batches do not return to the pool.
  std::set<BlockKey> fenced_blocks_{recovered_blocks_};
  RecoveryFence fence_;
  EvidenceStore evidence_store_;
  BatchExchange exchange_;
  DelayMeter delay_meter_{holder_context_};
  Lane lane_;
  BlockClock clock_;
  FinalityGuard finality_guard_;
  ChangeGuard change_guard_;
  GenerationGuard generation_guard_;
  ProducerContext context_;
  AdmissionCredits credits_{holder_context_.chain->genesis.proof_profile, context_.settings.queue_delay_max,
                            holder_context_.self_index};
  LaneProgress lane_progress_{holder_context_.self_index};
  BatchPrefetcher batch_prefetcher_{holder_context_.runtime.scheduler, pool_, holder_context_.request_update};

  /// See HolderStatus.
  uint64_t local_backlog_ = 0;
  std::optional<ActiveView> view_;
  std::vector<BlockKey> inherited_tips_;
  std::vector<BlockKey> locked_blocks_;
  /// At most one of these two exists.
  std::optional<LeaderRole> leader_;
  std::optional<LeaderMonitor> monitor_;
  /// For each holder, the last view in which it announced a head, and that head.
  std::vector<std::pair<View, BlockKey>> announced_heads_;
  /// By sender: its latest orders for a view that has not started here.
  std::map<uint32_t, std::deque<BlockOrder>> early_orders_;
  /// The head and tree revision for which missing_manifest_ was computed.
  std::pair<BlockKey, uint64_t> followed_head_;
  std::optional<BlockKey> missing_manifest_;
};

}  // namespace proofledger
