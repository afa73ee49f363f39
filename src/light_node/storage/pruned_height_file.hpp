#pragma once

// The file that tells pruned segments from lost ones. It is durable before any segment is removed.

#include "storage/record_log.hpp"

namespace proofledger {

inline constexpr std::string_view pruned_height_file_name = "pruned-height";

/// Returns 0 if the file in `directory` is missing or corrupt, so that the absent segments are fetched again. Fails
/// like check_file_identity(). Blocking.
Result<Height> read_pruned_height(FileSystem& file_system, const std::filesystem::path& directory,
                                  const Hash& chain_id);

/// Replaces the file atomically and durably. Blocking.
void write_pruned_height(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                         Height height);

/// Removes the file durably, if it exists. Blocking.
void remove_pruned_height(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace proofledger
