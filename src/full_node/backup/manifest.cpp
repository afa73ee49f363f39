#include "backup/manifest.hpp"

namespace proofledger {
namespace {

constexpr FileIdentity manifest_identity{.format = {{'P', 'L', 'B', 'A', 'C', 'K', 'U', 'P'}, 1}};

/// The first record is the number of entries, and each later one is an entry.
struct ManifestEntry {
  std::string path;
  BackupFile file;
};

bool is_valid_path(const std::string& text) {
  const std::filesystem::path path(text);
  return text == backup_key_name ||
         (text.starts_with(fmt::format("{}/", backup_data_name)) && text.find('\0') == std::string::npos &&
          path.has_filename() && path.lexically_normal().string() == text);
}

}  // namespace

Result<BackupManifest> read_backup_manifest(FileSystem& file_system, const std::filesystem::path& backup_directory) {
  const auto path = backup_directory / backup_manifest_name;
  if (!file_system.exists(path)) {
    return make_error("backup_incomplete", "{} is no complete backup: {} is missing", backup_directory.string(),
                      path.string());
  }
  const auto log = RecordLog::open(file_system, path, OpenMode::read_only, manifest_identity);
  PROOFLEDGER_RETURN_IF_ERROR(log);
  const auto entry_count = read_value<uint64_t>(*log, RecordLog::first_record_offset);
  PROOFLEDGER_RETURN_IF_ERROR(entry_count);
  BackupManifest manifest;
  uint64_t offset = RecordLog::first_record_offset + RecordLog::compute_record_size(sizeof(uint64_t));
  for (uint64_t index = 0; index < *entry_count; ++index) {
    const auto entry = read_value<ManifestEntry>(*log, offset);
    PROOFLEDGER_RETURN_IF_ERROR(entry);
    if (!is_valid_path(entry->path))
      return make_error("corrupt", "entry {} of {} has an invalid path", index, path.string());
    offset += RecordLog::compute_record_size(encode(*entry).size());
    // A backup of 0.1.0 or 0.2.0 may list what an interrupted restore had left in its source.
    if (entry->path.starts_with(fmt::format("{}/{}/", backup_data_name, restore_staging_name))) continue;
    manifest.emplace(entry->path, entry->file);
  }
  return manifest;
}

void write_backup_manifest(FileSystem& file_system, const std::filesystem::path& backup_directory,
                           const BackupManifest& manifest) {
  const auto temporary_path = backup_directory / fmt::format("{}.tmp", backup_manifest_name);
  auto log = RecordLog::open(file_system, temporary_path, OpenMode::read_write_create, manifest_identity);
  if (!log) throw IoError(log.error().message);
  log->append_record(encode(uint64_t{manifest.size()}));
  for (const auto& [path, file] : manifest) log->append_record(encode(ManifestEntry{path, file}));
  log->sync();
  file_system.rename_file(temporary_path, backup_directory / backup_manifest_name);
  file_system.sync_directory(backup_directory);
}

}  // namespace proofledger
