#include "net/certificate_authority.hpp"

#include <fmt/format.h>
#include <openssl/ec.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <boost/asio/ip/address.hpp>

#include "base/assert.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

/// Some platforms refuse a server certificate with a longer validity.
constexpr int validity_days = 825;

using Extensions = std::vector<std::pair<int, std::string>>;

std::shared_ptr<EVP_PKEY> generate_key() {
  std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  PROOFLEDGER_ASSERT(key != nullptr, "OpenSSL failed to generate a P-256 key");
  return key;
}

/// A null `issuer` makes the certificate self-signed.
std::shared_ptr<X509> create_certificate(std::string_view role, EVP_PKEY* key, X509* issuer, EVP_PKEY* issuer_key,
                                         Extensions extensions) {
  std::shared_ptr<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  PROOFLEDGER_ASSERT(certificate != nullptr, "OpenSSL failed to allocate a certificate");
  if (issuer == nullptr) issuer = certificate;
  const uint64_t serial_number = get_native_random_source().draw_uint64() | 1;
  // A trust store finds an issuer by name, so the authorities of two clusters need different ones.
  const std::string name = fmt::format("proofledger {} {:016x}", role, serial_number);
  bool is_success = X509_set_version(certificate, X509_VERSION_3) &&
                    ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) &&
                    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                               as_byte_span(name).data(), -1, -1, 0) &&
                    X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
                    X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
                    X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days - 2, 0, nullptr) &&
                    X509_set_pubkey(certificate, key);

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  extensions.emplace(extensions.begin(), NID_subject_key_identifier, "hash");
  for (const auto& [identifier, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()),
                                                    X509_EXTENSION_free);
    is_success = is_success && extension && X509_add_ext(certificate, extension.get(), -1);
  }
  is_success = is_success && X509_sign(certificate, issuer_key, EVP_sha256()) > 0;
  PROOFLEDGER_ASSERT(is_success, "OpenSSL failed to create the certificate {}", name);
  return owner;
}

/// `key` may be null.
std::string format_pem(X509* certificate, EVP_PKEY* key) {
  const std::shared_ptr<BIO> output(BIO_new(BIO_s_mem()), BIO_free);
  const bool is_success =
      output && PEM_write_bio_X509(output.get(), certificate) &&
      (key == nullptr || PEM_write_bio_PrivateKey(output.get(), key, nullptr, nullptr, 0, nullptr, nullptr));
  PROOFLEDGER_ASSERT(is_success, "OpenSSL failed to encode a certificate");
  char* data = nullptr;
  const long size = BIO_get_mem_data(output.get(), &data);
  return {data, static_cast<size_t>(size)};
}

std::string format_alternative_names(const std::vector<std::string>& hosts) {
  std::vector<std::string> names;
  for (const std::string& host : hosts) {
    boost::system::error_code error;
    std::ignore = boost::asio::ip::make_address(host, error);
    names.push_back((error ? "DNS:" : "IP:") + host);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

}  // namespace

CertificateAuthority::CertificateAuthority()
    : key_(generate_key()),
      certificate_(create_certificate(
          "authority", key_.get(), nullptr, key_.get(),
          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}})) {}

std::string CertificateAuthority::format_certificate_pem() const {
  return format_pem(certificate_.get(), nullptr);
}

std::string CertificateAuthority::issue_server_pem(const std::vector<std::string>& hosts) const {
  const auto key = generate_key();
  const auto certificate = create_certificate("server", key.get(), certificate_.get(), key_.get(),
                                              {{NID_basic_constraints, "critical,CA:FALSE"},
                                               {NID_key_usage, "critical,digitalSignature"},
                                               {NID_ext_key_usage, "serverAuth"},
                                               {NID_authority_key_identifier, "keyid:always"},
                                               {NID_subject_alt_name, format_alternative_names(hosts)}});
  return format_pem(certificate.get(), key.get());
}

}  // namespace proofledger
