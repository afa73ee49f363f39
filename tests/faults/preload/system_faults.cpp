// A library for LD_PRELOAD. It adds PROOFLEDGER_CLOCK_OFFSET_SECONDS to the wall clock, and delays each fdatasync() by
// one second while the file PROOFLEDGER_SYNC_DELAY_FILE exists. libfaketime cannot shift the clock, because its
// initialization deadlocks in a daemon. If PROOFLEDGER_SYNC_STALL_NAME is set, an fdatasync() also waits while the
// directory of its file has an entry of that name.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <filesystem>

// The C library's parameter names are reserved, and no node changes its environment.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, concurrency-mt-unsafe)
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static const char* const offset_seconds = std::getenv("PROOFLEDGER_CLOCK_OFFSET_SECONDS");
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (result == 0 && clock_id == CLOCK_REALTIME && offset_seconds != nullptr) {
    time->tv_sec += std::strtol(offset_seconds, nullptr, 10);
  }
  return result;
}

extern "C" int fdatasync(int descriptor) {
  static const char* const trigger_file = std::getenv("PROOFLEDGER_SYNC_DELAY_FILE");
  if (trigger_file != nullptr && access(trigger_file, F_OK) == 0) sleep(1);
  static const char* const stall_name = std::getenv("PROOFLEDGER_SYNC_STALL_NAME");
  if (stall_name != nullptr) {
    std::error_code error;
    const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
    while (access((path.parent_path() / stall_name).c_str(), F_OK) == 0) usleep(100'000);
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, concurrency-mt-unsafe)
