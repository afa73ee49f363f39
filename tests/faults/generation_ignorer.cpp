#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"
#include "membership/messages.hpp"

namespace proofledger {
namespace {

class GenerationIgnorer final : public ForwardingTransport {
 public:
  explicit GenerationIgnorer(const FaultContext& context) : ForwardingTransport(context.runtime.transport) {}

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (channel == Channel::ordering && has_alternative_tag<OrderingMessage, StartGeneration>(message)) return {};
    const auto halt_message =
        channel == Channel::membership ? decode_alternative<MembershipMessage, HaltMessage>(message) : std::nullopt;
    const auto* request = halt_message ? std::get_if<GenerationRequest>(&*halt_message) : nullptr;
    if (request == nullptr) return ForwardingTransport::on_message(peer, channel, message);
    send(peer, channel, encode_halt_message(GenerationAnnouncement{request->operation.start.generation.number}));
    return {};
  }
};

}  // namespace

std::unique_ptr<Transport> create_generation_ignorer(const FaultContext& context) {
  return std::make_unique<GenerationIgnorer>(context);
}

}  // namespace proofledger
