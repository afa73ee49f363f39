#pragma once

// The frames inside a TLS connection, and which of them a peer may send; see docs/internals/network.md.

#include "chain/chain_context.hpp"
#include "runtime/transport.hpp"

namespace proofledger {

/// That of a link with a client, and of a bootstrap link.
inline constexpr uint32_t protocol_version = 2;
/// That of a link between members. It can rise without an upgrade of the clients.
inline constexpr uint32_t node_protocol_version = 7;

constexpr uint32_t get_protocol_version(NodeRole self_role, NodeRole peer_role) {
  return is_member_role(self_role) && is_member_role(peer_role) ? node_protocol_version : protocol_version;
}

/// A value below `hello` is the Channel of a message.
enum class FrameType : uint8_t { hello = 0x80, keepalive = 0x81, error = 0x82 };

constexpr FrameType get_frame_type(Channel channel) {
  return static_cast<FrameType>(channel);
}

/// The payload size as a little-endian 32-bit integer, then the type.
using FrameHeader = std::array<uint8_t, 5>;
FrameHeader make_frame_header(FrameType type, size_t payload_size);

/// Limits the payload of every frame that is not a message.
inline constexpr size_t control_frame_size_max = 1024;

struct Frame {
  FrameType type = FrameType::keepalive;
  Bytes payload;
};

/// A link between two producers has one connection of each kind; any other link has only `control`.
enum class ConnectionKind : uint8_t { control, bulk };
constexpr ConnectionKind get_last_enumerator(ConnectionKind) {
  return ConnectionKind::bulk;
}
ConnectionKind get_connection_kind(Channel channel);

/// The first frame in each direction.
struct Hello {
  /// Stays the first field in every version.
  uint32_t version = protocol_version;
  Hash chain_id;
  /// Only the dialler's value counts.
  ConnectionKind kind = ConnectionKind::control;
  /// Changes whenever the sender restarts or gives up its link to the receiver.
  uint64_t session_id = 0;
};

/// Fails with "version_mismatch", "chain_mismatch" or "malformed".
Result<Hello> decode_hello(ByteSpan payload, const Hash& chain_id, uint32_t expected_version);

/// Truncates `error` to fit an error frame.
Bytes encode_error(const Error& error);
/// Returns the peer's error in printable ASCII.
Error decode_error(ByteSpan payload);

/// What one role may send to another.
struct MessagePolicy {
  /// Bit i allows the Channel with value i. It is 0 if the two roles have no links.
  uint32_t channel_mask = 0;
  size_t size_max = 0;

  /// Fails with "channel_forbidden" or "frame_too_large".
  Status check_message(Channel channel, size_t size) const;
};

MessagePolicy get_message_policy(const ChainContext& chain, NodeRole sender, NodeRole receiver);

/// Splits a byte stream into frames. It checks each header before it allocates the payload.
class FrameDecoder {
 public:
  explicit FrameDecoder(const MessagePolicy& policy) : policy_(policy) {}

  /// Appends the frames that `input` completes. After an error the decoder must not be used.
  Status decode_frames(ByteSpan input, std::vector<Frame>& frames);

 private:
  Status begin_frame();
  Status check_header(FrameType type, size_t size) const;

  MessagePolicy policy_;
  FrameHeader header_{};
  size_t header_size_ = 0;
  size_t payload_size_ = 0;
  Frame frame_;
  bool has_hello_ = false;
};

}  // namespace proofledger
