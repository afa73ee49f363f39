#pragma once

#include "runtime/file_system.hpp"

namespace proofledger {

/// Has all files of a replica's copy of one chain. If the holders have lost that chain, the copy may be the last one.
/// The replica then marks it as abandoned, deletes nothing, and starts the next directory.
struct ChainDirectory {
  /// The number of abandoned copies before this one.
  uint64_t number = 0;
  std::filesystem::path path;
  /// The file that marks this copy as abandoned. It has the finality proof of the lowest lost header.
  std::filesystem::path marker_path;
  /// That of the previous copy. It may not exist.
  std::filesystem::path previous_marker_path;
};

/// Returns the directory after the last abandoned one in `data_directory`. Neither need exist. Blocking.
ChainDirectory find_chain_directory(const FileSystem& file_system, const std::filesystem::path& data_directory);

}  // namespace proofledger
