#pragma once

// TLS 1.3 without I/O: ciphertext goes in and out as bytes, so a caller can move many records in one system call.

#include <openssl/bio.h>

#include <functional>
#include <memory>
#include <optional>

#include "base/result.hpp"
#include "crypto/ed25519.hpp"

namespace proofledger {

inline constexpr size_t tls_record_size_max = 16384;

/// The TLS settings and the self-signed Ed25519 certificate of a process. Thread-safe.
class TlsContext {
 public:
  /// Without `key_seed` there is no certificate, and sessions can only dial.
  explicit TlsContext(const std::optional<KeySeed>& key_seed);

 private:
  friend class TlsSession;
  std::shared_ptr<SSL_CTX> context_;
};

/// One end of a connection. The handshake proves that the peer holds the key of its certificate, and checks nothing
/// else: the caller must compare get_peer_key() with the key that it trusts.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, bool is_dialler) : TlsSession(context.context_.get(), is_dialler) {}
  /// For HTTPS, whose versions and certificate checks are those of `context`.
  TlsSession(SSL_CTX* context, bool is_dialler);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// Consumes all of `ciphertext`, which may be empty to start the handshake. It calls `on_handshake` once, and after
  /// that `on_plaintext` for each record. It stops at their first error and returns it, or fails with "tls_failed".
  Status decrypt(ByteSpan ciphertext, const std::function<Status()>& on_handshake,
                 const std::function<Status(ByteSpan)>& on_plaintext);
  /// Appends records to the output. The handshake must be complete.
  Status encrypt(ByteSpan plaintext);
  /// The ciphertext to send. The caller removes what it sends.
  Bytes& get_output() { return output_; }

  SSL* get_handle() const { return ssl_.get(); }
  /// Returns the key of the peer's certificate, or nothing if it sent none.
  Result<std::optional<PublicKey>> get_peer_key() const;

 private:
  static const BIO_METHOD* get_bio_method();
  Status check_result(int result) const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  ByteSpan input_;
  Bytes output_;
  bool is_handshake_complete_ = false;
  uint64_t write_count_ = 0;
};

}  // namespace proofledger
