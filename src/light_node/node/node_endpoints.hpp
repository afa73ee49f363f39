#pragma once

#include "net/http.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

HttpResponse make_not_ready_response();

/// Serves /v1/status, /v1/absent-members, /v1/trace, /v1/blocks/HEIGHT, /healthz, /servingz, /readyz and /metrics, on
/// the protocol thread.
class NodeEndpoints {
 public:
  struct Dependencies {
    Scheduler& scheduler;
    NodeId self;
    Hash chain_id;
    std::function<NodeStatus()> get_status;
    /// Null for a node that keeps no headers.
    const HeaderStore* header_store = nullptr;
  };

  explicit NodeEndpoints(const Dependencies& dependencies);

  /// An HttpHandler.
  bool handle_request(const HttpRequest& request, const HttpResponder& respond);

 private:
  std::optional<HttpResponse> get_status_response(std::string_view path) const;
  void read_block(std::string_view height_text, bool allows_stale, const HttpResponder& respond);

  Dependencies dependencies_;
  JobQueue& read_queue_;
  size_t queued_read_count_ = 0;
};

}  // namespace proofledger
