#pragma once

#include <atomic>

#include "runtime/runtime.hpp"

namespace proofledger {

/// Measures the calling thread with CLOCK_THREAD_CPUTIME_ID. Thread-safe.
class NativeCpuBurner final : public CpuBurner {
 public:
  Duration get_thread_cpu_time() const override;
  void burn_until(Duration cpu_time) override;
  /// Makes all current and later calls of burn_until() return. The caller must discard their jobs' results.
  void cancel_burning() { is_cancelled_ = true; }

 private:
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace proofledger
