#pragma once

// Files that a command writes after an operation that cannot be undone.

#include <filesystem>

#include "base/result.hpp"

namespace proofledger {

/// Fails with "file_unwritable" unless `path` can be opened for writing. Leaves the file system unchanged.
Status check_result_file(const std::filesystem::path& path);

/// Replaces the content of `path`, or fails with "file_unwritable".
Status write_result_file(const std::filesystem::path& path, std::string_view content);

}  // namespace proofledger
