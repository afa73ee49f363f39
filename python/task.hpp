#pragma once

// Runs a blocking call of the client so that Python's signals, forks and exit are safe during it.

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <future>

#include "client/client.hpp"
#include "native_threads.hpp"

namespace proofledger {

/// Like py::gil_scoped_release, whose destructor aborts the process if a daemon thread returns while the interpreter
/// exits: CPython then ends that thread by unwinding its stack. This blocks the thread until the process has ended.
class InterpreterUnlock {
 public:
  InterpreterUnlock() = default;
  InterpreterUnlock(const InterpreterUnlock&) = delete;
  InterpreterUnlock& operator=(const InterpreterUnlock&) = delete;
  ~InterpreterUnlock() {
    threads_.end_unlocked_call();
    try {
      PyEval_RestoreThread(state_);
    } catch (...) {
      for (;;) ::pause();
    }
  }

 private:
  static PyThreadState* release_lock(NativeThreads& threads) {
    threads.begin_unlocked_call();
    return PyEval_SaveThread();
  }

  NativeThreads& threads_ = NativeThreads::get_instance();
  PyThreadState* state_ = release_lock(threads_);
};

using ClientPtr = std::shared_ptr<Client>;

/// A forked process has none of the client's threads, so it can neither use nor stop the client.
struct ClientDeleter {
  pid_t process_id = ::getpid();

  void operator()(Client* client) const {
    if (process_id == ::getpid()) std::default_delete<Client>()(client);
  }
};

inline ClientPtr share_client(std::unique_ptr<Client> client) {
  return {client.release(), ClientDeleter()};
}

/// A call on a thread of its own, which continues until the exit if nobody waits for it. The methods need the
/// interpreter's lock.
template <typename Value>
class Task {
 public:
  /// `function` must own all that it uses, and no Python object. `client` is from share_client().
  template <typename Function>
  Task(const ClientPtr& client, Function function) : process_id_(std::get_deleter<ClientDeleter>(client)->process_id) {
    check_process();
    std::promise<Value> promise;
    result_ = promise.get_future().share();
    NativeThreads::get_instance().start_thread(
        [promise = std::move(promise), function = std::move(function)]() mutable {
          // The captures live until the thread is joined, and must not keep the client's connections open until then.
          std::promise<Value> local_promise = std::move(promise);
          try {
            Value value = Function(std::move(function))();
            local_promise.set_value(std::move(value));
          } catch (...) {
            local_promise.set_exception(std::current_exception());
          }
        });
  }

  bool is_done() const { return result_.wait_for(0s) == std::future_status::ready; }

  /// Runs Python's signal handlers meanwhile, and throws what they or the function raise.
  const Value& wait_for_result() const {
    constexpr Duration signal_poll_interval = 20ms;
    for (check_process(); !is_done(); check_process()) {
      if (PyErr_CheckSignals() != 0) throw pybind11::error_already_set();
      const InterpreterUnlock unlock;
      result_.wait_for(signal_poll_interval);
    }
    return result_.get();
  }

 private:
  void check_process() const {
    if (process_id_ == ::getpid()) return;
    throw std::runtime_error(
        fmt::format("process {} created this Client; a forked process must create its own, and its wallets and streams",
                    process_id_));
  }

  pid_t process_id_;
  std::shared_future<Value> result_;
};

template <typename Function>
std::invoke_result_t<Function> run_task(const ClientPtr& client, Function function) {
  return Task<std::invoke_result_t<Function>>(client, std::move(function)).wait_for_result();
}

}  // namespace proofledger
