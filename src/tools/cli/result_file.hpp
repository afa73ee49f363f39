#pragma once

// Files that a command writes after an operation that cannot be undone.

#include <filesystem>

#include "base/result.hpp"

namespace proofledger {

/// Fails with "file_unwritable" unless `path` can be written, and with a usage error if its content is a key, a token,
/// a token registry or a genesis. Leaves the file system unchanged.
Status check_replaceable_content(const std::filesystem::path& path);

/// Also fails, with "file_exists", for the results of a payout, which only that payout may replace.
Status check_result_file(const std::filesystem::path& path);

/// Calls check_result_file(), and atomically replaces the content of `path`.
Status write_result_file(const std::filesystem::path& path, std::string_view content);

}  // namespace proofledger
