#pragma once

#include "producer/commit_timer.hpp"
#include "producer/degradation_monitor.hpp"
#include "producer/query_service.hpp"
#include "producer/reservation_expirer.hpp"
#include "producer/sequencer.hpp"
#include "producer/storage_service.hpp"
#include "producer/stored_block_scanner.hpp"
#include "proof/epoch_verifier.hpp"
#include "proving/proving_service.hpp"
#include "replication/replica_feed.hpp"

namespace proofledger {

/// Connects the parts of a producer with proving and consensus. Events only change state and request an update; the
/// update then moves every stage as far as the state allows, so no stage depends on seeing a particular event.
class ProducerNode final : public Producer, private ConsensusHost, private ReplicaHost, private ReadGuard {
 public:
  ProducerNode(const Runtime& runtime, const ChainContext& chain, ProducerOptions options, ReplicaStores stores,
               LedgerState state);

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;
  NodeStatus get_status() const override;
  bool is_slot_outdated() const override {
    return consensus_->is_slot_outdated() || sequencer_.get_fence().needs_restart();
  }
  void start_draining() override;
  bool is_drained() const override;
  const HeaderStore& get_header_store() const override { return *stores_.header_store; }
  const BlockStore& get_block_store() const override { return *stores_.block_store; }
  const EpochSource& get_epochs() const override { return *stores_.epochs; }
  ClientService& get_client_service() override { return queries_.get_clients(); }
  std::optional<Epoch> find_first_process_epoch() const override { return consensus_->find_first_process_epoch(); }

 private:
  // ConsensusHost; see producer_consensus_host.cpp.
  void on_epoch_started(std::shared_ptr<const ChainContext> chain) override;
  void on_view_started(const ActiveView& view) override;
  void on_block_certified(const Vote& vote) override;
  void set_inherited_tips(std::vector<BlockKey> tips) override;
  void set_locked_blocks(std::vector<BlockKey> blocks) override;
  bool is_selecting_tail() const override;
  bool is_proving_inherited_blocks() const override;
  Duration get_disk_delay() override { return replica_.get_writer().get_delay(); }
  void on_challenge_joined() override;
  void on_recovery_adopted(const SignedRecovery& recovery) override { sequencer_.get_fence().adopt_recovery(recovery); }
  void adopt_generation_start(const StartGeneration& operation) override;
  uint64_t get_generation_number() const override { return sequencer_.get_generation_guard().get_durable_number(); }
  void on_survey_received(const Survey& survey) override { replica_feed_.get_importer().handle_survey(survey); }
  HolderInventory collect_inventory(Height final_height) override;
  void on_finalized(const FinalityProof& proof) override;
  void on_challenge_covered(Height height) override;
  std::optional<ChainExtension> find_extension(const BlockReference& parent,
                                               const std::optional<BlockKey>& order_tip) override;
  std::vector<BlockDescriptor> list_ordered_blocks(const BlockKey& parent, Height height_min) const override;
  Height get_committable_height() const override {
    return std::min(std::get<1>(proposable_blocks_), std::get<2>(proposable_blocks_));
  }
  void cut_block() override;
  void on_proposal_verified(const Vote& vote) override { holder_.get_releases().handle_proposal(vote); }
  void on_proposal_sent(const Vote& vote) override;
  Height get_durable_height() const override { return replica_.get_tree().get_durable_height(); }
  bool is_on_chain(const BlockKey& block) const override { return replica_.get_tree().is_on_chain(block); }
  bool has_intact_chain(BlockKey tip, Height base_height) const override {
    return holder_.has_intact_chain(tip, base_height);
  }
  Height get_quorum_synced_height() const override { return holder_.get_releases().get_quorum_synced_height(); }
  bool has_extension(const BlockReference& parent, const std::optional<BlockKey>& order_tip) const override {
    return proving_.has_extension(parent, order_tip);
  }

