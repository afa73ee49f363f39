#pragma once

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <future>
#include <list>
#include <stop_token>

namespace proofledger {

/// The threads that run this module's code without the interpreter's lock. None may run during exit(), which destroys
/// the static caches and tables of the cryptography, and OpenSSL's state.
class NativeThreads {
 public:
  /// The first call of a process needs the interpreter's lock. A forked process has none of its parent's threads, so it
  /// gets a new instance. No instance is destroyed.
  static NativeThreads& get_instance() {
    static NativeThreads* instance = nullptr;
    if (instance == nullptr || instance->process_id_ != ::getpid()) instance = new NativeThreads();
    return *instance;
  }

  /// For ClientOptions::stop_token.
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

  /// Needs the interpreter's lock. `function` must return once the clients have stopped.
  template <typename Function>
  void start_thread(Function function) {
    threads_.remove_if([](const std::future<void>& thread) {
      return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    threads_.push_back(std::async(std::launch::async, std::move(function)));
  }

  /// A Python thread calls it before it releases the interpreter's lock.
  void begin_unlocked_call() { ++unlocked_call_count_; }
  void end_unlocked_call() {
    --unlocked_call_count_;
    unlocked_call_count_.notify_all();
  }

  /// Call it after the interpreter's finalization, when no call can begin.
  void stop_threads() {
    stop_source_.request_stop();
    threads_.clear();
    while (const int count = unlocked_call_count_) unlocked_call_count_.wait(count);
  }

 private:
  pid_t process_id_ = ::getpid();
  std::stop_source stop_source_;
  /// The destructor of each joins its thread.
  std::list<std::future<void>> threads_;
  std::atomic<int> unlocked_call_count_ = 0;
};

}  // namespace proofledger
