#include "availability/messages.hpp"
#include "consensus/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

class HeightUnderstater final : public ForwardingTransport {
 public:
  explicit HeightUnderstater(const FaultContext& context) : ForwardingTransport(context.runtime.transport) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (channel == Channel::ordering) {
      if (const auto report = decode_alternative<OrderingMessage, HeightReport>(*message)) {
        message = encode_shared<OrderingMessage>(HeightReport{.probe_id = report->probe_id});
      }
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    auto status =
        channel == Channel::consensus ? decode_alternative<ConsensusMessage, ProducerStatus>(message) : std::nullopt;
    if (!status) return ForwardingTransport::on_message(peer, channel, message);
    std::vector<Hash>& digests = status->acknowledgement.digests;
    for (const BallotId& ballot : status->state.ballots) {
      if (digests.size() == acknowledged_ballot_count_max) digests.erase(digests.begin());
      digests.push_back(ballot.digest);
    }
    return ForwardingTransport::on_message(peer, channel, *encode_consensus_message(std::move(*status)));
  }
};

}  // namespace

std::unique_ptr<Transport> create_height_understater(const FaultContext& context) {
  return std::make_unique<HeightUnderstater>(context);
}

}  // namespace proofledger
