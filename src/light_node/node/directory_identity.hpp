#pragma once

// The file `identity` names the chain and the role that a data directory belongs to. Blocking.

#include "crypto/hash.hpp"
#include "runtime/file_system.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

/// Fails with "chain_mismatch" or "data_directory_invalid" if `directory` has the identity or the files of another
/// chain or role. A directory of version 0.2.0 or earlier has only the latter. Writes nothing.
Status check_directory_identity(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                                NodeRole role);

/// Returns the role in the file, whatever its chain. Returns nothing if it is missing or corrupt.
std::optional<NodeRole> read_directory_role(FileSystem& file_system, const std::filesystem::path& directory);

/// Durably writes the file, unless it is intact. Call it only once the stores have accepted the directory.
void store_directory_identity(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                              NodeRole role);

}  // namespace proofledger
