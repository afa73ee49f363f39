// A library for LD_PRELOAD. It adds PROOFLEDGER_CLOCK_OFFSET_SECONDS to the wall clock, and delays each fdatasync() by
// one second while the file PROOFLEDGER_SYNC_DELAY_FILE exists. libfaketime cannot shift the clock, because its
// initialization deadlocks in a daemon. If PROOFLEDGER_SYNC_STALL_NAME is set, an fdatasync() also waits while the
// directory of its file has an entry of that name. If PROOFLEDGER_BAD_PAGE_FILE is set, a pread() of that file fails
// if it covers one of the PROOFLEDGER_BAD_PAGE_COUNT pages (by default 1) from the offset PROOFLEDGER_BAD_PAGE_OFFSET.
// The same pages of PROOFLEDGER_SECOND_BAD_PAGE_FILE fail too.
// An fdatasync() fails with ENOSPC while PROOFLEDGER_DISK_FULL_FILE exists, relative to the directory of its file.

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <filesystem>

namespace {

/// A relative `name` is resolved in the directory of the file `descriptor`.
bool has_trigger_file(int descriptor, const char* name) {
  if (name == nullptr) return false;
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  return access((path.parent_path() / name).c_str(), F_OK) == 0;
}

bool is_same_file(int descriptor, const char* path) {
  std::error_code error;
  return path != nullptr && std::filesystem::equivalent("/proc/self/fd/" + std::to_string(descriptor), path, error);
}

}  // namespace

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
  while (has_trigger_file(descriptor, stall_name)) usleep(100'000);
  static const char* const disk_full_file = std::getenv("PROOFLEDGER_DISK_FULL_FILE");
  if (has_trigger_file(descriptor, disk_full_file)) {
    errno = ENOSPC;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static const char* const bad_file = std::getenv("PROOFLEDGER_BAD_PAGE_FILE");
  static const char* const second_bad_file = std::getenv("PROOFLEDGER_SECOND_BAD_PAGE_FILE");
  static const char* const bad_offset_text = std::getenv("PROOFLEDGER_BAD_PAGE_OFFSET");
  static const char* const bad_count_text = std::getenv("PROOFLEDGER_BAD_PAGE_COUNT");
  if (bad_file != nullptr && bad_offset_text != nullptr) {
    const off_t bad_offset = std::strtol(bad_offset_text, nullptr, 10);
    const off_t bad_size = 4096 * (bad_count_text != nullptr ? std::strtol(bad_count_text, nullptr, 10) : 1);
    if (offset < bad_offset + bad_size && bad_offset < offset + static_cast<off_t>(size) &&
        (is_same_file(descriptor, bad_file) || is_same_file(descriptor, second_bad_file))) {
      errno = EIO;
      return -1;
    }
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, concurrency-mt-unsafe)
