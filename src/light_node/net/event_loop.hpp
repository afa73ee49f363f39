#pragma once

#include <boost/asio/io_context.hpp>
#include <mutex>

#include "base/time.hpp"
#include "runtime/job_queue.hpp"

namespace proofledger {

namespace asio = boost::asio;
using SystemErrorCode = boost::system::error_code;

/// An Asio context that one thread runs, so its callbacks need no strand.
class EventLoop {
 public:
  asio::io_context& get_context() { return context_; }

  /// Thread-safe. After shut_down() the callback is discarded.
  void post(Callback callback);
  /// Runs `callback` after at least `delay`. Call it on the loop's thread.
  void schedule(Duration delay, Callback callback);

  /// Runs callbacks until stop().
  void run();
  /// Thread-safe.
  void stop() { context_.stop(); }
  /// Destroys all pending callbacks, after run() has returned. Sockets and timers can still be destroyed afterwards, so
  /// shut down all loops that hold each other's objects before destroying any of them.
  void shut_down();

 private:
  struct Context : asio::io_context {
    using asio::io_context::io_context;
    using asio::io_context::shutdown;
  };

  Context context_{1};
  std::mutex mutex_;
  bool is_shut_down_ = false;
};

/// Names the calling thread for debuggers and `top`. Linux keeps the first 15 characters.
void set_thread_name(std::string_view name);

}  // namespace proofledger
