#include "aggregator/aggregator.hpp"

#include "aggregator/vote_summer.hpp"
#include "consensus/epoch_switch.hpp"
#include "consensus/follower.hpp"

namespace proofledger {
namespace {

constexpr Duration tick_interval = 100ms;
/// Covers the verification of a certificate that has arrived before the heartbeat that names it.
constexpr Duration sync_delay = 20ms;
/// Four heartbeats.
constexpr Duration silence_timeout = 2s;

/// An aggregator during one epoch. It subscribes to every leader candidate, and only the leader pushes to it.
class AggregatorEngine final : public ConsensusEngine, private FollowerListener {
 public:
  AggregatorEngine(const Runtime& runtime, const EpochStart& epoch, const AggregatorOptions& options,
                   HeaderStore& headers, Callback on_finalized)
      : context_(runtime, epoch, options.consensus, make_aggregator_id(options.aggregator_index)),
        on_finalized_(std::move(on_finalized)),
        verifier_(create_proof_verifier(context_.chain, runtime.cpu_burner)),
        follower_(context_, *verifier_, headers, *this) {
    for (const uint32_t index : context_.chain.leader_candidates) runtime.transport.connect(make_producer_id(index));
    runtime.scheduler.schedule_periodic(tick_interval, [this] { follower_.run_maintenance(); });
    runtime.scheduler.schedule_periodic(silence_timeout, [this] {
      if (hears_leader()) return;
      for (const NodeId producer : context_.links.get_upstreams()) follower_.request_sync(producer);
    });
  }

  NodeStatus get_status() const override {
    NodeStatus status{.is_ready = hears_leader() && follower_.get_certified_view() != 0};
    status.numbers["hears_leader"] = hears_leader() ? 1 : 0;
    status.numbers["view"] = follower_.get_certified_view();
    status.numbers["certified_round"] = follower_.get_highest_certificate().vote.rank.round;
    status.numbers["upstream_count"] = context_.links.get_upstreams().size();
    status.numbers["subscriber_count"] = context_.links.get_subscriber_count();
    summer_.add_status(status);
    return status;
  }

  const Follower& get_follower() const override { return follower_; }
  ConsensusState get_consensus_state() const override {
    return {.highest_certificate = follower_.get_highest_certificate()};
  }

  void apply_recovery(const HaltRecovery& recovery, bool /*is_named*/) override {
    follower_.restore_state(recovery.view_floor, recovery.lock);
  }

  void on_connected(NodeId peer) override {
    if (peer.role != NodeRole::producer) return;
    context_.links.add_upstream(peer);
    follower_.request_sync(peer);
  }

  void on_disconnected(NodeId peer) override { follower_.remove_peer(peer); }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return follower_.handle_message(peer, channel, message);
  }

 private:
  bool hears_leader() const { return context_.get_time() < heartbeat_time_ + silence_timeout; }

  void on_state_changed() override {
    summer_.update_ballots(follower_.get_sync_state());
    if (const auto& pending = follower_.get_pending_join())
      context_.links.set_leader(make_producer_id(context_.chain.get_leader(pending->request.join.view)));
  }

  void on_finalized(const FinalityProof&) override { on_finalized_(); }

  // The producers judge the leader.
  void on_proposal_rejected(View, const Error&, RejectionBasis) override {}

  Status on_votes(NodeId peer, const VoteBatch& batch) override { return summer_.add_vote(peer.index, batch); }

  void on_heartbeat(const Heartbeat& heartbeat) override {
    heartbeat_time_ = context_.get_time();
    summer_.set_faults(heartbeat.aggregation_faults);
    if (!follower_.is_behind(heartbeat.state)) return;
    context_.runtime.scheduler.schedule(sync_delay, [this, view = heartbeat.view, state = heartbeat.state] {
      if (follower_.is_behind(state)) follower_.request_sync(make_producer_id(context_.chain.get_leader(view)));
    });
  }

  ConsensusContext context_;
  Callback on_finalized_;
  std::unique_ptr<ProofVerifier> verifier_;
  VoteSummer summer_{context_};
  Follower follower_;
  TimePoint heartbeat_time_ = TimePoint::min();
};

class AggregatorNode final : public Node {
 public:
  AggregatorNode(const Runtime& runtime, AggregatorOptions options, std::unique_ptr<HandoverStore> handovers,
                 std::unique_ptr<HeaderStore> headers)
      : options_(std::move(options)),
        handovers_(std::move(handovers)),
        headers_(std::move(headers)),
        epochs_({runtime, *handovers_, *headers_, NodeRole::aggregator, identity_key_,
                 [this](const Runtime& engine_runtime, const EpochStart& epoch) -> ConsensusEngine& {
                   engine_ = std::make_unique<AggregatorEngine>(engine_runtime, epoch, options_, *headers_,
                                                                [this] { epochs_.get_tracker().note_progress(); });
                   return *engine_;
                 }}) {
    epochs_.start_engine();
  }

  bool is_slot_outdated() const override { return epochs_.is_slot_outdated(); }
  NodeStatus get_status() const override { return epochs_.get_status(); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return epochs_.on_message(peer, channel, message);
  }
  void on_connected(NodeId peer) override { epochs_.on_connected(peer); }
  void on_disconnected(NodeId peer) override { epochs_.on_disconnected(peer); }

 private:
  const AggregatorOptions options_;
  const SigningKey identity_key_{options_.key_seed};
  const std::unique_ptr<HandoverStore> handovers_;
  const std::unique_ptr<HeaderStore> headers_;
  EpochSwitch epochs_;
  std::unique_ptr<AggregatorEngine> engine_;
};

}  // namespace

Result<std::unique_ptr<Node>> create_aggregator(const Runtime& runtime, const ChainContext& chain,
                                                const AggregatorOptions& options) {
  auto handovers = HandoverStore::open(runtime.file_system, options.data_directory, chain);
  PROOFLEDGER_RETURN_IF_ERROR(handovers);
  auto headers = HeaderStore::open(runtime.file_system, options.data_directory / header_cache_name, chain,
                                   options.consensus.header_segment_height_count);
  PROOFLEDGER_RETURN_IF_ERROR(headers);
  return std::make_unique<AggregatorNode>(runtime, options, std::move(*handovers), std::move(*headers));
}

}  // namespace proofledger
