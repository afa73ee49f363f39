#pragma once

#include <chrono>
#include <memory>
#include <string_view>

#include "base/result.hpp"

namespace boost::asio::ssl {
class context;  // NOLINT(readability-identifier-naming): the name is Asio's.
}

namespace proofledger {

/// The certificate, the key and the TLS settings of an HTTPS server, or the trusted authorities of a client.
using HttpsContext = std::shared_ptr<boost::asio::ssl::context>;

/// Fails with "certificate_invalid" unless both are PEM, and the unencrypted key is that of the first certificate.
Result<HttpsContext> create_https_context(std::string_view certificate_chain_pem, std::string_view key_pem);
/// Returns the time until the first certificate of a server's chain expires, or 0 if one has.
std::chrono::seconds get_remaining_validity(const HttpsContext& context);
inline constexpr std::chrono::days certificate_warning_period{14};

/// Trusts only the authorities in `authority_pem`. Fails with "certificate_invalid" unless that is PEM.
Result<HttpsContext> create_https_client_context(std::string_view authority_pem);
/// Trusts the authorities of the system.
HttpsContext create_system_https_client_context();

}  // namespace proofledger
