#include "net/event_loop.hpp"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace proofledger {

void EventLoop::post(Callback callback) {
  const std::lock_guard lock(mutex_);
  if (!is_shut_down_) asio::post(context_, std::move(callback));
}

void EventLoop::schedule(Duration delay, Callback callback) {
  if (delay <= Duration::zero()) return post(std::move(callback));
  auto timer = std::make_unique<asio::steady_timer>(context_, delay);
  asio::steady_timer& started_timer = *timer;
  started_timer.async_wait([timer = std::move(timer), callback = std::move(callback)](SystemErrorCode) { callback(); });
}

void EventLoop::run() {
  const auto work_guard = asio::make_work_guard(context_);
  context_.run();
}

void EventLoop::shut_down() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_shut_down_, true)) return;
  }
  context_.shutdown();
}

void set_thread_name(std::string_view name) {
  pthread_setname_np(pthread_self(), std::string(name.substr(0, 15)).c_str());
}

}  // namespace proofledger
