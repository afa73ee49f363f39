#pragma once

// The file `scrub-progress`, with which a restarted holder continues its scrubbing. Blocking.

#include "availability/messages.hpp"
#include "storage/scrub_cursor.hpp"

namespace proofledger {

struct ScrubProgress {
  /// When the holder had no overdue block.
  uint64_t wall_time_ms = 0;
  ScrubCursor::Pass pass;
  /// Blocks that were being read, or were known to be damaged or missing.
  std::vector<HeightRange> suspect_ranges;
};

struct ScrubProgressFile {
  std::filesystem::path path;
  Hash chain_id;
};

/// Returns nothing if the file is missing, invalid or unreadable, or is a copy: it describes only the original's disk.
std::optional<ScrubProgress> read_scrub_progress(FileSystem& file_system, const ScrubProgressFile& file);
void write_scrub_progress(FileSystem& file_system, const ScrubProgressFile& file, const ScrubProgress& progress);

}  // namespace proofledger
