#pragma once

#include <filesystem>
#include <string>

#include "base/result.hpp"

namespace proofledger {

/// Returns the content of a regular file of at most 256 MiB, or the error "file_unreadable", which names the path.
Result<std::string> read_text_file(const std::filesystem::path& path);

enum class Durability : uint8_t { synced, unsynced };

/// Atomically replaces the file, and creates its missing parent directories. Throws IoError.
void replace_text_file(const std::filesystem::path& path, std::string_view text, Durability durability);

/// Like a synced replace_text_file(), but all users may read the file. For one without secrets and payment data.
void publish_text_file(const std::filesystem::path& path, std::string_view text);

}  // namespace proofledger
