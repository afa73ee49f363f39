#pragma once

#include "sessions/client_service.hpp"
#include "sessions/fair_quota.hpp"

namespace proofledger {

/// Holds requests while the host confirms that its state is current, and bounds their memory.
class ConfirmationQueue {
 public:
  ConfirmationQueue(IngressHost& host, FairQuota quota) : host_(host), quota_(std::move(quota)) {}

  /// See IngressHost::confirm_state(). Returns false, and drops `on_done`, if `cost` exceeds the share of `client`.
  bool push_request(NodeId client, size_t cost, std::function<void(bool is_confirmed)> on_done) {
    if (quota_.get_available_count(client) < cost) return false;
    quota_.acquire(client, cost);
    host_.confirm_state([this, client, cost, on_done = std::move(on_done)](bool is_confirmed) {
      quota_.release(client, cost);
      on_done(is_confirmed);
    });
    return true;
  }

 private:
  IngressHost& host_;
  FairQuota quota_;
};

}  // namespace proofledger
