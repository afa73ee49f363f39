#include "files/directory_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace proofledger {

DirectoryLock::DirectoryLock(const std::filesystem::path& directory)
    : descriptor_(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (descriptor_ >= 0 && ::flock(descriptor_, LOCK_EX) == 0) return;
  const std::error_code error(errno, std::generic_category());
  if (descriptor_ >= 0) ::close(descriptor_);
  throw std::system_error(error, fmt::format("cannot lock the directory {}", directory.string()));
}

DirectoryLock::~DirectoryLock() {
  ::close(descriptor_);
}

}  // namespace proofledger
