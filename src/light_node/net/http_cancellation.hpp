#pragma once

#include <utility>

#include "net/http.hpp"

namespace proofledger {

/// Whether a request has timed out, or its client has closed the connection. The handler must still respond, because a
/// client that has only shut down its output reads the response. Used on the handler's thread.
struct RequestCancellation {
  bool is_cancelled = false;
  /// Another token needs the connection, so a request that only waits for events should respond now.
  bool is_preempted = false;
  /// Optional. Runs at the first of the two. Any thread may destroy it.
  std::function<void()> on_cancelled;

  void cancel_request() {
    is_cancelled = true;
    if (on_cancelled) std::exchange(on_cancelled, {})();
  }

  void preempt_request() {
    is_preempted = true;
    if (on_cancelled) std::exchange(on_cancelled, {})();
  }
};

/// The target of each HttpResponder that the server passes to its handler.
struct CancellableResponder {
  HttpResponder send_response;
  std::shared_ptr<RequestCancellation> cancellation = std::make_shared<RequestCancellation>();

  void operator()(HttpResponse response) const { send_response(std::move(response)); }
};

/// Returns null if the request cannot be cancelled.
inline RequestCancellation* find_cancellation(const HttpResponder& responder) {
  const auto* target = responder.target<CancellableResponder>();
  return target != nullptr ? target->cancellation.get() : nullptr;
}

inline bool is_request_cancelled(const HttpResponder& responder) {
  const RequestCancellation* cancellation = find_cancellation(responder);
  return cancellation != nullptr && cancellation->is_cancelled;
}

}  // namespace proofledger
