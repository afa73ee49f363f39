#include "net/native_cpu_burner.hpp"

#include <ctime>

namespace proofledger {

Duration NativeCpuBurner::get_thread_cpu_time() const {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::duration_cast<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

void NativeCpuBurner::burn_until(Duration cpu_time) {
  // Reading the clock is a system call. A few microseconds between readings keep most of the time in user mode.
  constexpr int round_count = 4096;
  volatile uint64_t result = 1;
  while (!is_cancelled_ && get_thread_cpu_time() < cpu_time) {
    uint64_t state = result;
    for (int round = 0; round < round_count; ++round) state = (state ^ (state >> 29)) * 0x9e3779b97f4a7c15;
    result = state;
  }
}

}  // namespace proofledger
