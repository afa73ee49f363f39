#include "availability/messages.hpp"
#include "faults/faults.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

/// Shows the producer its own wall clock in every status, so it stamps and attests by that clock alone.
class TimestampForger final : public ForwardingTransport {
 public:
  explicit TimestampForger(const FaultContext& context)
      : ForwardingTransport(context.runtime.transport), scheduler_(context.runtime.scheduler) {}

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    auto status =
        channel == Channel::ordering ? decode_alternative<OrderingMessage, HolderStatus>(message) : std::nullopt;
    if (!status) return ForwardingTransport::on_message(peer, channel, message);
    status->wall_time_ms = scheduler_.get_wall_time_ms();
    return ForwardingTransport::on_message(peer, channel, encode(OrderingMessage(std::move(*status))));
  }

 private:
  const Scheduler& scheduler_;
};

}  // namespace

std::unique_ptr<Transport> create_timestamp_forger(const FaultContext& context) {
  return std::make_unique<TimestampForger>(context);
}

}  // namespace proofledger
