#include "node/disk_space.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <system_error>

#include "node/child_process.hpp"

namespace proofledger {
namespace {

constexpr uint64_t resume_size_min = uint64_t{128} << 20;
constexpr uint64_t available_inode_count_min = 16;
constexpr uint64_t resume_inode_count_min = 64;
constexpr auto space_reserve_path = "blocks/space-reserve";
/// With available_disk_size_min, this is the free space below which the block writer waits.
constexpr off_t space_reserve_size = off_t{48} << 20;
constexpr Duration space_reserve_check_interval = 10s;

/// Returns the file systems that the node must be able to write to. Snapshots are optional. One that cannot be queried
/// is left out, which leaves the error to the node's own I/O.
std::vector<struct statvfs> list_volumes(const std::filesystem::path& directory) {
  std::vector<struct statvfs> volumes;
  for (const char* name : {".", "blocks", "headers", "index"}) {
    struct statvfs volume{};
    if (::statvfs((directory / name).c_str(), &volume) == 0) volumes.push_back(volume);
  }
  return volumes;
}

uint64_t get_available_size(const struct statvfs& volume) {
  return uint64_t{volume.f_bavail} * volume.f_frsize;
}

bool has_available_space(const std::filesystem::path& directory, uint64_t size, uint64_t inode_count) {
  return std::ranges::all_of(list_volumes(directory), [&](const struct statvfs& volume) {
    // A file system without a limit on inodes, such as Btrfs, reports a total of 0.
    return get_available_size(volume) >= size && (volume.f_files == 0 || volume.f_favail >= inode_count);
  });
}

void add_volume_status(const std::string& prefix, const struct statvfs& volume, NodeStatus& status) {
  status.numbers[prefix + "_available_bytes"] = get_available_size(volume);
  status.numbers[prefix + "_size_bytes"] = uint64_t{volume.f_blocks} * volume.f_frsize;
}

/// A failure leaves a shorter file, which the next call extends.
void allocate_space_reserve(const std::filesystem::path& directory) {
  if (!has_disk_space_to_resume(directory)) return;
  const Descriptor file(::open((directory / space_reserve_path).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (file.get_number() >= 0) ::posix_fallocate(file.get_number(), 0, space_reserve_size);
}

}  // namespace

void maintain_space_reserve(Scheduler& scheduler, const std::filesystem::path& directory) {
  allocate_space_reserve(directory);
  JobQueue& queue = scheduler.create_job_queue("space-reserve", 1);
  scheduler.schedule_periodic(space_reserve_check_interval, [&queue, directory] {
    queue.submit([directory] { allocate_space_reserve(directory); }, [] {});
  });
}

bool release_space_reserve(const std::filesystem::path& directory) {
  std::error_code error;
  return std::filesystem::remove(directory / space_reserve_path, error);
}

bool is_disk_full(const std::filesystem::path& directory) {
  return !has_available_space(directory, available_disk_size_min, available_inode_count_min);
}

bool is_space_error(const std::exception& error) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT}, [&](int number) {
    return std::string_view(error.what()).find(std::generic_category().message(number)) != std::string_view::npos;
  });
}

bool has_disk_space_to_resume(const std::filesystem::path& directory) {
  return has_available_space(directory, resume_size_min, resume_inode_count_min);
}

void add_disk_status(const std::filesystem::path& directory, NodeStatus& status) {
  status.numbers.try_emplace("disk_full", 0);
  status.numbers.try_emplace("data_deleted", 0);
  for (const std::string name : {"data", "blocks", "headers", "index", "snapshots"}) {
    struct statvfs volume{};
    if (::statvfs((name == "data" ? directory : directory / name).c_str(), &volume) != 0) continue;
    add_volume_status("volume_" + name, volume, status);
  }
  const std::vector<struct statvfs> volumes = list_volumes(directory);
  if (volumes.empty()) return;
  add_volume_status("disk", *std::ranges::min_element(volumes, {}, get_available_size), status);
}

}  // namespace proofledger
