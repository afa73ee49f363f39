#pragma once

// A crash can tear a header record that is rewritten in place to name a certificate. So the new records are durable in
// a redo file first, from which the next start completes them. Blocking.

#include "storage/header_segment.hpp"

namespace proofledger {

/// Replaces the redo file in `directory` atomically and durably. The certificates of `records` must be durable.
void write_pending_records(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                           const std::vector<HeaderRecord>& records);

/// Removes the redo file, if it exists. Its records must be durable in their segments.
void remove_pending_records(FileSystem& file_system, const std::filesystem::path& directory);

/// Durably writes each record of the redo file that is damaged in its segment, and removes the file. No segment may be
/// open. Fails like check_file_identity().
Status redo_pending_records(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                            const SegmentDirectory& segments);

}  // namespace proofledger
