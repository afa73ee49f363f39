#pragma once

// The list of a backup's files. It is written last, so a directory without it is an interrupted backup.

#include <map>

#include "storage/record_log.hpp"

namespace proofledger {

inline constexpr std::string_view backup_manifest_name = "manifest";
/// The subdirectory of a backup that mirrors the data directory.
inline constexpr std::string_view backup_data_name = "data";
inline constexpr std::string_view backup_key_name = "key";
/// The subdirectory of a data directory that holds the copies of a restore until all are complete.
inline constexpr std::string_view restore_staging_name = "restore.tmp";

/// The source version of a copy with filler for unreadable pages, unless it is a block file. It matches no source.
inline constexpr Hash unreadable_source_version{{1}};

struct BackupFile {
  uint64_t size = 0;
  Hash content_hash;
  /// Changes whenever the source file does. Zero if the file was too new to tell.
  Hash source_version;
};

/// By path, relative to the backup directory.
using BackupManifest = std::map<std::string, BackupFile>;

/// Fails with "backup_incomplete", "corrupt", or like check_file_identity(). No returned path leaves the directory.
Result<BackupManifest> read_backup_manifest(FileSystem& file_system, const std::filesystem::path& backup_directory);
/// Atomic and durable.
void write_backup_manifest(FileSystem& file_system, const std::filesystem::path& backup_directory,
                           const BackupManifest& manifest);

}  // namespace proofledger
