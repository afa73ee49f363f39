#pragma once

#include "availability/quorum_continuity.hpp"
#include "producer/conflict_monitor.hpp"
#include "producer/degradation_monitor.hpp"
#include "producer/final_header_queue.hpp"
#include "producer/ordering_service.hpp"
#include "producer/producer.hpp"
#include "producer/snapshot_taker.hpp"
#include "producer/stored_block_scanner.hpp"
#include "proof/epoch_verifier.hpp"
#include "proving/proving_service.hpp"
#include "recovery/recovery_service.hpp"

namespace proofledger {

/// What a producer finds on its disk.
struct RecoveredState {
  std::unique_ptr<HandoverStore> epochs;
  std::unique_ptr<HeaderStore> header_store;
  std::unique_ptr<BlockStore> block_store;
  LedgerState ledger;
  OutcomeIndex& outcome_index;
};

/// Connects ordering, execution, proving, consensus and ingress. Events only change state and request an update; the
/// update then moves every stage as far as the state allows, so no stage depends on seeing a particular event.
class ProducerNode final : public Producer, private ConsensusHost, private IngressHost, private RecoveryHost {
 public:
  ProducerNode(const Runtime& runtime, const ChainContext& chain, ProducerOptions options, RecoveredState state);

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;
  NodeStatus get_status() const override;
  bool is_slot_outdated() const override {
    return consensus_->is_slot_outdated() || ordering_.get_fence().needs_restart();
  }
  void start_draining() override;
  bool is_drained() const override;
  const HeaderStore& get_header_store() const override { return *header_store_; }
  const EpochSource& get_epochs() const override { return *epochs_; }
  ClientService& get_client_service() override { return *clients_; }

 private:
  void on_epoch_started(std::shared_ptr<const ChainContext> chain) override;
  void on_view_started(const ActiveView& view) override;
  void on_block_certified(const Vote& vote) override;
  void set_inherited_tips(std::vector<BlockKey> tips) override;
  void set_locked_blocks(std::vector<BlockKey> blocks) override;
  bool is_selecting_tail() const override;
  bool is_proving_inherited_blocks() const override;
  void on_challenge_joined() override;
  void on_recovery_adopted(const SignedRecovery& recovery) override { ordering_.get_fence().adopt_recovery(recovery); }
  uint64_t adopt_generation_start(const StartGeneration& operation) override;
  HolderInventory collect_inventory(Height final_height) override;
  void on_finalized(const FinalityProof& proof) override;
  void on_challenge_covered(Height height) override;
  std::optional<ChainExtension> find_extension(const BlockReference& parent,
                                               const std::optional<BlockKey>& order_tip) override;
  std::vector<BlockDescriptor> list_ordered_blocks(const BlockKey& parent, Height height_min) const override;
  void cut_block() override;
  void on_proposal_verified(const Vote& vote) override { ordering_.get_releases().handle_proposal(vote); }
  void on_proposal_sent(const Vote& vote) override;
  Height get_durable_height() const override { return ordering_.get_tree().get_durable_height(); }
  bool has_intact_chain(BlockKey tip, Height base_height) const override;
  Height get_quorum_synced_height() const override { return ordering_.get_releases().get_quorum_synced_height(); }
  bool has_extension(const BlockReference& parent, const std::optional<BlockKey>& order_tip) const override {
    return proving_.has_extension(parent, order_tip);
  }

  bool has_caught_up() const override;
  uint64_t get_median_time_ms() const override { return ordering_.get_context().clock.get_median_time_ms(); }
  std::optional<TimeRange> find_clock_range() const override {
    return ordering_.get_context().clock.find_clock_range();
  }
  bool is_ready() const override {
    return has_caught_up() && ordering_.get_freshness().is_fresh() && !degradation_.is_degraded();
  }
  void confirm_state(std::function<void(bool)> on_done) override {
    ordering_.get_freshness().request_confirmation(std::move(on_done));
  }
  size_t get_lane_capacity() const override { return ordering_.get_lane_capacity(); }
  size_t get_window_capacity(bool is_light) const override { return ordering_.get_window_capacity(is_light); }
  void append_to_lane(std::vector<Transaction> transactions) override;
  const Executor& get_executor() const override { return pipeline_.get_executor(); }
  std::shared_ptr<const IdStore> get_id_store() const override { return pipeline_.get_id_store(); }
  void finish_running_block() override;
  void prove_account(AccountId account_id, Nonce first_nonce, std::function<void(AccountProof)> on_done) override;
  void prove_ids(AccountId account_id, std::vector<PaymentId> ids,
                 std::function<void(std::optional<IdProof>)> on_done) override {
    pipeline_.prove_finalized_ids(account_id, std::move(ids), std::move(on_done));
  }
  void report_conflict(const FinalityProof& proof) override { conflicts_.handle_report(proof); }
  void request_repair(const BlockKey& key) override { recovery_.check_block(key.height); }
  bool removes_needed_copies(const MembershipDelta& delta) const override {
    if (!check_quorum_continuity(holder_.chain->membership, delta)) return true;
    return !options_.producer.allows_copy_loss &&
           recovery_.get_holder_monitor().removes_needed_copies(delta, options_.producer.retention_archive_count);
  }

