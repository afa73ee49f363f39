// Validators that misuse their position as a relay. None of them needs to be one.

#include <deque>
#include <set>

#include "consensus/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"
#include "membership/messages.hpp"
#include "overlay/topology.hpp"

namespace proofledger {
namespace {

/// Its heartbeats keep the subscribers from detecting it by silence.
class StallingRelay final : public ForwardingTransport {
 public:
  explicit StallingRelay(const FaultContext& context) : ForwardingTransport(context.runtime.transport) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    // Without its status, the node itself would get no hand-over. It passes none on.
    if (channel == Channel::membership) {
      return !has_alternative_tag<MembershipMessage, EpochStatus>(*message) ||
             ForwardingTransport::send(peer, channel, std::move(message));
    }
    const bool is_sent = has_alternative_tag<ConsensusMessage, SignedHeartbeat>(*message) ||
                         has_alternative_tag<ConsensusMessage, SyncRequest>(*message) ||
                         has_alternative_tag<ConsensusMessage, HeaderRequest>(*message) ||
                         has_alternative_tag<ConsensusMessage, FinalityRequest>(*message) ||
                         has_alternative_tag<ConsensusMessage, ChallengeReport>(*message);
    return !is_sent || ForwardingTransport::send(peer, channel, std::move(message));
  }

  /// Only the node's own challenge is reported, so that it becomes ready.
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (has_alternative_tag<ConsensusMessage, ChallengeReport>(message)) return {};
    return ForwardingTransport::on_message(peer, channel, message);
  }
};

/// The node's aggregates contain its own vote, so the fault discards them and forwards the selected votes unmerged.
class VoteDropper final : public ForwardingTransport {
 public:
  explicit VoteDropper(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), is_relay_(context.make_topology().is_relay(context.self)) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    return has_alternative_tag<ConsensusMessage, VoteBatch>(*message) ||
           ForwardingTransport::send(peer, channel, std::move(message));
  }

  void on_connected(NodeId peer) override {
    if (peer.role == NodeRole::producer) producers_.insert(peer);
    ForwardingTransport::on_connected(peer);
  }

  void on_disconnected(NodeId peer) override {
    producers_.erase(peer);
    ForwardingTransport::on_disconnected(peer);
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    constexpr MemberMask dropped_members = 0xAAAA'AAAA'AAAA'AAAA;
    auto batch = decode_alternative<ConsensusMessage, VoteBatch>(message);
    if (!batch) return ForwardingTransport::on_message(peer, channel, message);
    std::erase_if(batch->parts, [](const VotePart& part) { return (part.members & dropped_members) != 0; });
    if (!is_relay_ || batch->parts.empty()) return {};
    const SharedBytes selected = encode_consensus_message(std::move(*batch));
    for (const NodeId producer : producers_) ForwardingTransport::send(producer, channel, selected);
    return {};
  }

 private:
  bool is_relay_;
  std::set<NodeId> producers_;
};

class TrafficDuplicator final : public ForwardingTransport {
 public:
  explicit TrafficDuplicator(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), random_(context.runtime.random) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    constexpr size_t copy_count = 4;
    constexpr size_t history_size_max = 256;
    history_.emplace_back(peer, message);
    if (history_.size() > history_size_max) history_.pop_front();
    bool is_sent = true;
    for (size_t copy = 0; copy < copy_count; ++copy) is_sent &= ForwardingTransport::send(peer, channel, message);
    const auto& [old_peer, old_message] = history_[random_.draw_uint64() % history_.size()];
    ForwardingTransport::send(old_peer, channel, old_message);
    return is_sent;
  }

 private:
  RandomSource& random_;
  std::deque<std::pair<NodeId, SharedBytes>> history_;
};

/// A receiver that trusts the claim before it verifies it would skip the group's true votes.
/// An aggregate from a validator that is not a relay gets it banned, so such a node sends none while it catches up.
class AggregateInflater final : public ForwardingTransport {
 public:
  explicit AggregateInflater(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport),
        scheduler_(context.runtime.scheduler),
        topology_(context.make_topology()),
        self_(context.self),
        voting_key_(context.key_seed) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    // Exceeds the interval at which a node repeats an unanswered request.
    constexpr Duration catch_up_timeout = 2500ms;
    if (!topology_.is_relay(self_) && (has_alternative_tag<ConsensusMessage, HeaderRequest>(*message) ||
                                       has_alternative_tag<ConsensusMessage, FinalityRequest>(*message))) {
      catch_up_deadline_ = scheduler_.get_time() + catch_up_timeout;
    }
    if (auto batch = decode_alternative<ConsensusMessage, VoteBatch>(*message)) {
      if (scheduler_.get_time() < catch_up_deadline_) return true;
      const BlsUncompressedSignature own_signature = voting_key_.sign_uncompressed(batch->digest.bytes);
      batch->parts.clear();
      for (uint32_t group = 0; group < topology_.get_group_count(); ++group) {
        batch->parts.push_back({.group = group, .members = topology_.get_full_mask(group), .signature = own_signature});
      }
      message = encode_consensus_message(std::move(*batch));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

 private:
  Scheduler& scheduler_;
  Topology topology_;
  NodeId self_;
  BlsSigningKey voting_key_;
  TimePoint catch_up_deadline_ = TimePoint::min();
};

}  // namespace

std::unique_ptr<Transport> create_stalling_relay(const FaultContext& context) {
  return std::make_unique<StallingRelay>(context);
}

std::unique_ptr<Transport> create_vote_dropper(const FaultContext& context) {
  return std::make_unique<VoteDropper>(context);
}

std::unique_ptr<Transport> create_traffic_duplicator(const FaultContext& context) {
  return std::make_unique<TrafficDuplicator>(context);
}

std::unique_ptr<Transport> create_aggregate_inflater(const FaultContext& context) {
  return std::make_unique<AggregateInflater>(context);
}

}  // namespace proofledger
