#include "backup/backup.hpp"
#include "backup/file_copy.hpp"
#include "files/data_directory_lock.hpp"
#include "files/permissions.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

fs::path get_relative_path(const std::string& backup_path) {
  return fs::path(backup_path).lexically_relative(backup_data_name);
}

/// Returns true if every file at or below `name` in `data_directory` is an unchanged copy of one in `manifest`.
bool has_only_copies(const fs::path& data_directory, const fs::path& name, const BackupManifest& manifest) {
  const fs::path path = data_directory / name;
  if (fs::is_directory(fs::symlink_status(path))) {
    const std::vector<std::string> children = get_native_file_system().list_directory(path);
    return !children.empty() && std::ranges::all_of(children, [&](const std::string& child) {
      return has_only_copies(data_directory, name / child, manifest);
    });
  }
  const auto entry = manifest.find(backup_data_name / name);
  return entry != manifest.end() && verify_backup_file(path, entry->second);
}

/// Returns the entries that an interrupted restore of this backup has moved into place. Fails if there is another.
Result<std::vector<std::string>> list_moved_entries(const fs::path& data_directory, const BackupManifest& manifest) {
  std::vector<std::string> names;
  for (const std::string& name : get_native_file_system().list_directory(data_directory)) {
    if (name == restore_staging_name || name == "lost+found") continue;
    if (!fs::exists(data_directory / restore_staging_name) || !has_only_copies(data_directory, name, manifest)) {
      return make_error("data_directory_not_empty", "data directory {} contains {}; move its content away first",
                        data_directory.string(), name);
    }
    names.push_back(name);
  }
  return names;
}

Status copy_data_files(const fs::path& backup_directory, const BackupManifest& manifest,
                       const fs::path& output_directory) {
  FileCopier copier(0);
  for (const auto& [path, file] : manifest) {
    if (path == backup_key_name) continue;
    const fs::path source = backup_directory / path;
    if (!fs::exists(source) || copier.copy_file(*get_native_file_system().open_file(source, OpenMode::read_only),
                                                output_directory / get_relative_path(path))
                                       .content_hash != file.content_hash) {
      return make_error("backup_damaged", "{} is missing or does not match the manifest", source.string());
    }
  }
  return {};
}

}  // namespace

Result<BackupReport> verify_backup(const fs::path& backup_directory) {
  const auto manifest = read_backup_manifest(get_native_file_system(), backup_directory);
  PROOFLEDGER_RETURN_IF_ERROR(manifest);
  for (const auto& [path, file] : *manifest)
    PROOFLEDGER_RETURN_IF_ERROR(verify_backup_file(backup_directory / path, file));
  return BackupReport{*manifest, read_backup_inventory(backup_directory, *manifest)};
}

Result<BackupReport> restore_backup(const fs::path& backup_directory, const fs::path& data_directory) {
  FileSystem& file_system = get_native_file_system();
  const auto manifest = read_backup_manifest(file_system, backup_directory);
  PROOFLEDGER_RETURN_IF_ERROR(manifest);
  const auto lock = DataDirectoryLock::acquire(data_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  const auto moved_names = list_moved_entries(data_directory, *manifest);
  PROOFLEDGER_RETURN_IF_ERROR(moved_names);
  restrict_to_owner(data_directory);
  for (const std::string& name : *moved_names) fs::remove_all(data_directory / name);
  const fs::path staging_directory = data_directory / restore_staging_name;
  fs::remove_all(staging_directory);
  file_system.create_directories(staging_directory);
  Status status;
  try {
    status = copy_data_files(backup_directory, *manifest, staging_directory);
  } catch (const std::exception&) {
    // The partial copies may be what has filled the disk.
    fs::remove_all(staging_directory);
    throw;
  }
  if (status) {
    for (const std::string& name : file_system.list_directory(staging_directory)) {
      file_system.rename_file(staging_directory / name, data_directory / name);
    }
  }
  fs::remove_all(staging_directory);
  file_system.sync_directory(data_directory);
  PROOFLEDGER_RETURN_IF_ERROR(status);
  return BackupReport{*manifest, read_backup_inventory(backup_directory, *manifest)};
}

}  // namespace proofledger
