// Aggregators that withhold, delay or falsify what they pass on, and a validator that makes their sums overlap.

#include <set>

#include "consensus/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

/// Withholds the messages of type `Message`, but for the first `sent_count` of every `sent_count + dropped_count` that
/// one peer would get.
template <typename Message>
class MessageDropper final : public ForwardingTransport {
 public:
  MessageDropper(const FaultContext& context, uint64_t sent_count, uint64_t dropped_count)
      : ForwardingTransport(context.runtime.transport), sent_count_(sent_count), dropped_count_(dropped_count) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    const bool is_dropped = channel == Channel::consensus && has_alternative_tag<ConsensusMessage, Message>(*message) &&
                            message_counts_[peer]++ % (sent_count_ + dropped_count_) >= sent_count_;
    return is_dropped || ForwardingTransport::send(peer, channel, std::move(message));
  }

 private:
  uint64_t sent_count_;
  uint64_t dropped_count_;
  std::map<NodeId, uint64_t> message_counts_;
};

class SumDelayer final : public ForwardingTransport {
 public:
  explicit SumDelayer(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), scheduler_(context.runtime.scheduler) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel != Channel::consensus || !has_alternative_tag<ConsensusMessage, VoteSum>(*message))
      return ForwardingTransport::send(peer, channel, std::move(message));
    scheduler_.schedule(300ms, [this, peer, channel, message] { ForwardingTransport::send(peer, channel, message); });
    return true;
  }

 private:
  Scheduler& scheduler_;
};

class SumInflater final : public ForwardingTransport {
 public:
  explicit SumInflater(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), chain_(context.chain) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    auto sum = channel == Channel::consensus ? decode_alternative<ConsensusMessage, VoteSum>(*message) : std::nullopt;
    if (!sum) return ForwardingTransport::send(peer, channel, std::move(message));
    sum->signers.clear();
    for (size_t index = 0; index < chain_.membership.validators.size(); ++index) {
      if (!chain_.membership.validators[index].is_vacant()) sum->signers.push_back(static_cast<uint16_t>(index));
    }
    return ForwardingTransport::send(peer, channel, encode_consensus_message(std::move(*sum)));
  }

 private:
  const ChainContext& chain_;
};

class MultipleVoter final : public ForwardingTransport {
 public:
  explicit MultipleVoter(const FaultContext& context) : ForwardingTransport(context.runtime.transport) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (peer.role != NodeRole::aggregator || channel != Channel::consensus)
      return ForwardingTransport::send(peer, channel, std::move(message));
    // The node pings each aggregator that it has a link to.
    if (has_alternative_tag<ConsensusMessage, Ping>(*message)) {
      aggregators_.insert(peer);
      ForwardingTransport::send(peer, channel, encode_consensus_message(SyncRequest{}));
    }
    if (!has_alternative_tag<ConsensusMessage, VoteBatch>(*message))
      return ForwardingTransport::send(peer, channel, std::move(message));
    for (const NodeId aggregator : aggregators_) ForwardingTransport::send(aggregator, channel, message);
    return true;
  }

 private:
  std::set<NodeId> aggregators_;
};

}  // namespace

std::unique_ptr<Transport> create_multiple_voter(const FaultContext& context) {
  return std::make_unique<MultipleVoter>(context);
}

std::unique_ptr<Transport> create_sum_dropper(const FaultContext& context) {
  return std::make_unique<MessageDropper<VoteSum>>(context, 0, 1);
}

std::unique_ptr<Transport> create_sum_delayer(const FaultContext& context) {
  return std::make_unique<SumDelayer>(context);
}

std::unique_ptr<Transport> create_proposal_withholder(const FaultContext& context) {
  return std::make_unique<MessageDropper<SignedProposal>>(context, 6, 2);
}

std::unique_ptr<Transport> create_sum_inflater(const FaultContext& context) {
  return std::make_unique<SumInflater>(context);
}

}  // namespace proofledger