  std::optional<Height> find_final_height() const override;
  Height get_certified_height() const override {
    return std::max(certified_height_, final_headers_.get_final_height());
  }
  bool has_current_state() const override;
  Duration get_round_trip() const override { return ordering_.get_context().delay_meter.get_usual_round_trip(); }
  void request_snapshot() override { snapshots_.request_snapshot(); }
  bool is_writing_snapshot() const override { return snapshots_.is_writing(); }
  void load_snapshot(const BlockHeader& header, std::function<void(const Status&)> on_done) override;
  void reload_state(Callback on_done) override;
  void index_block(const CommittedBlockPtr& block) override { clients_->index_old_block(block); }
  size_t get_index_backlog() const override { return clients_->get_index_backlog(); }
  void flush_index(Callback on_done) override { clients_->flush_index(std::move(on_done)); }
  TimestampIndex& get_timestamp_index() override { return clients_->get_timestamp_index(); }

  bool has_all_final_blocks() const;
  /// Returns true while the ledger state is far behind the final headers.
  bool is_replaying() const;
  /// Returns the height that the final state would have if no release waited for the sync of a certificate.
  Height get_finalizable_height() const;
  void connect_peers() const;
  void handle_committed_block(const BlockHeader& header);
  Status handle_ordering_message(NodeId peer, ByteSpan message);
  /// Returns true if this holder has what its attestations promise, apart from the attested blocks.
  bool can_attest() const;
  void request_update();
  void update();
  void handle_tick();
  void monitor_leader();
  void monitor_degradation();
  /// Drops the tail, and continues from the state that `load` returns off the protocol thread.
  void replace_state(std::function<Result<LedgerState>()> load, Callback on_done);
  void roll_back_to_chain();
  /// Executes a block again if is_change_skipped() holds for it.
  void revert_skipped_change();
  /// Returns how many transactions the tail may hold before the block at `height` is executed.
  uint64_t get_tail_limit(Height height) const;
  void report_rollback();
  void execute_blocks();
  void track_initial_tail();
  void report_pending_blocks();
  void finalize_blocks();
  void broadcast_status();
  bool has_all_links() const;
  void add_holder_status(NodeStatus& status) const;

  ProducerOptions options_;
  SigningKey key_;
  std::unique_ptr<HandoverStore> epochs_;
  std::unique_ptr<HeaderStore> header_store_;
  std::unique_ptr<BlockStore> block_store_;
  OutcomeIndex& outcome_index_;
  PeerTable peers_;
  HolderContext holder_;
  EpochVerifier verifier_{holder_.chain, holder_.runtime.cpu_burner};
  DegradationMonitor degradation_{holder_, options_.consensus.leader_timeout};
  CostModel costs_;
  Pipeline pipeline_;
  StageTimer stage_timer_{holder_.runtime.scheduler};
  OrderingService ordering_;
  StoredBlockScanner block_scanner_{holder_, *block_store_};
  FinalHeaderQueue final_headers_;
  ConflictMonitor conflicts_;
  ProvingService proving_;
  std::unique_ptr<ClientService> clients_;
  SnapshotTaker snapshots_;
  RecoveryService recovery_;
  std::unique_ptr<ProducerConsensus> consensus_;

  bool is_update_scheduled_ = false;
  bool is_leading_ = false;
  bool is_draining_ = false;
  bool is_challenge_joined_ = false;
  /// True from the start until this holder is ready and has all its links, or startup_timeout has passed.
  bool is_starting_ = true;
  /// When the pipeline last finalized a block, or when the process started.
  TimePoint finality_time_ = holder_.get_time();
  /// Height of the commit tip of the highest quorum certificate. Consensus may need the headers up to it.
  Height certified_height_ = 0;
  /// Height of its order tip.
  Height ordered_height_ = 0;
  /// Height of the commit tip of this process's last proposal in the current view.
  std::optional<Height> proposed_height_;
  Height pending_height_;
  /// The producer is ready once it has finalized this height.
  std::optional<Height> catch_up_height_;
  /// The lowest head that a leader has announced to this process.
  Height initial_tail_height_ = UINT64_MAX;
  bool has_executed_initial_tail_ = false;
  /// What consensus was last told it could propose: the tip, and the heights that are proven and in custody.
  std::tuple<BlockKey, Height, Height> proposable_blocks_;
  uint64_t finalized_transaction_count_ = 0;
  uint64_t rolled_back_block_count_ = 0;
};

}  // namespace proofledger
