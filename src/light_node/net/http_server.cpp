#include "net/http_server.hpp"

#include <thread>

#include "net/http_session.hpp"
#include "net/thread_job_queue.hpp"

namespace proofledger {
namespace {

class ThreadedHttpServer final : public HttpServer {
 public:
  ThreadedHttpServer(EventLoop& handler_loop, ClientDispatcher& dispatcher, const Options& options, HttpHandler handler)
      : context_{options.limits, options.security, std::move(handler), handler_loop, dispatcher},
        loops_(options.thread_count),
        listener_loop_(loops_.empty() ? handler_loop : loops_.front()) {
    if (loops_.empty()) return;
    const auto post = std::bind_front(&EventLoop::post, &handler_loop);
    context_.handshake_queue = &handshake_queue_.emplace("handshake", options.thread_count, post);
    handshake_queue_->start_threads();
  }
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
    if (handshake_queue_) handshake_queue_->join_threads();
    for (EventLoop& loop : loops_) loop.shut_down();
  }

 private:
  void accept_socket(EventLoop& loop, TcpSocket socket, const std::string& source) {
    start_http_session(loop, std::move(socket), next_id_++, source, context_);
  }

  HttpServerContext context_;
  std::vector<EventLoop> loops_;
  EventLoop& listener_loop_;
  std::optional<ThreadJobQueue> handshake_queue_;
  std::unique_ptr<Listener> listener_;
  std::vector<std::thread> threads_;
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
