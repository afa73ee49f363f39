#pragma once

// The spare copy of a file that only grows, by whole pages. It is in a second file, may lag behind, and is read only in
// place of unreadable pages. Blocking.

#include "runtime/file_system.hpp"

namespace proofledger {

inline constexpr std::string_view spare_copy_extension = ".spare";

/// Reads all of `file`, and returns false if that fails.
bool is_file_readable(const File& file);

/// Makes the copy equal to the file at `path`. A failure only leaves it outdated.
void update_spare_copy(FileSystem& file_system, const std::filesystem::path& path);

/// If pages of the file at `path` are unreadable, atomically replaces it with a new file that takes those from the
/// copy. Does nothing unless the copy has all of them, and equals the file in the other pages that it has.
void restore_unreadable_pages(FileSystem& file_system, const std::filesystem::path& path);

}  // namespace proofledger
