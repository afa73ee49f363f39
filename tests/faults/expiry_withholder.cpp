#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

/// Hides the holders' reports from the producer once it has ordered a block. It then leads without being ready, and
/// only a ready producer submits expiries.
class ExpiryWithholder final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    is_leader_ |= channel == Channel::ordering && has_alternative_tag<OrderingMessage, BlockOrder>(*message);
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (is_leader_ && channel == Channel::ordering && has_alternative_tag<OrderingMessage, HeightReport>(message))
      return {};
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  bool is_leader_ = false;
};

}  // namespace

std::unique_ptr<Transport> create_expiry_withholder(const FaultContext& context) {
  return std::make_unique<ExpiryWithholder>(context.runtime.transport);
}

}  // namespace proofledger
