#include "net/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// RFC 8446, section 5.5, allows 2^24.5 full records under one AES-GCM key; OpenSSL 3.0 does not count them.
constexpr uint64_t key_update_interval_writes = uint64_t{1} << 16;
constexpr long certificate_size_max = 4096;

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "the peer closed the session";
}

/// For calls that fail only if OpenSSL is misused, out of memory or built without an algorithm.
void assert_success(bool is_success, std::string_view operation) {
  PROOFLEDGER_ASSERT(is_success, "OpenSSL failed to {}: {}", operation, take_openssl_error());
}

void install_certificate(SSL_CTX* context, const KeySeed& seed) {
  const std::shared_ptr<EVP_PKEY> key(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, seed.bytes.data(), seed.bytes.size()), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  assert_success(key && certificate, "create a certificate");
  X509_NAME* name = X509_get_subject_name(certificate.get());
  // Peers ignore the name and the validity period, so no clock takes part in authentication.
  assert_success(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, as_byte_span("proofledger").data(), -1, -1, 0) &&
                     X509_set_issuer_name(certificate.get(), name) &&
                     ASN1_TIME_set_string(X509_getm_notBefore(certificate.get()), "700101000000Z") &&
                     ASN1_TIME_set_string(X509_getm_notAfter(certificate.get()), "99991231235959Z") &&
                     X509_set_pubkey(certificate.get(), key.get()) && X509_sign(certificate.get(), key.get(), nullptr),
                 "sign a certificate");
  assert_success(SSL_CTX_use_cert_and_key(context, certificate.get(), key.get(), nullptr, 1), "use a certificate");
}

}  // namespace

TlsContext::TlsContext(const std::optional<KeySeed>& key_seed) : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  assert_success(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                     SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") &&
                     SSL_CTX_set1_groups_list(context, "X25519") && SSL_CTX_set1_sigalgs_list(context, "ed25519") &&
                     SSL_CTX_set_num_tickets(context, 0),
                 "configure TLS 1.3");
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_max_cert_list(context, certificate_size_max);
  // Keys are pinned, so chain validation is skipped. OpenSSL still verifies the handshake signature.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_cert_verify_callback(context, [](X509_STORE_CTX*, void*) { return 1; }, nullptr);
  if (key_seed) install_certificate(context, *key_seed);
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    assert_success(created != nullptr, "create a BIO method");
    BIO_meth_set_write_ex(created, [](BIO* bio, const char* data, size_t size, size_t* written_size) {
      Bytes& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      const ByteSpan bytes = as_byte_span({data, size});
      output.insert(output.end(), bytes.begin(), bytes.end());
      *written_size = size;
      return 1;
    });
    BIO_meth_set_read_ex(created, [](BIO* bio, char* data, size_t size, size_t* read_size) {
      ByteSpan& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *read_size = as_string_view(input).copy(data, size);
      input = input.subspan(*read_size);
      BIO_clear_retry_flags(bio);
      if (*read_size == 0) BIO_set_retry_read(bio);
      return *read_size == 0 ? 0 : 1;
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return created;
  }();
  return method;
}

TlsSession::TlsSession(SSL_CTX* context, bool is_dialler) : ssl_(SSL_new(context), SSL_free) {
  BIO* bio = BIO_new(get_bio_method());
  assert_success(ssl_ && bio != nullptr, "create a session");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  is_dialler ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
}

Status TlsSession::decrypt(ByteSpan ciphertext, const std::function<Status()>& on_handshake,
                           const std::function<Status(ByteSpan)>& on_plaintext) {
  input_ = ciphertext;
  ERR_clear_error();
  if (!is_handshake_complete_) {
    if (const int result = SSL_do_handshake(ssl_.get()); result != 1) return check_result(result);
    is_handshake_complete_ = true;
    PROOFLEDGER_RETURN_IF_ERROR(on_handshake());
  }
  std::array<uint8_t, tls_record_size_max> record;
  for (;;) {
    size_t size = 0;
    const int result = SSL_read_ex(ssl_.get(), record.data(), record.size(), &size);
    if (result != 1) return check_result(result);
    PROOFLEDGER_RETURN_IF_ERROR(on_plaintext({record.data(), size}));
  }
}

Status TlsSession::encrypt(ByteSpan plaintext) {
  if (++write_count_ % key_update_interval_writes == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1) return {};
  return make_error("tls_failed", "TLS encryption failed: {}", take_openssl_error());
}

Result<std::optional<PublicKey>> TlsSession::get_peer_key() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return std::nullopt;
  const EVP_PKEY* key = X509_get0_pubkey(certificate);
  PublicKey public_key;
  size_t size = public_key.bytes.size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      EVP_PKEY_get_raw_public_key(key, public_key.bytes.data(), &size) != 1) {
    return make_error("peer_unknown", "the certificate's key is not an Ed25519 key");
  }
  return public_key;
}

Status TlsSession::check_result(int result) const {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return {};
  return make_error("tls_failed", "TLS failed: {}", take_openssl_error());
}

}  // namespace proofledger
