#include "net/frame.hpp"

#include "base/hex.hpp"
#include "chain/certificate.hpp"
#include "net/printable.hpp"
#include "proof/proof.hpp"

namespace proofledger {
namespace {

template <typename... Channels>
constexpr uint32_t make_channel_mask(Channels... channels) {
  return ((1U << static_cast<unsigned>(channels)) | ...);
}

uint32_t get_channel_mask(NodeRole first, NodeRole second) {
  using enum Channel;
  if (first > second) std::swap(first, second);
  const uint32_t common_mask = make_channel_mask(membership);
  if (second == NodeRole::bootstrap) return common_mask;
  if (first == NodeRole::validator && follows_consensus(second)) return common_mask | make_channel_mask(consensus);
  if (first == NodeRole::replica && second == NodeRole::client) return common_mask | make_channel_mask(client);
  if (first != NodeRole::producer) return 0;
  constexpr std::array masks_by_role{make_channel_mask(consensus, ordering, proving, bulk, snapshot),
                                     make_channel_mask(proving),
                                     make_channel_mask(consensus),
                                     make_channel_mask(consensus),
                                     make_channel_mask(client, replication),
                                     make_channel_mask(client, replication)};
  return common_mask | masks_by_role.at(static_cast<size_t>(second));
}

size_t get_message_size_max(const ChainContext& chain, NodeRole sender) {
  if (sender == NodeRole::client || sender == NodeRole::bootstrap) return size_t{1} << 20;
  if (sender != NodeRole::validator && sender != NodeRole::aggregator) return message_size_max;
  const size_t proofs_size = extension_proof_count_max * chain.genesis.proof_profile.proof_size;
  const size_t headers_size = finality_header_count_max * sizeof(BlockHeader);
  // Covers the rest of either message: certificates with their signer bitmaps, and a proposal's headers.
  const size_t margin = (size_t{256} << 10) + chain.membership.validators.size();
  return std::min(message_size_max, std::max(proofs_size, headers_size) + margin);
}

}  // namespace

FrameHeader make_frame_header(FrameType type, size_t payload_size) {
  FrameHeader header{};
  const auto size = static_cast<uint32_t>(payload_size);
  std::memcpy(header.data(), &size, sizeof(size));
  header.back() = static_cast<uint8_t>(type);
  return header;
}

ConnectionKind get_connection_kind(Channel channel) {
  return channel == Channel::bulk || channel == Channel::snapshot ? ConnectionKind::bulk : ConnectionKind::control;
}

Result<Hello> decode_hello(ByteSpan payload, const Hash& chain_id, uint32_t expected_version) {
  Reader reader(payload);
  if (const auto version = reader.read<uint32_t>(); !reader.has_failed() && version != expected_version) {
    return make_error("version_mismatch", "hello has protocol version {}, expected {}", version, expected_version);
  }
  auto hello = decode<Hello>(payload);
  if (hello && hello->chain_id != chain_id) {
    return make_error("chain_mismatch", "hello has chain id {}, expected {}", format_hex(hello->chain_id),
                      format_hex(chain_id));
  }
  return hello;
}

Bytes encode_error(const Error& error) {
  return encode(Error{ErrorCode::from_name(error.code.get_name().substr(0, 64)),
                      error.message.substr(0, control_frame_size_max - 128)});
}

Error decode_error(ByteSpan payload) {
  const auto error = decode<Error>(payload);
  if (!error) return {"malformed", "the peer's error frame is malformed"};
  return {ErrorCode::from_name(make_printable(error->code.get_name())), make_printable(error->message)};
}

Status MessagePolicy::check_message(Channel channel, size_t size) const {
  if (channel > get_last_enumerator(channel) || (channel_mask & make_channel_mask(channel)) == 0) {
    return make_error("channel_forbidden", "channel {} is not allowed between these roles", static_cast<int>(channel));
  }
  if (size > size_max) return make_error("frame_too_large", "message has {} bytes, the limit is {}", size, size_max);
  return {};
}

MessagePolicy get_message_policy(const ChainContext& chain, NodeRole sender, NodeRole receiver) {
  return {get_channel_mask(sender, receiver), get_message_size_max(chain, sender)};
}

Status FrameDecoder::decode_frames(ByteSpan input, std::vector<Frame>& frames) {
  const auto take_input = [&](size_t size_max) {
    const ByteSpan part = input.first(std::min(size_max, input.size()));
    input = input.subspan(part.size());
    return part;
  };
  while (!input.empty()) {
    if (header_size_ < header_.size()) {
      const ByteSpan part = take_input(header_.size() - header_size_);
      std::ranges::copy(part, header_.begin() + header_size_);
      header_size_ += part.size();
      if (header_size_ < header_.size()) break;
      PROOFLEDGER_RETURN_IF_ERROR(begin_frame());
    }
    const ByteSpan part = take_input(payload_size_ - frame_.payload.size());
    frame_.payload.insert(frame_.payload.end(), part.begin(), part.end());
    if (frame_.payload.size() == payload_size_) {
      frames.push_back(std::exchange(frame_, {}));
      header_size_ = 0;
    }
  }
  return {};
}

Status FrameDecoder::begin_frame() {
  Reader reader(header_);
  payload_size_ = reader.read<uint32_t>();
  frame_.type = static_cast<FrameType>(reader.read<uint8_t>());
  PROOFLEDGER_RETURN_IF_ERROR(check_header(frame_.type, payload_size_));
  has_hello_ = has_hello_ || frame_.type == FrameType::hello;
  frame_.payload.reserve(payload_size_);
  return {};
}

Status FrameDecoder::check_header(FrameType type, size_t size) const {
  if (type > FrameType::error) return make_error("frame_malformed", "frame type {} is unknown", static_cast<int>(type));
  if (type != FrameType::error && has_hello_ == (type == FrameType::hello)) {
    return make_error("frame_malformed", "hello must be the first frame, and be sent once");
  }
  if (type < FrameType::hello) return policy_.check_message(static_cast<Channel>(type), size);
  if (size > control_frame_size_max) {
    return make_error("frame_too_large", "control frame has {} bytes, the limit is {}", size, control_frame_size_max);
  }
  return {};
}

}  // namespace proofledger
