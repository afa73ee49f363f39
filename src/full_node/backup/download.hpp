#pragma once

// Builds a holder's backup from object stores, and trusts them for nothing but having the newest blocks. Blocking. File
// system failures throw. See docs/operate/object-storage.md.

#include "backup/backup.hpp"
#include "backup/branch_selection.hpp"

namespace proofledger {

struct DownloadOptions {
  /// It must be missing, empty, or that of an interrupted download, whose blocks are reused.
  std::filesystem::path output_directory;
  /// The branch to download. By default, select_branch() takes the newest.
  std::optional<HeaderName> head;
  /// The last height to download; 0 for that of the head.
  Height height = 0;
  /// Leaves the blocks below the snapshot in the stores, and marks them as offloaded.
  bool skips_old_blocks = false;
  /// Receives each problem that the download could work around.
  std::function<void(std::string_view)> on_warning = [](std::string_view) {};
};

struct DownloadReport {
  BackupReport backup;
  Branch branch;
  /// It exceeds the backup's final height if no certificate ends at it.
  BlockHeader last_header;
  /// The last block is later than that header if no store has its run.
  Height last_block_height = 0;
  uint64_t last_block_timestamp_ms = 0;
};

/// Fails with "object_damaged" if no store has an intact copy of a header, or of a block from the snapshot on, with
/// "history_missing" if the branch ends below `options.height`, with "height_splits_recovery" if the last certificate
/// is between a generation's lock and its start, or like select_branch() and, without `options.head`,
/// check_branch_coverage(). The output then has no manifest.
Result<DownloadReport> download_backup(const ObjectStores& stores, const std::shared_ptr<const ChainContext>& chain,
                                       const DownloadOptions& options);

}  // namespace proofledger
