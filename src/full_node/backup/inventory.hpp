#pragma once

#include "backup/manifest.hpp"

namespace proofledger {

/// The part of the chain that a backup restores. It is derived from the files alone, so every backup has one.
struct BackupInventory {
  /// The highest height that a stored certificate, hand-over or snapshot shows as final.
  Height final_height = 0;
  /// The epoch that the consecutive intact hand-overs lead to.
  Epoch epoch = 0;
  /// The hand-overs from `epoch` to that of the last header.
  uint64_t missing_handover_count = 0;
  /// The counts of headers and blocks below cover the heights above this one, up to final_height.
  Height pruned_height = 0;
  /// The source relied on object stores for the blocks up to this height. Absent ones count as missing.
  Height offloaded_height = 0;
  /// Includes the headers whose certificate is lost.
  uint64_t missing_header_count = 0;
  /// Final blocks without an intact record; 0 for a validator.
  uint64_t missing_block_count = 0;
  Height first_missing_block_height = 0;
  Height last_missing_block_height = 0;
  /// Block segments that lack a final block, also a pruned or offloaded one; 0 for a validator.
  uint64_t missing_segment_count = 0;
  /// The intact snapshot that a restored producer starts from, or 0.
  Height snapshot_height = 0;
  /// A replay from snapshot_height needs pruned blocks; false for a validator.
  bool is_snapshot_missing = false;
  /// Neither `identity` nor a holder's store exists, so the source may be a holder that has lost every block.
  bool is_role_unknown = false;
  /// Files whose source was corrupt. A node repairs them from its peers.
  std::vector<std::string> corrupt_paths;

  /// Returns true if no file is corrupt and no height or epoch is missing, apart from pruned ones. A
  /// source without any final height cannot be told from one whose volumes are not mounted.
  bool is_complete() const {
    return final_height != 0 && missing_handover_count == 0 && missing_header_count == 0 && missing_block_count == 0 &&
           !is_snapshot_missing && !is_role_unknown && corrupt_paths.empty();
  }
};

/// Reads every file of `manifest`, which must exist in `backup_directory`. Writes nothing. Blocking.
BackupInventory read_backup_inventory(const std::filesystem::path& backup_directory, const BackupManifest& manifest);

/// Returns the pruned height of the header store in `directory`, whatever its chain, or 0.
Height read_stored_pruned_height(const std::filesystem::path& directory);

}  // namespace proofledger
