#pragma once

#include "storage/decorated_file_system.hpp"

namespace proofledger {

/// More unreadable pages in one open file are a failure of the whole disk, and throw IoError.
inline constexpr size_t unreadable_page_count_max = 64;

/// For checksummed files that peers can restore. A page that fails to read twice reads as zeros, so that it is repaired
/// like any corruption, and a write replaces it. Unless `may_truncate_them`, truncate() throws instead of dropping one.
DecoratedFileSystem tolerate_unreadable_pages(FileSystem& file_system, bool may_truncate_them = true);

}  // namespace proofledger
