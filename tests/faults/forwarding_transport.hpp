#pragma once

#include "base/codec.hpp"
#include "chain/bootstrap_link.hpp"
#include "runtime/transport.hpp"

namespace proofledger {

/// Passes every call to the inner transport and every event to the node. A fault overrides what it changes.
class ForwardingTransport : public Transport, public BootstrapLink, public TransportHandler {
 public:
  explicit ForwardingTransport(Transport& inner) : inner_(inner) {}

  void start(TransportHandler& handler) override {
    handler_ = &handler;
    inner_.start(*this);
  }
  void connect(NodeId peer) override { inner_.connect(peer); }
  void disconnect(NodeId peer) override { inner_.disconnect(peer); }
  bool send(NodeId peer, Channel channel, SharedBytes message) override {
    return inner_.send(peer, channel, std::move(message));
  }
  size_t get_queued_size(NodeId peer, Channel channel) const override { return inner_.get_queued_size(peer, channel); }
  void set_membership(const std::shared_ptr<const ChainContext>& chain) override { inner_.set_membership(chain); }
  std::optional<PublicKey> find_bootstrap_key() const override {
    return dynamic_cast<const BootstrapLink&>(inner_).find_bootstrap_key();
  }
  void add_bootstrap_address(const std::string& address) override {
    dynamic_cast<BootstrapLink&>(inner_).add_bootstrap_address(address);
  }

  void on_connected(NodeId peer) override { handler_->on_connected(peer); }
  void on_disconnected(NodeId peer) override { handler_->on_disconnected(peer); }
  Status on_message(NodeId peer, Channel channel, ByteSpan message) override {
    return handler_->on_message(peer, channel, message);
  }

 private:
  Transport& inner_;
  TransportHandler* handler_ = nullptr;
};

/// Returns true if `message` has the tag of the alternative `Alternative` of `Variant`.
template <typename Variant, typename Alternative>
bool has_alternative_tag(ByteSpan message) {
  return !message.empty() && message.front() == boost::mp11::mp_find<Variant, Alternative>::value;
}

/// Decodes `message` if it is the alternative `Alternative` of `Variant`. Other alternatives cost one comparison.
template <typename Variant, typename Alternative>
std::optional<Alternative> decode_alternative(ByteSpan message) {
  if (!has_alternative_tag<Variant, Alternative>(message)) return std::nullopt;
  auto value = decode<Alternative>(message.subspan(1));
  return value ? std::optional(std::move(*value)) : std::nullopt;
}

}  // namespace proofledger
