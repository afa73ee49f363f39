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

/// Returns the existing store directories, each of which may be on its own volume, and then the empty path for
/// `data_directory` itself. A rename cannot cross volumes, so each gets a staging directory.
std::vector<fs::path> list_staging_roots(const fs::path& data_directory) {
  std::vector<fs::path> roots;
  for (const char* name : {"blocks", "headers", "index", "snapshots"}) {
    if (fs::is_directory(data_directory / name)) roots.emplace_back(name);
  }
  roots.emplace_back();
  return roots;
}

/// `path` and the result are relative to the data directory.
fs::path get_staging_path(const std::vector<fs::path>& roots, const fs::path& path) {
  const auto root = std::ranges::find(roots, *path.begin());
  return root == roots.end() ? restore_staging_name / path
                             : *root / restore_staging_name / path.lexically_relative(*root);
}

/// Returns the entries that an interrupted restore of this backup has moved into place. Fails if there is another.
Result<std::vector<fs::path>> list_moved_entries(const fs::path& data_directory, const std::vector<fs::path>& roots,
                                                 const BackupManifest& manifest) {
  std::vector<fs::path> paths;
  for (const fs::path& root : roots) {
    for (const std::string& name : get_native_file_system().list_directory(data_directory / root)) {
      const fs::path path = root / name;
      if (name == restore_staging_name || name == "lost+found" || std::ranges::count(roots, path) != 0) continue;
      if (!fs::exists(data_directory / restore_staging_name) || !has_only_copies(data_directory, path, manifest)) {
        return make_error("data_directory_not_empty", "data directory {} contains {}; move its content away first",
                          data_directory.string(), path.string());
      }
      paths.push_back(path);
    }
  }
  return paths;
}

void remove_staging_directories(const fs::path& data_directory, const std::vector<fs::path>& roots) {
  for (const fs::path& root : roots) {
    fs::remove_all(data_directory / root / restore_staging_name);
    get_native_file_system().sync_directory(data_directory / root);
  }
}

Status copy_data_files(const fs::path& backup_directory, const BackupManifest& manifest, const fs::path& data_directory,
                       const std::vector<fs::path>& roots) {
  FileCopier copier(0);
  for (const auto& [path, file] : manifest) {
    if (path == backup_key_name) continue;
    const fs::path source = backup_directory / path;
    if (!fs::exists(source) || copier.copy_file(*get_native_file_system().open_file(source, OpenMode::read_only),
                                                data_directory / get_staging_path(roots, get_relative_path(path)))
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
  const std::vector<fs::path> roots = list_staging_roots(data_directory);
  const auto moved_paths = list_moved_entries(data_directory, roots, *manifest);
  PROOFLEDGER_RETURN_IF_ERROR(moved_paths);
  restrict_to_owner(data_directory);
  for (const fs::path& path : *moved_paths) fs::remove_all(data_directory / path);
  remove_staging_directories(data_directory, roots);
  for (const fs::path& root : roots) {
    // The permissions of `data_directory` do not protect the target of a link.
    if (!root.empty()) restrict_to_owner(data_directory / root);
    file_system.create_directories(data_directory / root / restore_staging_name);
  }
  Status status;
  try {
    status = copy_data_files(backup_directory, *manifest, data_directory, roots);
  } catch (const std::exception&) {
    // The partial copies may be what has filled the disk.
    remove_staging_directories(data_directory, roots);
    throw;
  }
  if (status) {
    for (const fs::path& root : roots) {
      const fs::path staging_directory = data_directory / root / restore_staging_name;
      for (const std::string& name : file_system.list_directory(staging_directory)) {
        file_system.rename_file(staging_directory / name, data_directory / root / name);
      }
    }
  }
  remove_staging_directories(data_directory, roots);
  PROOFLEDGER_RETURN_IF_ERROR(status);
  return BackupReport{*manifest, read_backup_inventory(backup_directory, *manifest)};
}

}  // namespace proofledger
