#include "net/https_context.hpp"

#include <boost/asio/ssl/context.hpp>

namespace proofledger {
namespace {

namespace ssl = boost::asio::ssl;

HttpsContext create_verifying_context() {
  auto context = std::make_shared<ssl::context>(ssl::context::tls_client);
  context->set_verify_mode(ssl::verify_peer);
  return context;
}

std::chrono::seconds get_certificate_validity(const X509* certificate) {
  int day_count = 0;
  int second_count = 0;
  ASN1_TIME_diff(&day_count, &second_count, nullptr, X509_get0_notAfter(certificate));
  return std::chrono::days(day_count) + std::chrono::seconds(second_count);
}

}  // namespace

Result<HttpsContext> create_https_context(std::string_view certificate_chain_pem, std::string_view key_pem) {
  auto context = std::make_shared<ssl::context>(ssl::context::tls_server);
  SSL_CTX* handle = context->native_handle();
  // Without a callback, OpenSSL asks for the password of an encrypted key on the terminal.
  context->set_password_callback([](size_t, ssl::context::password_purpose) { return std::string(); });
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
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
  return context;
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
