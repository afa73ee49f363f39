#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

/// Hides the other holders' synced heights from the producer once it has ordered a block.
class ReleaseIgnorer final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    has_ordered_ |= channel == Channel::ordering && has_alternative_tag<OrderingMessage, BlockOrder>(*message);
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    auto grant = has_ordered_ && channel == Channel::ordering
                     ? decode_alternative<OrderingMessage, ReleaseGrant>(message)
                     : std::nullopt;
    if (!grant) return ForwardingTransport::on_message(peer, channel, message);
    grant->synced_height = 0;
    return ForwardingTransport::on_message(peer, channel, encode(OrderingMessage(*grant)));
  }

 private:
  bool has_ordered_ = false;
};

}  // namespace

std::unique_ptr<Transport> create_release_ignorer(const FaultContext& context) {
  return std::make_unique<ReleaseIgnorer>(context.runtime.transport);
}

}  // namespace proofledger
