#include "backup/backup.hpp"
#include "backup/file_copy.hpp"
#include "files/data_directory_lock.hpp"
#include "files/permissions.hpp"
#include "net/host.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

/// Holds the copies until all are complete, so that an interrupted restore can be repeated.
constexpr std::string_view staging_name = "restore.tmp";

Status check_is_empty(const fs::path& data_directory) {
  for (const std::string& name : get_native_file_system().list_directory(data_directory)) {
    if (name == staging_name || name == "lost+found") continue;
    return make_error("data_directory_not_empty", "data directory {} contains {}; move its content away first",
                      data_directory.string(), name);
  }
  return {};
}

Status copy_data_files(const fs::path& backup_directory, const BackupManifest& manifest,
                       const fs::path& output_directory) {
  FileCopier copier(0);
  for (const auto& [path, file] : manifest) {
    if (path == backup_key_name) continue;
    const fs::path source = backup_directory / path;
    if (!fs::exists(source) || copier.copy_file(*get_native_file_system().open_file(source, OpenMode::read_only),
                                                output_directory / fs::path(path).lexically_relative(backup_data_name))
                                       .content_hash != file.content_hash) {
      return make_error("backup_damaged", "{} is missing or does not match the manifest", source.string());
    }
  }
  return {};
}

}  // namespace

Result<BackupManifest> verify_backup(const fs::path& backup_directory) {
  auto manifest = read_backup_manifest(get_native_file_system(), backup_directory);
  PROOFLEDGER_RETURN_IF_ERROR(manifest);
  for (const auto& [path, file] : *manifest)
    PROOFLEDGER_RETURN_IF_ERROR(verify_backup_file(backup_directory / path, file));
  return manifest;
}

Result<BackupManifest> restore_backup(const fs::path& backup_directory, const fs::path& data_directory) {
  FileSystem& file_system = get_native_file_system();
  auto manifest = read_backup_manifest(file_system, backup_directory);
  PROOFLEDGER_RETURN_IF_ERROR(manifest);
  const auto lock = DataDirectoryLock::acquire(data_directory);
  PROOFLEDGER_RETURN_IF_ERROR(lock);
  PROOFLEDGER_RETURN_IF_ERROR(check_is_empty(data_directory));
  restrict_to_owner(data_directory);
  const fs::path staging_directory = data_directory / staging_name;
  fs::remove_all(staging_directory);
  file_system.create_directories(staging_directory);
  const Status status = copy_data_files(backup_directory, *manifest, staging_directory);
  if (status) {
    for (const std::string& name : file_system.list_directory(staging_directory)) {
      file_system.rename_file(staging_directory / name, data_directory / name);
    }
  }
  fs::remove_all(staging_directory);
  file_system.sync_directory(data_directory);
  PROOFLEDGER_RETURN_IF_ERROR(status);
  return manifest;
}

}  // namespace proofledger
