#include "faults/triggered_fault.hpp"

#include "faults/epoch_fault.hpp"
#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

constexpr Duration poll_interval = 20ms;

/// Sits between the fault and the network, and delivers messages directly to the node while `bypass` is set.
class IncomingSwitch final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return bypass != nullptr ? bypass->on_message(peer, channel, message)
                             : ForwardingTransport::on_message(peer, channel, message);
  }

  TransportHandler* bypass = nullptr;
};

/// Sits between the node and the fault. Link events always pass through the fault, so that it knows its peers.
class TriggeredFault final : public ForwardingTransport {
 public:
  TriggeredFault(std::unique_ptr<IncomingSwitch> incoming, std::unique_ptr<Transport> faulty, const Runtime& runtime,
                 std::filesystem::path trigger_file)
      : ForwardingTransport(*faulty), incoming_(std::move(incoming)), faulty_(std::move(faulty)) {
    incoming_->bypass = this;
    runtime.scheduler.schedule_periodic(poll_interval, [this, runtime, trigger_file = std::move(trigger_file)] {
      incoming_->bypass = runtime.file_system.exists(trigger_file) ? nullptr : this;
    });
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    Transport& next = incoming_->bypass != nullptr ? *incoming_ : *faulty_;
    return next.send(peer, channel, std::move(message));
  }

 private:
  std::unique_ptr<IncomingSwitch> incoming_;
  std::unique_ptr<Transport> faulty_;
};

}  // namespace

std::unique_ptr<Transport> create_triggered_fault(const Fault& fault, const FaultContext& context,
                                                  std::filesystem::path trigger_file) {
  const Runtime& runtime = context.runtime;
  auto incoming = std::make_unique<IncomingSwitch>(runtime.transport);
  const Runtime fault_runtime{runtime.scheduler, *incoming,          runtime.file_system,
                              runtime.random,    runtime.cpu_burner, runtime.logger};
  auto faulty = create_epoch_fault(fault, {fault_runtime, context.chain, context.self, context.key_seed});
  return std::make_unique<TriggeredFault>(std::move(incoming), std::move(faulty), runtime, std::move(trigger_file));
}

}  // namespace proofledger
