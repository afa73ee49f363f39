#include "node/disk_space.hpp"

namespace proofledger {
namespace {

constexpr uint64_t resume_size_min = uint64_t{128} << 20;

/// A file system that cannot be queried reports the largest value, which leaves the error to the node's own I/O.
uint64_t get_available_size(const std::filesystem::path& directory) {
  std::error_code error;
  return std::filesystem::space(directory, error).available;
}

}  // namespace

bool is_disk_full(const std::filesystem::path& directory) {
  return get_available_size(directory) < available_disk_size_min;
}

bool has_disk_space_to_resume(const std::filesystem::path& directory) {
  return get_available_size(directory) >= resume_size_min;
}

void add_disk_status(const std::filesystem::path& directory, NodeStatus& status) {
  status.numbers.try_emplace("disk_full", 0);
  status.numbers.try_emplace("data_deleted", 0);
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (error) return;
  status.numbers["disk_available_bytes"] = space.available;
  status.numbers["disk_size_bytes"] = space.capacity;
}

}  // namespace proofledger
