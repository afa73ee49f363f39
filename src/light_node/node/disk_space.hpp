#pragma once

#include <filesystem>

#include "runtime/node.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

inline constexpr uint64_t available_disk_size_min = uint64_t{16} << 20;

/// Returns true if the file system of the data `directory`, or of a store in it, has too few free bytes or inodes for a
/// node to run.
bool is_disk_full(const std::filesystem::path& directory);

/// Returns true if the message of `error` names ENOSPC or EDQUOT, as those of the file system and the index do.
bool is_space_error(const std::exception& error);

/// Returns true if a node that stopped for a full disk can start again. The margin covers its preallocated files.
bool has_disk_space_to_resume(const std::filesystem::path& directory);

/// While `scheduler` runs, keeps a file allocated in the data `directory` whenever has_disk_space_to_resume().
void maintain_space_reserve(Scheduler& scheduler, const std::filesystem::path& directory);
/// Removes that file, and returns true if it existed. The node can then run and delete blocks, but stores none.
bool release_space_reserve(const std::filesystem::path& directory);

/// Adds the free space and size of the file system of `directory` and of each store. disk_available_bytes and
/// disk_size_bytes repeat those of the required file system with the fewest free bytes.
void add_disk_status(const std::filesystem::path& directory, NodeStatus& status);

}  // namespace proofledger
