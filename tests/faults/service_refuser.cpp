#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/recovery_answers.hpp"

namespace proofledger {
namespace {

/// It does not even answer BlockMissing, so each request to it costs the requester a timeout.
class ServiceRefuser final : public ForwardingTransport {
 public:
  explicit ServiceRefuser(const FaultContext& context) : ForwardingTransport(context.runtime.transport) {}

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    const bool is_request =
        channel == Channel::ordering && (has_alternative_tag<OrderingMessage, BlockRequest>(message) ||
                                         has_alternative_tag<OrderingMessage, ManifestRequest>(message));
    return is_request ? Status() : ForwardingTransport::on_message(peer, channel, message);
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    return is_recovery_answer(channel, *message) || ForwardingTransport::send(peer, channel, std::move(message));
  }
};

}  // namespace

std::unique_ptr<Transport> create_service_refuser(const FaultContext& context) {
  return std::make_unique<ServiceRefuser>(context);
}

}  // namespace proofledger
