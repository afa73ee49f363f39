// A library for LD_PRELOAD that adds PROOFLEDGER_CLOCK_OFFSET_SECONDS to the wall clock. libfaketime cannot be used:
// its initialization deadlocks with that of jemalloc.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library uses reserved names.
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no node changes its environment.
  static const char* const offset_seconds = std::getenv("PROOFLEDGER_CLOCK_OFFSET_SECONDS");
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (result == 0 && clock_id == CLOCK_REALTIME && offset_seconds != nullptr) {
    time->tv_sec += std::strtol(offset_seconds, nullptr, 10);
  }
  return result;
}
