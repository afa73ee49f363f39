#pragma once

#include "runtime/runtime.hpp"

namespace proofledger {

/// Measures the calling thread with CLOCK_THREAD_CPUTIME_ID. Thread-safe.
class NativeCpuBurner final : public CpuBurner {
 public:
  Duration get_thread_cpu_time() const override;
  void burn_until(Duration cpu_time) override;
};

}  // namespace proofledger
