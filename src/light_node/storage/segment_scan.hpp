#pragma once

// Reads the files of a store without opening it, so nothing is created, truncated or repaired. Blocking.

#include <map>

#include "storage/record_log.hpp"

namespace proofledger {

/// Opens a record file of any kind read-only. Returns nothing if it is missing or has no intact file header.
std::optional<RecordLog> open_record_file(FileSystem& file_system, const std::filesystem::path& path);

/// Returns the paths of the segment files with `extension` in the store `directory`, by their first height.
std::map<Height, std::filesystem::path> list_segment_files(const FileSystem& file_system,
                                                           const std::filesystem::path& directory,
                                                           std::string_view extension);

}  // namespace proofledger