  // ReplicaHost
  Height get_released_height() const override { return holder_.get_releases().get_released_height(); }
  Height get_releasable_height() const override { return holder_.get_releases().get_releasable_height(); }
  bool can_extend_tail(Height height) const override;
  bool must_wait_for_snapshot() const override { return storage_.must_wait_for_snapshot(); }
  size_t get_index_backlog() const override { return queries_.get_clients().get_index_backlog(); }
  void on_execution_started(const OrderedBlock& block) override { stage_timer_.record_executed(block); }
  void on_block_executed(const OrderedBlock& block) override { sequencer_.handle_executed(block); }
  void on_execution_idle() override { update(); }
  void on_block_committed(const BlockHeader& header) override;
  void on_block_finalized(const TailBlock& block) override;
  void on_blocks_dropped(const std::vector<OrderedBlockPtr>& blocks) override { sequencer_.handle_rollback(blocks); }
  void on_tail_discarded(const std::vector<OrderedBlockPtr>& blocks) override { sequencer_.forget_batches(blocks); }
  void on_rolled_back() override;
  void on_state_replaced() override;

  // ReadGuard
  bool allows_answers() const override;
  bool is_keeping_up() const override { return holder_.get_freshness().is_fresh() && !degradation_.is_lagging(); }
  bool accepts_submissions() const override {
    return holder_.get_freshness().is_fresh() && !degradation_.is_degraded();
  }
  void confirm_state(std::function<void(bool)> on_done) override {
    holder_.get_freshness().request_confirmation(std::move(on_done));
  }
  void certify_state(const Hash& challenge, CertificateHandler on_done) override {
    holder_.get_freshness().request_certificate(challenge, std::move(on_done));
  }
  std::optional<TimeRange> find_clock_range() const override {
    return sequencer_.get_context().clock.find_clock_range();
  }
  uint64_t get_median_time_ms() const override { return sequencer_.get_context().clock.get_median_time_ms(); }

  FinalBlockImporter::Host make_import_host();
  bool removes_needed_copies(const MembershipDelta& delta) const;
  /// Returns null if this holder is configured to have every block on its disk.
  FetchRemoteReads select_remote_reader();
  void connect_peers() const;
  Status handle_ordering_message(uint32_t sender_index, ByteSpan message);
  Status dispatch_ordering_message(uint32_t sender_index, OrderingMessage message);
  void request_update();
  void update();
  void handle_tick();
  void monitor_leader();
  void monitor_degradation();
  void broadcast_status();
  bool has_all_links() const;

  ProducerOptions options_;
  SigningKey key_;
  ReplicaStores stores_;
  PeerTable peers_;
  HolderContext context_;
  EpochVerifier verifier_{context_.chain, context_.runtime.cpu_burner};
  DegradationMonitor degradation_{context_, options_.consensus.leader_timeout};
  CommitTimer commit_timer_;
  CostModel costs_;
  StageTimer stage_timer_{context_.runtime.scheduler};
  Replica replica_;
  Pipeline& pipeline_ = replica_.get_pipeline();
  Holder holder_{context_, replica_};
  Sequencer sequencer_;
  StoredBlockScanner block_scanner_{context_, *stores_.block_store};
  ProvingService proving_;
  QueryService queries_;
  ReservationExpirer expirer_{
      sequencer_, [this] { return pipeline_.has_state() && !pipeline_.is_replacing_state() && queries_.is_ready(); }};
  StorageService storage_;
  RecoveryService& recovery_ = storage_.get_recovery();
  ReplicaFeed replica_feed_;
  std::unique_ptr<ProducerConsensus> consensus_;

  bool is_update_scheduled_ = false;
  bool is_leading_ = false;
  bool is_draining_ = false;
  /// True from the start until this holder is ready and has all its links, or startup_timeout has passed.
  bool is_starting_ = true;
  /// Height of the commit tip of the highest quorum certificate. Consensus may need the headers up to it.
  Height certified_height_ = 0;
  /// Height of its order tip.
  Height ordered_height_ = 0;
  /// Height of the commit tip of this process's last proposal in the current view.
  std::optional<Height> proposed_height_;
  /// What consensus was last told it could propose: the tip, and the heights that are proven and in custody.
  std::tuple<BlockKey, Height, Height> proposable_blocks_;
};

}  // namespace proofledger
