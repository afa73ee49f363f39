#pragma once

#include "runtime/runtime.hpp"

namespace proofledger {

/// Carries the channels of holders over a client's link, so that a replica and a holder use the same fetchers and
/// servers as two holders. A frame of Channel::replication is a message, followed by the byte of its own channel.
class Tunnel final : public Transport {
 public:
  struct Frame {
    Channel channel{};
    ByteSpan message;
  };
  /// Returns the link that the users of the tunnel know as `peer`, if it exists.
  using LinkResolver = std::function<std::optional<NodeId>(NodeId peer)>;

  Tunnel(const Runtime& runtime, LinkResolver find_link) : runtime_(runtime), find_link_(std::move(find_link)) {}

  /// The channel of the result may be none of Channel's enumerators.
  static Result<Frame> decode_frame(ByteSpan bytes);
  /// Returns the runtime of the constructor, with this transport.
  Runtime get_runtime();

  void start(TransportHandler& handler) override { runtime_.transport.start(handler); }
  void connect(NodeId peer) override;
  void disconnect(NodeId peer) override;
  bool send(NodeId peer, Channel channel, SharedBytes message) override;
  size_t get_queued_size(NodeId peer, Channel channel) const override;

 private:
  Runtime runtime_;
  LinkResolver find_link_;
};

}  // namespace proofledger
