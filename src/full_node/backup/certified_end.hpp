#pragma once

// Makes the backup of a running holder end at a finality certificate. A recovery cannot tell a block without one from
// an abandoned fork. See journal/decisions/consensus/certified-backups.md. Blocking, on the native file system.

#include <map>

#include "storage/record_log.hpp"

namespace proofledger {

/// The block log of a data directory at one moment.
struct BlockLogEnd {
  /// Of the final block that ends or replaces the stored ones. Dropped forks can be higher.
  Height height = 0;
  /// Of the block files, by the first height of their segment.
  std::map<Height, uint64_t> file_sizes;
};

/// Returns the current end of the block log once none of its blocks descends from the last final header. Returns
/// nothing if finality has stopped before that, after a timeout, or if a read fails.
std::optional<BlockLogEnd> wait_for_final_log_end(const std::filesystem::path& data_directory);

/// A running holder can have a certificate shortly before its block. Returns once the block log has reached `height`,
/// or after a timeout.
void wait_for_stored_block(const std::filesystem::path& data_directory, Height height);

/// Removes the blocks above `final_height` from the copy `data_directory`, unless they were stored before `end`.
/// Returns the files that it has changed or removed. Other hard links to them keep their content.
std::vector<std::filesystem::path> remove_later_blocks(const std::filesystem::path& data_directory,
                                                       const BlockLogEnd& end, Height final_height);

}  // namespace proofledger
