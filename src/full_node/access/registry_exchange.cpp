#include "access/registry_exchange.hpp"

namespace proofledger {
namespace {

constexpr uint8_t registry_message_tag = 0xF0;
constexpr Duration request_interval = 500ms;

}  // namespace

bool is_registry_message(Channel channel, ByteSpan message) {
  return channel == Channel::membership && !message.empty() && message.front() == registry_message_tag;
}

SharedBytes encode_registry_message(const RegistryMessage& message) {
  Bytes bytes = encode(message);
  bytes.insert(bytes.begin(), registry_message_tag);
  return std::make_shared<const Bytes>(std::move(bytes));
}

Result<RegistryMessage> decode_registry_message(ByteSpan message) {
  return decode<RegistryMessage>(message.subspan(1));
}

RegistryExchange::RegistryExchange(const Runtime& runtime, std::shared_ptr<RegistryWatcher> watcher,
                                   TransportHandler& node, std::function<bool(NodeId)> can_read_all)
    : runtime_(runtime), watcher_(std::move(watcher)), node_(node), can_read_all_(std::move(can_read_all)) {
  runtime_.scheduler.schedule_periodic(request_interval, [this] {
    for (const NodeId holder : holders_) request_later_registry(holder);
  });
}

void RegistryExchange::on_connected(NodeId peer) {
  node_.on_connected(peer);
  if (peer.role != NodeRole::producer) return;
  holders_.insert(peer);
  request_later_registry(peer);
}

void RegistryExchange::on_disconnected(NodeId peer) {
  holders_.erase(peer);
  followers_.erase(peer);
  node_.on_disconnected(peer);
}

Status RegistryExchange::on_message(NodeId peer, Channel channel, ByteSpan message) {
  const bool is_holder = peer.role == NodeRole::producer;
  if (!is_registry_message(channel, message) || (!is_holder && peer.role != NodeRole::client)) {
    return node_.on_message(peer, channel, message);
  }
  const auto decoded = decode_registry_message(message);
  PROOFLEDGER_RETURN_IF_ERROR(decoded);
  if (const auto* signed_registry = std::get_if<SignedRegistry>(&*decoded)) {
    if (watcher_->offer_registry(*signed_registry)) {
      // They answer with their own version, which fetches the registry.
      for (const NodeId follower : followers_) send_message(follower, get_version());
    }
    // A holder would answer a lower version with the same registry again.
    if (!is_holder) send_message(peer, get_version());
    return {};
  }
  const auto& version = std::get<RegistryVersion>(*decoded);
  if (is_holder || can_read_all_(peer)) followers_.insert(peer);
  if (is_holder && version.sequence > get_version().sequence) request_later_registry(peer);
  const TokenRegistry* registry = watcher_->find_sealed_registry();
  const bool has_later_registry = registry != nullptr && registry->seal->authority_key == version.authority_key &&
                                  registry->seal->sequence > version.sequence;
  if (has_later_registry && (is_holder || can_read_all_(peer)) &&
      runtime_.transport.get_queued_size(peer, channel) < signed_registry_size_max) {
    send_message(peer, make_signed_registry(*registry));
  }
  return {};
}

RegistryVersion RegistryExchange::get_version() {
  const TokenRegistry* registry = watcher_->find_sealed_registry();
  if (registry == nullptr) return {};
  return {registry->seal->authority_key, registry->seal->sequence, registry->seal->signature};
}

void RegistryExchange::send_message(NodeId peer, const RegistryMessage& message) {
  std::ignore = runtime_.transport.send(peer, Channel::membership, encode_registry_message(message));
}

void RegistryExchange::request_later_registry(NodeId holder) {
  if (const RegistryVersion version = get_version(); version.sequence != 0) send_message(holder, version);
}

}  // namespace proofledger
