#include "faults/epoch_fault.hpp"

#include <deque>

#include "faults/forwarding_transport.hpp"

namespace proofledger {
namespace {

/// Lies below one instance of the fault. The timers of an earlier epoch's instance go on, so its messages are dropped.
class Outlet final : public ForwardingTransport {
 public:
  using ForwardingTransport::ForwardingTransport;

  void start(TransportHandler& handler) override { fault_handler = &handler; }
  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    return is_open && ForwardingTransport::send(peer, channel, std::move(message));
  }

  TransportHandler* fault_handler = nullptr;
  bool is_open = true;
};

/// Lies above one instance of the fault, and likewise drops the events of an earlier epoch's instance.
class Inlet final : public TransportHandler {
 public:
  Inlet(const Outlet& outlet, TransportHandler& node) : outlet_(outlet), node_(node) {}

  void on_connected(NodeId peer) override { node_.on_connected(peer); }
  void on_disconnected(NodeId peer) override { node_.on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return outlet_.is_open ? node_.on_message(peer, channel, message) : Status();
  }

 private:
  const Outlet& outlet_;
  TransportHandler& node_;
};

class EpochFault final : public ForwardingTransport {
 public:
  EpochFault(const Fault& fault, FaultContext context, FaultContextEditor edit_context)
      : ForwardingTransport(context.runtime.transport),
        fault_(fault),
        context_(std::move(context)),
        edit_context_(std::move(edit_context)) {}

  void start(TransportHandler& handler) override {
    node_ = &handler;
    if (Instance* instance = find_instance()) start_instance(*instance);
    ForwardingTransport::start(handler);
  }

  void set_membership(const std::shared_ptr<const ChainContext>& chain) override {
    ForwardingTransport::set_membership(chain);
    if (!instances_.empty()) instances_.back().outlet.is_open = false;
    if (chain->find_member(SigningKey(context_.key_seed).get_public_key()) != context_.self) return;
    const Runtime& runtime = context_.runtime;
    Instance& instance = instances_.emplace_back(Instance{chain, Outlet(runtime.transport)});
    FaultContext context{
        {runtime.scheduler, instance.outlet, runtime.file_system, runtime.random, runtime.cpu_burner, runtime.logger},
        *chain,
        context_.self,
        context_.key_seed};
    context.recorded_messages = context_.recorded_messages;
    if (edit_context_) edit_context_(context);
    instance.fault = fault_.create_transport(context);
    if (node_ != nullptr) start_instance(instance);
  }

  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    Instance* instance = find_instance();
    return instance != nullptr ? instance->fault->send(peer, channel, std::move(message))
                               : ForwardingTransport::send(peer, channel, std::move(message));
  }

  void on_connected(NodeId peer) override { get_handler().on_connected(peer); }
  void on_disconnected(NodeId peer) override { get_handler().on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return get_handler().on_message(peer, channel, message);
  }

 private:
  struct Instance {
    std::shared_ptr<const ChainContext> chain;
    Outlet outlet;
    std::unique_ptr<Inlet> inlet;
    std::unique_ptr<Transport> fault;
  };

  Instance* find_instance() {
    return !instances_.empty() && instances_.back().outlet.is_open ? &instances_.back() : nullptr;
  }

  void start_instance(Instance& instance) const {
    instance.inlet = std::make_unique<Inlet>(instance.outlet, *node_);
    instance.fault->start(*instance.inlet);
  }

  TransportHandler& get_handler() {
    const Instance* instance = find_instance();
    return instance != nullptr ? *instance->outlet.fault_handler : *node_;
  }

  const Fault fault_;
  const FaultContext context_;
  const FaultContextEditor edit_context_;
  TransportHandler* node_ = nullptr;
  std::deque<Instance> instances_;
};

}  // namespace

std::unique_ptr<Transport> create_epoch_fault(const Fault& fault, const FaultContext& context,
                                              FaultContextEditor edit_context) {
  return std::make_unique<EpochFault>(fault, context, std::move(edit_context));
}

}  // namespace proofledger
