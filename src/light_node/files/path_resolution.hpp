#pragma once

#include <filesystem>

namespace proofledger {

/// Returns the canonical form that `path` has once its missing directories and link targets are created. A component
/// that cannot be resolved, such as a link to a pipe, stays as it is.
std::filesystem::path resolve_path(const std::filesystem::path& path);

/// Returns true if `path` resolves to `directory` or to a path below it.
bool is_path_within(const std::filesystem::path& path, const std::filesystem::path& directory);

}  // namespace proofledger
