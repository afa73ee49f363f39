#pragma once

// Backup and restore of a node's data directory. Blocking. File system failures throw. See docs/operate/backup.md.

#include <set>

#include "backup/inventory.hpp"

namespace proofledger {

struct BackupOptions {
  /// It is only read, and its node may be running.
  std::filesystem::path data_directory;
  /// It must be missing or empty.
  std::filesystem::path output_directory;
  /// An earlier backup, whose unchanged files become hard links; or empty.
  std::filesystem::path previous_directory;
  /// The node's key to include; or empty.
  std::filesystem::path key_file;
  /// 0 means no limit.
  uint64_t bytes_per_second = 0;
};

struct BackupReport {
  BackupManifest manifest;
  BackupInventory inventory;
  // Only create_backup() sets the other fields.
  uint64_t copied_size = 0;
  /// Files of the data directory that no backup includes, such as the voting record.
  std::vector<std::string> excluded_paths;
  /// Files of the data directory with unreadable pages, whose content the backup lacks.
  std::set<std::string> unreadable_paths;
};

/// Fails with "output_invalid" unless the directory is missing or empty.
Status check_output_is_empty(const std::filesystem::path& output_directory);
/// Only the owner gets access.
void create_output_directory(const std::filesystem::path& output_directory);

/// Copies the files in an order that makes the result a state which a crash could have left, and reads them back.
Result<BackupReport> create_backup(const BackupOptions& options);

/// Reads every file of a backup and compares it with the manifest.
Result<BackupReport> verify_backup(const std::filesystem::path& backup_directory);

/// Verifies a backup and copies it into `data_directory`, which must be missing or empty, and not in use. It may
/// also hold empty store directories, which may be on other volumes, and what an interrupted restore of the same backup
/// has left.
Result<BackupReport> restore_backup(const std::filesystem::path& backup_directory,
                                    const std::filesystem::path& data_directory);

}  // namespace proofledger
