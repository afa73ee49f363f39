#include "net/https_context.hpp"

#include <openssl/core_names.h>
#include <openssl/rand.h>
#include <sodium/randombytes.h>

#include <boost/asio/ssl/context.hpp>

#include "crypto/hash.hpp"

namespace proofledger {
namespace {

namespace ssl = boost::asio::ssl;

HttpsContext create_verifying_context() {
  auto context = std::make_shared<ssl::context>(ssl::context::tls_client);
  context->set_verify_mode(ssl::verify_peer);
  return context;
}

struct TicketKeys {
  Hash cipher_key;
  Hash mac_key;
};

struct ServerContext : ssl::context {
  ServerContext() : ssl::context(ssl::context::tls_server) {}

  /// These follow from the private key, so tickets outlive a restart, and work at every node with that certificate.
  TicketKeys tls_1_3_keys;
  /// These are random: TLS 1.2 resumes without a key exchange, so its tickets expose the traffic of their sessions.
  TicketKeys tls_1_2_keys;
};

int get_context_index() {
  static const int index = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return index;
}

/// Returns -1 for a failure, and 2 to replace an accepted ticket, which a client uses once.
int select_ticket_keys(SSL* session, unsigned char* key_name, unsigned char* iv, EVP_CIPHER_CTX* cipher,
                       EVP_MAC_CTX* mac, int is_encrypting) {
  static const EVP_CIPHER* const algorithm = EVP_CIPHER_fetch(nullptr, "AES-256-CBC", nullptr);
  constexpr size_t key_name_size = 16;
  const auto& context =
      *static_cast<const ServerContext*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(session), get_context_index()));
  const TicketKeys& keys = SSL_version(session) == TLS1_3_VERSION ? context.tls_1_3_keys : context.tls_1_2_keys;
  if (is_encrypting != 0) {
    std::fill_n(key_name, key_name_size, 0);
    if (RAND_bytes(iv, EVP_CIPHER_get_iv_length(algorithm)) != 1) return -1;
  }
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_end()};
  if (EVP_CipherInit_ex(cipher, algorithm, nullptr, keys.cipher_key.bytes.data(), iv, is_encrypting) != 1 ||
      EVP_MAC_init(mac, keys.mac_key.bytes.data(), keys.mac_key.bytes.size(), parameters.data()) != 1) {
    return -1;
  }
  return is_encrypting != 0 ? 1 : 2;
}

TicketKeys derive_ticket_keys(ByteSpan secret) {
  return {hash_bytes(HashDomain("proofledger ticket cipher"), secret),
          hash_bytes(HashDomain("proofledger ticket mac"), secret)};
}

void enable_tickets(ServerContext& context, std::string_view key_pem) {
  Hash random_secret;
  randombytes_buf(random_secret.bytes.data(), random_secret.bytes.size());
  context.tls_1_2_keys = derive_ticket_keys(random_secret.bytes);
  context.tls_1_3_keys = derive_ticket_keys(as_byte_span(key_pem));
  SSL_CTX* handle = context.native_handle();
  SSL_CTX_set_ex_data(handle, get_context_index(), &context);
  SSL_CTX_set_tlsext_ticket_key_evp_cb(handle, select_ticket_keys);
  SSL_CTX_set_num_tickets(handle, 1);
}

std::chrono::seconds get_certificate_validity(const X509* certificate) {
  int day_count = 0;
  int second_count = 0;
  ASN1_TIME_diff(&day_count, &second_count, nullptr, X509_get0_notAfter(certificate));
  return std::chrono::days(day_count) + std::chrono::seconds(second_count);
}

}  // namespace

Result<HttpsContext> create_https_context(std::string_view certificate_chain_pem, std::string_view key_pem) {
  auto context = std::make_shared<ServerContext>();
  SSL_CTX* handle = context->native_handle();
  // Without a callback, OpenSSL asks for the password of an encrypted key on the terminal.
  context->set_password_callback([](size_t, ssl::context::password_purpose) { return std::string(); });
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(handle, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION);
  enable_tickets(*context, key_pem);
  boost::system::error_code error;
  if (context->use_certificate_chain(boost::asio::buffer(certificate_chain_pem), error)) {
    return make_error("certificate_invalid", "the certificate is not in PEM format: {}", error.message());
  }
  if (context->use_private_key(boost::asio::buffer(key_pem), ssl::context::pem, error) ||
      SSL_CTX_check_private_key(handle) != 1) {
    return make_error("certificate_invalid", "the key is not the certificate's, unencrypted and in PEM format");
  }
  if (!SSL_CTX_set_min_proto_version(handle, TLS1_2_VERSION) ||
      !SSL_CTX_set_cipher_list(handle, "ECDHE+AESGCM:ECDHE+CHACHA20")) {
    return make_error("tls_failed", "OpenSSL lacks TLS 1.2 with ECDHE and an AEAD cipher");
  }
  return HttpsContext(std::move(context));
}

std::chrono::seconds get_remaining_validity(const HttpsContext& context) {
  std::chrono::seconds validity = get_certificate_validity(SSL_CTX_get0_certificate(context->native_handle()));
  STACK_OF(X509)* issuers = nullptr;
  SSL_CTX_get0_chain_certs(context->native_handle(), static_cast<void*>(&issuers));
  for (int index = 0; index < sk_X509_num(issuers); ++index) {
    validity = std::min(validity, get_certificate_validity(sk_X509_value(issuers, index)));
  }
  return std::max(validity, std::chrono::seconds(0));
}

Result<HttpsContext> create_https_client_context(std::string_view authority_pem) {
  HttpsContext context = create_verifying_context();
  boost::system::error_code error;
  if (authority_pem.empty() || context->add_certificate_authority(boost::asio::buffer(authority_pem), error)) {
    return make_error("certificate_invalid", "the authority's certificate is not in PEM format");
  }
  return context;
}

HttpsContext create_system_https_client_context() {
  HttpsContext context = create_verifying_context();
  context->set_default_verify_paths();
  return context;
}

}  // namespace proofledger
