#pragma once

#include "net/client_dispatcher.hpp"
#include "net/http.hpp"
#include "net/memory_quota.hpp"
#include "net/socket.hpp"

namespace proofledger {

/// What the sessions of one server share.
struct HttpServerContext {
  const HttpLimits limits;
  const HttpSecurity security;
  const HttpHandler handler;
  ClientDispatcher& dispatcher;
  std::shared_ptr<MemoryQuota> body_quota = std::make_shared<MemoryQuota>(limits.buffered_body_size_max);
  std::shared_ptr<MemoryQuota> response_quota = std::make_shared<MemoryQuota>(limits.buffered_response_size_max);
};

/// One connection, which handles one request at a time. Its pending operations keep it alive. All calls are on the
/// thread of its loop.
class HttpSession {
 public:
  struct Events {
    /// At most once a second.
    Callback on_active;
    /// At most once, when HttpSecurity::check_header accepts a request.
    Callback on_authenticated;
    Callback on_closed;
  };

  static std::shared_ptr<HttpSession> create(EventLoop& loop, TcpSocket socket, std::string source,
                                             HttpServerContext& context, Events events);
  virtual ~HttpSession() = default;

  virtual void start() = 0;
  virtual void close() = 0;
};

}  // namespace proofledger
