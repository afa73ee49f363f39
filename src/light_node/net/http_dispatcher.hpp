#pragma once

#include <deque>
#include <mutex>

#include "net/event_loop.hpp"

namespace proofledger {

/// Passes callbacks to an event loop a few at a time, so that the loop's other events never wait behind the requests of
/// all connections.
class HttpDispatcher {
 public:
  explicit HttpDispatcher(EventLoop& loop) : loop_(loop) {}

  /// Thread-safe.
  void dispatch(Callback callback) {
    const std::scoped_lock lock(mutex_);
    callbacks_.push_back(std::move(callback));
    if (!std::exchange(is_scheduled_, true)) loop_.post([this] { run_batch(); });
  }

 private:
  static constexpr size_t batch_size = 16;

  void run_batch() {
    for (size_t count = 0; count < batch_size; ++count) {
      const Callback callback = take_callback();
      if (!callback) return;
      callback();
    }
    loop_.post([this] { run_batch(); });
  }

  Callback take_callback() {
    const std::scoped_lock lock(mutex_);
    is_scheduled_ = !callbacks_.empty();
    if (!is_scheduled_) return {};
    Callback callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    return callback;
  }

  EventLoop& loop_;
  std::mutex mutex_;
  std::deque<Callback> callbacks_;
  bool is_scheduled_ = false;
};

}  // namespace proofledger
