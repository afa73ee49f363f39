#include "net/raw_peer.hpp"

#include <gtest/gtest.h>

namespace proofledger {

RawPeer::RawPeer(const LoopbackSocket& port, const std::optional<KeySeed>& key_seed)
    : socket_(LoopbackSocket::connect_to(port)), context_(key_seed) {
  process_ciphertext({});
  while (!is_handshake_complete_) {
    const Bytes ciphertext = socket_.read_bytes();
    if (ciphertext.empty()) throw std::runtime_error("the connection closed during the TLS handshake");
    process_ciphertext(ciphertext);
  }
}

void RawPeer::process_ciphertext(ByteSpan ciphertext) {
  std::vector<Frame> frames;
  const auto on_handshake = [this] {
    is_handshake_complete_ = true;
    return Status();
  };
  EXPECT_TRUE(session_.decrypt(ciphertext, on_handshake,
                               [&](ByteSpan bytes) { return decoder_.decode_frames(bytes, frames); }));
  frames_.insert(frames_.end(), frames.begin(), frames.end());
  socket_.write_bytes(std::exchange(session_.get_output(), {}));
}

void RawPeer::send_bytes(ByteSpan plaintext) {
  EXPECT_TRUE(session_.encrypt(plaintext));
  socket_.write_bytes(std::exchange(session_.get_output(), {}));
}

void RawPeer::send_frame(FrameType type, ByteSpan payload) {
  send_bytes(make_frame_header(type, payload.size()));
  if (!payload.empty()) send_bytes(payload);
}

bool RawPeer::exchange_hello(const Hello& hello) {
  send_hello(hello);
  const auto frame = read_frame();
  return frame && frame->type == FrameType::hello;
}

std::optional<Frame> RawPeer::read_frame() {
  while (frames_.empty()) {
    const Bytes ciphertext = socket_.read_bytes();
    if (ciphertext.empty()) return std::nullopt;
    process_ciphertext(ciphertext);
  }
  Frame frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

std::string RawPeer::read_error_code() {
  while (const auto frame = read_frame()) {
    if (frame->type == FrameType::error) return decode_error(frame->payload).code.get_name();
  }
  return "closed";
}

}  // namespace proofledger
