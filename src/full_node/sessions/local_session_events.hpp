#pragma once

#include <functional>

#include "api/messages.hpp"

namespace proofledger {

/// The handlers of a session without a transport connection. They run from the scheduler, so they may call the service.
struct LocalSessionEvents {
  std::function<void(const ClientResponse&, size_t encoded_size)> on_response;
  /// The token was revoked or has expired. No response follows.
  std::function<void(const Error&)> on_unauthenticated;
};

}  // namespace proofledger
