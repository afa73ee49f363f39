#include "history/snapshot_quarantine.hpp"

#include "storage/height_name.hpp"

namespace proofledger {
namespace {

constexpr std::string_view quarantine_extension = ".quarantined";

}  // namespace

void quarantine_snapshot(FileSystem& file_system, const std::filesystem::path& path) {
  const std::filesystem::path quarantine_path = std::filesystem::path(path).replace_extension(quarantine_extension);
  if (file_system.exists(quarantine_path)) return file_system.remove_file(path);
  file_system.rename_file(path, quarantine_path);
  file_system.sync_directory(path.parent_path());
}

std::vector<std::filesystem::path> list_quarantined_snapshots(const FileSystem& file_system,
                                                              const std::filesystem::path& directory,
                                                              Height height_max) {
  std::vector<std::filesystem::path> paths;
  for (const Height height : list_height_names(file_system, directory, quarantine_extension)) {
    if (height <= height_max) paths.push_back(directory / format_height_name(height, quarantine_extension));
  }
  return paths;
}

void remove_quarantined_snapshots(FileSystem& file_system, const std::filesystem::path& directory,
                                  Height verified_height) {
  const auto paths = list_quarantined_snapshots(file_system, directory, verified_height);
  if (paths.empty()) return;
  // The name of the replacement must be durable first.
  file_system.sync_directory(directory);
  for (const std::filesystem::path& path : paths) file_system.remove_file(path);
}

}  // namespace proofledger
