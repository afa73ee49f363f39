#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

namespace proofledger {

/// Issues HTTPS certificates for a cluster that has none from a public authority. Its key exists only in this object.
/// All keys are on P-256, because browsers do not accept Ed25519.
class CertificateAuthority {
 public:
  CertificateAuthority();

  /// Returns the certificate that clients must trust.
  std::string format_certificate_pem() const;
  /// Returns a new certificate for the DNS names or IP addresses `hosts`, followed by its private key.
  std::string issue_server_pem(const std::vector<std::string>& hosts) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

}  // namespace proofledger
