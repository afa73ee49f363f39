#pragma once

#include "proving/extension_builder.hpp"
#include "proving/lease_scheduler.hpp"
#include "proving/lease_worker.hpp"
#include "proving/prover_probe.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// A producer's proving pipeline, from executed blocks to extensions that consensus can propose.
class ProvingService {
 public:
  struct Dependencies {
    const HolderContext& context;
    CostModel& costs;
    const ProofVerifier& verifier;
    Pipeline& pipeline;
    const CustodyTracker& custody;
    LeaseWorker::InvalidSignatureHandler on_invalid_signature;
  };

  explicit ProvingService(const Dependencies& dependencies);

  /// Accepts the leases of this view's leader from now on. Leases of earlier views continue.
  void start_view(View view, uint32_t leader_index);
  /// Abandons the work on earlier epochs. Must follow the change of the holder's context and of the verifier.
  void start_epoch();
  /// Makes this producer, the leader of the view, schedule all proving.
  void start_leading();
  /// Must follow every rollback of the pipeline, before any other call.
  void handle_rollback();
  void set_final_height(Height height) { context_.final_height = height; }
  void update();
  void handle_tick();

  void handle_connect(NodeId peer);
  void handle_disconnect(NodeId peer);
  Status handle_message(NodeId peer, ByteSpan message);

  std::optional<ChainExtension> find_extension(const BlockReference& parent, const std::optional<BlockKey>& order_tip);
  ExtensionBuilder& get_extensions() { return extensions_; }
  const ExtensionBuilder& get_extensions() const { return extensions_; }
  bool has_extension(const BlockReference& parent, const std::optional<BlockKey>& order_tip) const {
    return extensions_.build_extension(parent, get_proven_height(), order_tip).has_value();
  }
  /// Returns the height of the first block without a lease, if this producer's provers are idle.
  std::optional<Height> find_unleased_height() const;
  /// Every block up to this height is final or has a proof here.
  Height get_proven_height() const { return std::max(proven_height_, context_.get_settled_height()); }
  /// The same with the proofs that await the check against this producer's own commit of their parent.
  Height find_announced_height() const {
    Height height = get_proven_height();
    for (; context_.is_provable(height + 1); ++height) {
      const Block& block = context_.get_block(height + 1);
      if (!proofs_.is_range_proven(block, get_full_range(block))) break;
    }
    return height;
  }
  /// Returns the height up to which no lease of this producer needs the state tree any more.
  Height get_commit_target() const;
  /// While its provers are lent, this producer has no jobs with which a straggler could show its recovery.
  uint32_t count_preferred_threads() const {
    return are_provers_lent_ ? provers_.count_lent_threads() : provers_.count_preferred_threads();
  }
  /// Returns true if the oldest unproven block has waited far too long although a prover works, and proving is
  /// not slow here. An honest leader would have leased it to this producer.
  bool is_leader_stalling() const;
  /// Returns true if this producer has long had no link to a prover, while another has one. A leader needs one to
  /// merge.
  bool is_cut_off_from_provers() const;
  /// The same for the leader, after twice that time. The leader reports it sooner, unless it also lacks a link to every
  /// producer that has a prover.
  bool is_leader_cut_off_from_provers() const;
  bool are_serving_producers_cut_off() const { return provers_.are_serving_producers_cut_off(); }
  bool has_leases() const { return worker_.has_leases(); }
  /// Returns the provers to which this producer has no link. An archive has no such links, so it returns those that
  /// at least half of the live producers report.
  std::vector<uint32_t> list_absent_provers() const;
  /// `wall_time_ms` is the holders' median clock.
  void add_status(NodeStatus& status, uint64_t wall_time_ms) const;

 private:
  Status handle_grant(uint32_t sender_index, const LeaseGrant& grant);
  void apply_grant(const LeaseGrant& grant);
  void note_progress();
  /// Returns true if the producer is live and reaches no prover, while another one offers provers.
  bool needs_prover_link(uint32_t producer_index) const;
  /// Sends a CommitReport if another producer could lend its provers to this one.
  void report_committed_height();
  void update_proven_height();

  ProverPool provers_;
  ProofPool proofs_;
  ProvingContext context_;
  LeaseTable table_;
  LeaseWorker worker_;
  BlockMerger merger_;
  ExtensionBuilder extensions_;
  ProverProbe probe_;
  std::optional<LeaseScheduler> scheduler_;
  View view_ = 0;
  /// By sender: its latest grants for a view that has not started here.
  std::map<uint32_t, std::deque<LeaseGrant>> early_grants_;
  uint32_t leader_index_ = 0;
  Height proven_height_ = 0;
  Height leased_height_ = 0;
  Height reported_height_ = 0;
  /// True if the latest lease for the provers of this producer went to another.
  bool are_provers_lent_ = false;
  uint64_t seen_proof_count_ = 0;
  /// The last time that a block was proven, the view changed, or no block could be proven.
  TimePoint progress_time_;
  /// The last time that this producer had a prover, or that no other producer offered one.
  TimePoint connected_time_ = progress_time_;
  /// The same for the leader. It is at least the start of the view.
  TimePoint leader_connected_time_ = progress_time_;
};

}  // namespace proofledger
