#pragma once

#include "net/client_dispatcher.hpp"
#include "net/event_loop.hpp"
#include "net/http.hpp"

namespace proofledger {

/// An HTTP/1.1 server with keep-alive. With a certificate, it serves HTTPS on the same port.
class HttpServer {
 public:
  struct Options {
    std::string address;
    HttpLimits limits;
    HttpSecurity security;
    /// Threads for sockets, TLS and parsing. Twice as many do handshakes. 0 runs all on the handler's loop.
    unsigned thread_count = 0;
  };

  /// Binds the address, and calls `handler` on the thread of `loop`. Destroy the server only after `loop` is shut down.
  static Result<std::unique_ptr<HttpServer>> start(EventLoop& loop, ClientDispatcher& dispatcher,
                                                   const Options& options, HttpHandler handler);
  virtual ~HttpServer() = default;

  /// Ends the server's threads, and closes their connections.
  virtual void shut_down() = 0;
};

}  // namespace proofledger
