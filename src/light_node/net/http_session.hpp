#pragma once

#include "net/client_dispatcher.hpp"
#include "net/http.hpp"
#include "net/http_connection_table.hpp"
#include "net/memory_quota.hpp"
#include "net/socket.hpp"

namespace proofledger {

/// What the sessions of one server share.
struct HttpServerContext {
  const HttpLimits limits;
  const HttpSecurity security;
  const HttpHandler handler;
  EventLoop& handler_loop;
  ClientDispatcher& dispatcher;
  /// Null to do handshakes on the sessions' threads.
  JobQueue* handshake_queue = nullptr;
  HttpConnectionTable connections{limits.connection_count_max};
  std::shared_ptr<MemoryQuota> body_quota = std::make_shared<MemoryQuota>(limits.buffered_body_size_max);
  std::shared_ptr<MemoryQuota> response_quota = std::make_shared<MemoryQuota>(limits.buffered_response_size_max);
};

/// Adds the connection to `context`, and serves it on `loop`, one request at a time. Thread-safe.
void start_http_session(EventLoop& loop, TcpSocket socket, ConnectionId id, const std::string& source,
                        HttpServerContext& context);

}  // namespace proofledger
