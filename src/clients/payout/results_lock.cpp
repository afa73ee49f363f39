#include "payout/results_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <thread>
#include <utility>

#include "files/output_file.hpp"

namespace proofledger {
namespace {

constexpr Duration lock_retry_delay = 10ms;

/// Returns the size of the file, if `path` still names the one that `descriptor` has open.
std::optional<off_t> find_linked_size(int descriptor, const std::filesystem::path& path) {
  struct stat open_status{};
  struct stat path_status{};
  if (::fstat(descriptor, &open_status) != 0 || ::stat(path.c_str(), &path_status) != 0) return std::nullopt;
  if (open_status.st_dev != path_status.st_dev || open_status.st_ino != path_status.st_ino) return std::nullopt;
  return path_status.st_size;
}

void close_descriptor(int& descriptor) {
  if (descriptor >= 0) ::close(std::exchange(descriptor, -1));
}

}  // namespace

ResultsLock::ResultsLock(const std::filesystem::path& results_file, Duration timeout) : timeout_(timeout) {
  if (results_file.empty() || !is_replaceable_file(results_file)) return;
  results_file_ = resolve_links(results_file);
  // A name has at most 255 bytes. Files that share a lock only wait for each other.
  lock_file_ = results_file_.parent_path() / fmt::format(".{}.lock", results_file_.filename().string().substr(0, 200));
}

ResultsLock::~ResultsLock() {
  release_lock();
  close_descriptor(results_descriptor_);
}

Status ResultsLock::acquire_lock() {
  if (lock_file_.empty()) return {};
  for (const auto deadline = std::chrono::steady_clock::now() + timeout_;;) {
    int descriptor = ::open(lock_file_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666);
    const int error = descriptor >= 0 && ::flock(descriptor, LOCK_EX | LOCK_NB) == 0 ? 0 : errno;
    // The previous holder may have removed the file between open() and flock().
    if (error == 0 && find_linked_size(descriptor, lock_file_)) {
      lock_descriptor_ = descriptor;
      return {};
    }
    close_descriptor(descriptor);
    if (error != 0 && error != EWOULDBLOCK) {
      return make_error("file_unwritable", "cannot lock {}: {}", lock_file_.string(),
                        std::generic_category().message(error));
    }
    if (std::chrono::steady_clock::now() >= deadline)
      return make_error("timeout", "another run has locked {} for all of --timeout", results_file_.string());
    std::this_thread::sleep_for(lock_retry_delay);
  }
}

void ResultsLock::release_lock() {
  if (lock_descriptor_ < 0) return;
  close_descriptor(results_descriptor_);
  results_descriptor_ = ::open(results_file_.c_str(), O_RDONLY | O_CLOEXEC);
  results_size_ = find_linked_size(results_descriptor_, results_file_).value_or(0);
  ::unlink(lock_file_.c_str());
  close_descriptor(lock_descriptor_);
}

// An empty file is written in place, so the size is compared too.
bool ResultsLock::is_file_changed() const {
  return !lock_file_.empty() && find_linked_size(results_descriptor_, results_file_) != results_size_;
}

}  // namespace proofledger
