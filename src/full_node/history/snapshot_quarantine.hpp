#pragma once

// A corrupt snapshot may have the only copy of its intact pages and accounts. So it is renamed instead of removed, and
// stays with its page files until a verified snapshot replaces it. A node neither loads nor serves it. Blocking.

#include "chain/block_header.hpp"
#include "runtime/file_system.hpp"

namespace proofledger {

/// Renames the snapshot at `path`. Removes it instead if a snapshot of its height is already quarantined.
void quarantine_snapshot(FileSystem& file_system, const std::filesystem::path& path);

/// Returns the paths of the quarantined snapshots whose height is at most `height_max`.
std::vector<std::filesystem::path> list_quarantined_snapshots(const FileSystem& file_system,
                                                              const std::filesystem::path& directory,
                                                              Height height_max = UINT64_MAX);

/// Removes the quarantined snapshots up to `verified_height`, but not their page files. The caller must have verified
/// the snapshot of that height, with all its pages.
void remove_quarantined_snapshots(FileSystem& file_system, const std::filesystem::path& directory,
                                  Height verified_height);

}  // namespace proofledger
