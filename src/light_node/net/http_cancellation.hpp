#pragma once

#include <stop_token>

#include "net/http.hpp"

namespace proofledger {

/// The target of each HttpResponder that the server passes to its handler.
struct CancellableResponder {
  HttpResponder send_response;
  std::stop_token stop_token;

  void operator()(HttpResponse response) const { send_response(std::move(response)); }
};

/// Returns true if the request has timed out, or its client has closed the connection. The handler must still respond,
/// because a client that has only shut down its output reads the response. Thread-safe.
inline bool is_request_cancelled(const HttpResponder& responder) {
  const auto* target = responder.target<CancellableResponder>();
  return target != nullptr && target->stop_token.stop_requested();
}

}  // namespace proofledger
