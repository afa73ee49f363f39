#pragma once

#include <mutex>

namespace proofledger {

/// A mutex between one owning thread and a worker that locks it for many short steps. The owner waits for one step at
/// most, and may lock it recursively.
class StepMutex {
 public:
  void lock() {
    if (owner_lock_count_++ != 0) return;
    entry_mutex_.lock();
    // A step ends sooner than a sleeping thread wakes.
    for (int attempt = 0; attempt < spin_count; ++attempt) {
      if (state_mutex_.try_lock()) return;
    }
    state_mutex_.lock();
  }

  void unlock() {
    if (--owner_lock_count_ != 0) return;
    state_mutex_.unlock();
    entry_mutex_.unlock();
  }

  /// For the worker.
  std::unique_lock<std::mutex> lock_for_step() {
    const std::lock_guard entry_lock(entry_mutex_);
    return std::unique_lock(state_mutex_);
  }

 private:
  static constexpr int spin_count = 8192;

  /// Keeps the worker from starting another step while the owner waits.
  std::mutex entry_mutex_;
  std::mutex state_mutex_;
  unsigned owner_lock_count_ = 0;
};

}  // namespace proofledger
