#include "files/data_directory_lock.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>

#include "net/host.hpp"

namespace proofledger {

Result<std::unique_ptr<DataDirectoryLock>> DataDirectoryLock::acquire(const std::filesystem::path& directory) {
  const auto make_lock_error = [&] {
    const int error = errno;
    if (error == EWOULDBLOCK) {
      return make_error("data_directory_in_use", "data directory {} is in use by another process", directory.string());
    }
    return make_error("data_directory_unusable", "cannot lock data directory {}: {}", directory.string(),
                      std::generic_category().message(error));
  };
  get_native_file_system().create_directories(directory);
  // The lock is on the directory itself, so there is no lock file that could be deleted while it is held.
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_lock_error();
  auto lock = std::make_unique<DataDirectoryLock>(descriptor);
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0) return make_lock_error();
  return lock;
}

DataDirectoryLock::~DataDirectoryLock() {
  ::close(descriptor_);
}

}  // namespace proofledger
