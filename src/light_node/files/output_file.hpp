#pragma once

// Files at paths that a user names. A failure or a crash loses no earlier content. Errors are "file_unwritable".

#include <filesystem>
#include <functional>
#include <ostream>

#include "base/result.hpp"

namespace proofledger {

/// Its error cancels the write, and is returned unchanged.
using ContentWriter = std::function<Status(std::ostream&)>;

/// Returns the absolute path that `path` leads to. Also follows a link whose target does not exist yet.
std::filesystem::path resolve_links(const std::filesystem::path& path);

/// Fails unless write_output_file() may write `path`. Leaves the file system unchanged.
Status check_output_access(const std::filesystem::path& path);

/// Returns false for a device, a pipe or an inherited descriptor, to which a second write_output_file() would append.
bool is_replaceable_file(const std::filesystem::path& path);

/// Atomically replaces the file that `path` leads to, and keeps its mode. A device, a pipe or an empty file is
/// written directly. The file of a standard stream or of another inherited descriptor is appended to.
Status write_output_file(const std::filesystem::path& path, const ContentWriter& write_content);

/// Atomically and durably creates a file with mode 0600. Fails if `path` exists.
Status create_private_file(const std::filesystem::path& path, std::string_view text);

}  // namespace proofledger
