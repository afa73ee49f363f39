#pragma once

#include "availability/fair_job_queue.hpp"
#include "availability/freshness_monitor.hpp"
#include "membership/epoch_tracker.hpp"
#include "producer/query_service.hpp"
#include "producer/storage_service.hpp"
#include "replica/fork_guard.hpp"
#include "replication/final_block_server.hpp"
#include "replication/header_follower.hpp"
#include "replication/submission_forwarder.hpp"
#include "replication/tunnel.hpp"

namespace proofledger {

struct ReplicaOptions {
  /// It must exist.
  ChainDirectory directory;
  /// Presented to the holders. Empty in a development cluster.
  std::string holder_token;
  /// Only the genesis accounts, the settings of the state and those of ingress apply.
  ProducerOptions ledger;
};

/// The role `replica`: it follows the released blocks as a client of all holders, and serves clients of its own. It
/// signs nothing and counts in no quorum. See journal/decisions/clients/replicas.md.
class ReplicaNode final : public LedgerNode, private ReplicaHost, private ReadGuard, private SubmissionSink {
 public:
  /// `chain` and `outcome_index` must outlive the node.
  static Result<std::unique_ptr<LedgerNode>> create(const Runtime& runtime, const ChainContext& chain,
                                                    ReplicaOptions options, OutcomeIndex& outcome_index);
  ReplicaNode(const Runtime& runtime, const ChainContext& chain, ReplicaOptions options, ReplicaStores stores,
              LedgerState state);

  void on_connected(NodeId peer) override;
  void on_disconnected(NodeId peer) override;
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override;
  NodeStatus get_status() const override;
  bool is_slot_outdated() const override { return fork_guard_.needs_restart() || epoch_tracker_.is_slot_outdated(); }
  void start_draining() override { is_draining_ = true; }
  bool is_drained() const override { return !queries_.get_clients().has_open_submissions(); }
  const HeaderStore& get_header_store() const override { return *stores_.header_store; }
  const BlockStore& get_block_store() const override { return *stores_.block_store; }
  const EpochSource& get_epochs() const override { return *stores_.epochs; }
  ClientService& get_client_service() override { return queries_.get_clients(); }

 private:
  // ReplicaHost
  Height get_released_height() const override { return headers_.get_synced_height(); }
  Height get_releasable_height() const override { return replica_.get_final_height(); }
  bool can_extend_tail(Height /*height*/) const override { return false; }
  bool must_wait_for_snapshot() const override { return storage_.must_wait_for_snapshot(); }
  size_t get_index_backlog() const override { return queries_.get_clients().get_index_backlog(); }
  void on_execution_idle() override { update(); }
  void on_block_finalized(const TailBlock& block) override;
  void on_rolled_back() override { queries_.handle_rollback(); }
  void on_state_replaced() override { queries_.handle_replaced_state(); }

  // ReadGuard
  /// Even a receipt is not permanent here, because the holders may have been restored without its block.
  bool allows_answers() const override { return !is_draining_ && freshness_.is_fresh(); }
  bool is_keeping_up() const override { return true; }
  void confirm_state(std::function<void(bool)> on_done) override {
    freshness_.request_confirmation(std::move(on_done));
  }
  void certify_state(const Hash& challenge, CertificateHandler on_done) override {
    freshness_.request_certificate(challenge, std::move(on_done));
  }
  std::optional<TimeRange> find_clock_range() const override { return links_.find_clock_range(); }
  uint64_t get_median_time_ms() const override { return links_.get_median_time_ms(); }

  // SubmissionSink. The holder that gets a transaction applies its own window and checks.
  size_t get_lane_capacity() const override { return forwarder_.get_capacity(); }
  size_t get_admission_credits() const override { return forwarder_.get_capacity(); }
  bool removes_needed_copies(const MembershipDelta& /*delta*/) const override { return false; }
  void append_to_lane(std::vector<Transaction> transactions) override {
    forwarder_.add_transactions(std::move(transactions));
  }

  Status handle_holder_message(uint32_t sender_index, ByteSpan bytes);
  Status handle_replication_message(uint32_t sender_index, ByteSpan message);
  Status handle_ordering_message(uint32_t sender_index, ByteSpan message);
  void handle_block_response(uint32_t sender_index, ByteSpan message);
  void start_epoch();
  void request_update();
  void update();
  void handle_tick();

  const ReplicaOptions options_;
  /// Nothing that a replica runs signs.
  const SigningKey unused_key_{KeySeed()};
  ReplicaStores stores_;
  Tunnel tunnel_;
  PeerTable peers_;
  HolderContext context_;
  /// The same, but with the links of clients.
  HolderContext client_context_;
  EpochTracker epoch_tracker_;
  HolderLinks links_{context_, options_.holder_token};
  HolderChains chains_{context_, *stores_.header_store};
  HeaderFollower headers_;
  ForkGuard fork_guard_{context_, *stores_.header_store, chains_, options_.directory};
  FreshnessMonitor freshness_{context_, *stores_.header_store};
  Replica replica_;
  Pipeline& pipeline_ = replica_.get_pipeline();
  FinalBlockServer final_blocks_{context_, *stores_.epochs, *stores_.header_store, *stores_.block_store, pipeline_};
  SubmissionForwarder forwarder_;
  QueryService queries_;
  StorageService storage_;
  RecoveryService& recovery_ = storage_.get_recovery();
  FairJobQueue block_check_queue_;
  /// By holder index: the bytes of its responses in block_check_queue_.
  std::vector<size_t> unchecked_sizes_ = std::vector<size_t>(producer_count_max);
  /// Of the finalized block, unless this replica lacks it, as after the download of a snapshot.
  std::optional<BlockDescriptor> finalized_descriptor_;
  bool is_update_scheduled_ = false;
  bool is_draining_ = false;
  bool has_checked_abandoned_proof_ = false;
};

}  // namespace proofledger
