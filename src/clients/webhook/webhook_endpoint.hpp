#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace proofledger {

struct WebhookEndpointOptions {
  std::string url;
  std::vector<Bytes> secrets;
  /// The authorities of the receiver's certificate. Empty for those of the system.
  std::filesystem::path ca_file;
  /// For a host other than the loopback, which always may have http://.
  bool allows_plain_http = false;
  Duration request_timeout = 30s;
};

struct DeliveryFailure {
  /// It never has the URL, which may contain a credential.
  std::string cause;
  /// From the header Retry-After.
  Duration retry_delay{};
  /// The receiver has answered 410, and so wants no further request.
  bool is_gone = false;
};

/// Posts signed requests over one kept connection. It follows no redirect. Not thread-safe.
class WebhookEndpoint {
 public:
  /// Connects to nothing yet. Fails with "usage_invalid".
  static Result<WebhookEndpoint> create(WebhookEndpointOptions options);

  /// Returns nothing for a 2xx response.
  std::optional<DeliveryFailure> post_message(std::string_view message_id, const std::string& body);

 private:
  explicit WebhookEndpoint(WebhookEndpointOptions options);

  WebhookEndpointOptions options_;
  std::unique_ptr<void, void (*)(void*)> handle_;
};

}  // namespace proofledger
