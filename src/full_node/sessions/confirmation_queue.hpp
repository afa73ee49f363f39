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
    if (!try_acquire_quota(client, cost)) return false;
    host_.confirm_state(add_quota_release(client, cost, std::move(on_done)));
    return true;
  }

  /// The same for IngressHost::certify_state().
  bool push_challenge(NodeId client, size_t cost, const Hash& challenge, CertificateHandler on_done) {
    if (!try_acquire_quota(client, cost)) return false;
    host_.certify_state(challenge, add_quota_release(client, cost, std::move(on_done)));
    return true;
  }

 private:
  bool try_acquire_quota(NodeId client, size_t cost) {
    if (quota_.get_available_count(client) < cost) return false;
    quota_.acquire(client, cost);
    return true;
  }

  template <typename Value>
  std::function<void(Value)> add_quota_release(NodeId client, size_t cost, std::function<void(Value)> on_done) {
    return [this, client, cost, on_done = std::move(on_done)](Value value) {
      quota_.release(client, cost);
      on_done(std::move(value));
    };
  }

  IngressHost& host_;
  FairQuota quota_;
};

}  // namespace proofledger
