#include "availability/messages.hpp"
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
};

}  // namespace

std::unique_ptr<Transport> create_height_understater(const FaultContext& context) {
  return std::make_unique<HeightUnderstater>(context);
}

}  // namespace proofledger
