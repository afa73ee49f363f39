#pragma once

#include "net/socket.hpp"
#include "net/tls.hpp"

namespace proofledger {

/// A non-blocking connection, with or without TLS. It holds no buffer while it is idle. Its owner waits for the
/// readiness of get_socket().
class HttpSocket {
 public:
  enum class FlushResult : uint8_t { complete, blocked, failed };

  static constexpr size_t read_size_max = size_t{64} << 10;

  /// With `server_context`, which must outlive the socket, the first received byte selects TLS or plain text.
  explicit HttpSocket(TcpSocket socket, SSL_CTX* server_context = nullptr);

  TcpSocket& get_socket() { return socket_; }
  /// Returns null without TLS.
  SSL* get_tls_handle() const { return tls_ ? tls_->get_handle() : nullptr; }
  /// Makes this end a TLS client. The next decode_bytes() starts the handshake.
  void start_client_tls(SSL_CTX* context) { tls_.emplace(context, /*is_dialler=*/true); }

  /// Returns the part of `buffer` that it has filled, which may be empty, or nothing if the input has ended.
  std::optional<ByteSpan> receive_bytes(std::span<uint8_t> buffer);
  /// Appends the plaintext of received bytes to `input`, and may leave output to flush. Returns false if TLS has ended
  /// or failed. It does not use the socket, so another thread may call it while no other method runs.
  bool decode_bytes(ByteSpan bytes, std::string& input);
  bool is_in_handshake() const { return tls_ && !has_handshake_ended_; }
  void queue_output(std::string text) { output_.push_back(std::move(text)); }
  /// Sends as much as the kernel accepts. Queued text waits for the end of a handshake, which is not `blocked`.
  FlushResult flush_output();
  size_t get_unsent_size();
  /// Queues a TLS close_notify. All queued text must have been flushed.
  void end_tls();

 private:
  /// Advances `offset` over the bytes that it sends.
  FlushResult send_bytes(ByteSpan bytes, size_t& offset);
  FlushResult flush_ciphertext();

  TcpSocket socket_;
  /// Null after the first byte.
  SSL_CTX* server_context_;
  std::optional<TlsSession> tls_;
  bool has_handshake_ended_ = false;
  std::vector<std::string> output_;
  /// In the first element of `output_`.
  size_t output_offset_ = 0;
  size_t ciphertext_offset_ = 0;
};

}  // namespace proofledger
