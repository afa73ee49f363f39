#include "net/http_socket.hpp"

#include <openssl/ssl.h>
#include <sys/socket.h>

namespace proofledger {
namespace {

/// The first byte of a TLS connection (RFC 8446, section 5.1). No HTTP method starts with it.
constexpr uint8_t tls_handshake_type = 22;
/// Bounds the ciphertext that waits for a slow reader.
constexpr size_t encryption_size_max = 4 * tls_record_size_max;

}  // namespace

HttpSocket::HttpSocket(TcpSocket socket, SSL_CTX* server_context)
    : socket_(std::move(socket)), server_context_(server_context) {}

std::optional<ByteSpan> HttpSocket::receive_bytes(std::span<uint8_t> buffer) {
  const ssize_t size = ::recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size <= 0) return size < 0 && errno == EAGAIN ? std::optional(ByteSpan()) : std::nullopt;
  SSL_CTX* context = std::exchange(server_context_, nullptr);
  if (context != nullptr && buffer.front() == tls_handshake_type) tls_.emplace(context, /*is_dialler=*/false);
  return buffer.first(static_cast<size_t>(size));
}

bool HttpSocket::decode_bytes(ByteSpan bytes, std::string& input) {
  const auto append_text = [&input](ByteSpan plaintext) {
    input += as_string_view(plaintext);
    return Status();
  };
  const auto end_handshake = [this] {
    has_handshake_ended_ = true;
    return Status();
  };
  return (tls_ ? tls_->decrypt(bytes, end_handshake, append_text) : append_text(bytes)).has_value();
}

HttpSocket::FlushResult HttpSocket::flush_output() {
  while (true) {
    if (const FlushResult result = flush_ciphertext(); result != FlushResult::complete) return result;
    if (output_.empty() || is_in_handshake()) return FlushResult::complete;
    const ByteSpan text = as_byte_span(output_.front());
    if (output_offset_ == text.size()) {
      output_.erase(output_.begin());
      output_offset_ = 0;
    } else if (tls_) {
      const size_t size = std::min(text.size() - output_offset_, encryption_size_max);
      if (!tls_->encrypt(text.subspan(output_offset_, size))) return FlushResult::failed;
      output_offset_ += size;
    } else if (const FlushResult result = send_bytes(text, output_offset_); result != FlushResult::complete) {
      return result;
    }
  }
}

size_t HttpSocket::get_unsent_size() {
  size_t size = tls_ ? tls_->get_output().size() : 0;
  for (const std::string& text : output_) size += text.size();
  return size;
}

void HttpSocket::end_tls() {
  if (has_handshake_ended_) SSL_shutdown(get_tls_handle());
}

HttpSocket::FlushResult HttpSocket::send_bytes(ByteSpan bytes, size_t& offset) {
  while (offset < bytes.size()) {
    const ssize_t size =
        ::send(socket_.native_handle(), &bytes[offset], bytes.size() - offset, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN ? FlushResult::blocked : FlushResult::failed;
    offset += static_cast<size_t>(size);
  }
  return FlushResult::complete;
}

HttpSocket::FlushResult HttpSocket::flush_ciphertext() {
  if (!tls_) return FlushResult::complete;
  const FlushResult result = send_bytes(tls_->get_output(), ciphertext_offset_);
  if (result != FlushResult::complete) return result;
  tls_->get_output() = Bytes();
  ciphertext_offset_ = 0;
  return result;
}

}  // namespace proofledger
