#include "consensus/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

class EpochReplayer final : public ForwardingTransport {
 public:
  explicit EpochReplayer(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport),
        earlier_messages_(*context.recorded_messages),
        recorded_messages_(context.recorded_messages) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel == Channel::consensus) {
      if (const auto forwarded = decode_alternative<ConsensusMessage, SignedHeartbeat>(*message)) {
        record_and_replay(peer, {forwarded->heartbeat.view, 0}, message);
      }
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel == Channel::consensus) {
      if (const auto received = decode_alternative<ConsensusMessage, SignedProposal>(message)) {
        record_and_replay(peer, received->proposal.rank, encode_consensus_message(*received));
      }
    }
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  void record_and_replay(NodeId peer, const Rank& rank, SharedBytes message) {
    (*recorded_messages_)[rank] = std::move(message);
    const auto earlier = earlier_messages_.find(rank);
    if (earlier != earlier_messages_.end()) ForwardingTransport::send(peer, Channel::consensus, earlier->second);
  }

  const MessageByRank earlier_messages_;
  std::shared_ptr<MessageByRank> recorded_messages_;
};

}  // namespace

std::unique_ptr<Transport> create_epoch_replayer(const FaultContext& context) {
  return std::make_unique<EpochReplayer>(context);
}

}  // namespace proofledger
