#include "replication/tunnel.hpp"

namespace proofledger {

Result<Tunnel::Frame> Tunnel::decode_frame(ByteSpan bytes) {
  if (bytes.empty()) return make_error("malformed", "replication frame is empty, expected a channel byte");
  return Frame{static_cast<Channel>(bytes.back()), bytes.first(bytes.size() - 1)};
}

Runtime Tunnel::get_runtime() {
  return {runtime_.scheduler, *this, runtime_.file_system, runtime_.random, runtime_.cpu_burner, runtime_.logger};
}

void Tunnel::connect(NodeId peer) {
  if (const auto link = find_link_(peer)) runtime_.transport.connect(*link);
}

void Tunnel::disconnect(NodeId peer) {
  if (const auto link = find_link_(peer)) runtime_.transport.disconnect(*link);
}

bool Tunnel::send(NodeId peer, Channel channel, SharedBytes message) {
  const std::optional<NodeId> link = find_link_(peer);
  if (!link || message->size() >= message_size_max) return false;
  if (channel == Channel::client) return runtime_.transport.send(*link, channel, std::move(message));
  Bytes frame;
  frame.reserve(message->size() + 1);
  frame.assign(message->begin(), message->end());
  frame.push_back(static_cast<uint8_t>(channel));
  return runtime_.transport.send(*link, Channel::replication, std::make_shared<const Bytes>(std::move(frame)));
}

size_t Tunnel::get_queued_size(NodeId peer, Channel /*channel*/) const {
  const std::optional<NodeId> link = find_link_(peer);
  return link ? runtime_.transport.get_queued_size(*link, Channel::replication) : 0;
}

}  // namespace proofledger
