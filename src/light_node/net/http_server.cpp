#include "net/http_server.hpp"

#include <thread>

#include "net/connection_quota.hpp"
#include "net/http_session.hpp"

namespace proofledger {
namespace {

/// The listener's thread keeps the list of sessions.
class ThreadedHttpServer final : public HttpServer {
 public:
  ThreadedHttpServer(EventLoop& handler_loop, ClientDispatcher& dispatcher, const Options& options, HttpHandler handler)
      : context_{options.limits, options.security, std::move(handler), dispatcher},
        loops_(options.thread_count),
        listener_loop_(loops_.empty() ? handler_loop : loops_.front()),
        quota_(options.limits.connection_count_max) {}
  ~ThreadedHttpServer() override { shut_down(); }

  Status listen(const std::string& address) {
    auto listener = Listener::open(listener_loop_, address);
    PROOFLEDGER_RETURN_IF_ERROR(listener);
    listener_ = std::move(*listener);
    listener_->start(
        [this]() -> EventLoop& { return loops_.empty() ? listener_loop_ : loops_[next_id_ % loops_.size()]; },
        std::bind_front(&ThreadedHttpServer::accept_socket, this));
    for (EventLoop& loop : loops_) {
      threads_.emplace_back([&loop] {
        set_thread_name("http");
        loop.run();
      });
    }
    return {};
  }

  void shut_down() override {
    for (EventLoop& loop : loops_) loop.stop();
    for (std::thread& thread : std::exchange(threads_, {})) thread.join();
    for (EventLoop& loop : loops_) loop.shut_down();
  }

 private:
  struct Connection {
    EventLoop* loop = nullptr;
    std::weak_ptr<HttpSession> session;
  };

  void accept_socket(EventLoop& loop, TcpSocket socket, const std::string& source) {
    const ConnectionId id = next_id_++;
    const auto session = HttpSession::create(
        loop, std::move(socket), source, context_,
        {.on_active = [this, id] { listener_loop_.post([this, id] { quota_.mark_active(id); }); },
         .on_authenticated = [this, id] { listener_loop_.post([this, id] { quota_.mark_authenticated(id); }); },
         .on_closed = [this, id] { listener_loop_.post([this, id] { remove_connection(id); }); }});
    connections_.emplace(id, Connection{&loop, session});
    loop.post([session] { session->start(); });
    if (const auto evicted_id = quota_.add_connection(id, source)) {
      const Connection& evicted = connections_.at(*evicted_id);
      evicted.loop->post([weak_session = evicted.session] {
        if (const auto open_session = weak_session.lock()) open_session->close();
      });
    }
  }

  void remove_connection(ConnectionId id) {
    quota_.remove_connection(id);
    connections_.erase(id);
  }

  HttpServerContext context_;
  std::vector<EventLoop> loops_;
  EventLoop& listener_loop_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::thread> threads_;
  ConnectionQuota quota_;
  std::map<ConnectionId, Connection> connections_;
  ConnectionId next_id_ = 0;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(EventLoop& loop, ClientDispatcher& dispatcher,
                                                      const Options& options, HttpHandler handler) {
  auto server = std::make_unique<ThreadedHttpServer>(loop, dispatcher, options, std::move(handler));
  PROOFLEDGER_RETURN_IF_ERROR(server->listen(options.address));
  return server;
}

}  // namespace proofledger
