#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

class LeaderAccuser final : public ForwardingTransport {
 public:
  explicit LeaderAccuser(const FaultContext& context) : ForwardingTransport(context.runtime.transport) {}

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    if (auto status = decode_status(channel, *message); status && leader_index_ < status->excess_delays_ms.size()) {
      status->excess_delays_ms[leader_index_] = UINT16_MAX;
      message = encode_shared<OrderingMessage>(std::move(*status));
    }
    return ForwardingTransport::send(peer, channel, std::move(message));
  }

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    if (const auto status = decode_status(channel, message); status && status->head) leader_index_ = peer.index;
    return ForwardingTransport::on_message(peer, channel, message);
  }

 private:
  static std::optional<HolderStatus> decode_status(Channel channel, ByteSpan message) {
    return channel == Channel::ordering ? decode_alternative<OrderingMessage, HolderStatus>(message) : std::nullopt;
  }

  uint32_t leader_index_ = UINT32_MAX;
};

}  // namespace

std::unique_ptr<Transport> create_leader_accuser(const FaultContext& context) {
  return std::make_unique<LeaderAccuser>(context);
}

}  // namespace proofledger
