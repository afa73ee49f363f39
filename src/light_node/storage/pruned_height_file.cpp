#include "storage/pruned_height_file.hpp"

#include "storage/value_file.hpp"

namespace proofledger {
namespace {

constexpr FileFormat pruned_height_format{{'P', 'L', 'P', 'R', 'U', 'N', 'E', 'D'}, 1};

}  // namespace

Result<Height> read_pruned_height(FileSystem& file_system, const std::filesystem::path& directory,
                                  const Hash& chain_id) {
  return read_repairable_value_file<Height>(file_system, directory / pruned_height_file_name,
                                            {pruned_height_format, chain_id});
}

void write_pruned_height(FileSystem& file_system, const std::filesystem::path& directory, const Hash& chain_id,
                         Height height) {
  write_value_file(file_system, directory / pruned_height_file_name, {pruned_height_format, chain_id}, height);
}

void remove_pruned_height(FileSystem& file_system, const std::filesystem::path& directory) {
  if (!file_system.exists(directory / pruned_height_file_name)) return;
  file_system.remove_file(directory / pruned_height_file_name);
  file_system.sync_directory(directory);
}

}  // namespace proofledger
