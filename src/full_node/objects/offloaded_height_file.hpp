#pragma once

// The file that tells offloaded block segments from lost ones. It is durable before any segment is removed.

#include "storage/value_file.hpp"

namespace proofledger {

inline constexpr std::string_view offloaded_height_file_name = "offloaded-height";
inline constexpr FileFormat offloaded_height_format{{'P', 'L', 'O', 'F', 'F', 'L', 'O', 'D'}, 1};

/// Returns 0 if the file is missing or corrupt, so that the absent blocks are fetched again. Blocking.
inline Result<Height> read_offloaded_height(FileSystem& file_system, const std::filesystem::path& data_directory,
                                            const Hash& chain_id) {
  return read_value_file<Height>(file_system, data_directory / offloaded_height_file_name,
                                 {offloaded_height_format, chain_id});
}

inline void write_offloaded_height(FileSystem& file_system, const std::filesystem::path& data_directory,
                                   const Hash& chain_id, Height height) {
  write_value_file(file_system, data_directory / offloaded_height_file_name, {offloaded_height_format, chain_id},
                   height);
}

/// Blocking.
inline void remove_offloaded_height(FileSystem& file_system, const std::filesystem::path& data_directory) {
  if (!file_system.exists(data_directory / offloaded_height_file_name)) return;
  file_system.remove_file(data_directory / offloaded_height_file_name);
  file_system.sync_directory(data_directory);
}

}  // namespace proofledger
