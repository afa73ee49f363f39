#include "validator/chain_discarder.hpp"

#include "storage/height_name.hpp"

namespace proofledger {
namespace {

constexpr const char* marker_file_name = "discard-chain";

/// Leaves the directories of the segment groups, as pruning does.
void remove_header_files(FileSystem& file_system, const std::filesystem::path& directory) {
  std::vector<std::string> names = file_system.list_directory(directory);
  for (const Height group_height : list_height_names(file_system, directory, "")) {
    const std::string group_name = format_height_name(group_height, "");
    std::erase(names, group_name);
    for (const std::string& name : file_system.list_directory(directory / group_name)) {
      file_system.remove_file(directory / group_name / name);
    }
    file_system.sync_directory(directory / group_name);
  }
  for (const std::string& name : names) file_system.remove_file(directory / name);
  file_system.sync_directory(directory);
}

void remove_handovers(FileSystem& file_system, const std::filesystem::path& data_directory) {
  if (file_system.exists(data_directory / "handovers")) file_system.remove_file(data_directory / "handovers");
  file_system.sync_directory(data_directory);
}

}  // namespace

void ChainDiscarder::complete_pending_discard(FileSystem& file_system, const std::filesystem::path& data_directory) {
  if (!file_system.exists(data_directory / marker_file_name)) return;
  const std::filesystem::path header_directory = data_directory / "headers";
  file_system.create_directories(header_directory);
  remove_header_files(file_system, header_directory);
  remove_handovers(file_system, data_directory);
  file_system.remove_file(data_directory / marker_file_name);
  file_system.sync_directory(data_directory);
}

bool ChainDiscarder::try_start_discard() {
  if (!is_allowed_) return false;
  if (std::exchange(has_started_, true)) return true;
  runtime_.logger.warn(
      "a certificate conflicts with the stored chain: discarding its headers and hand-overs, "
      "because this validator has signed nothing and has shown no final height");
  const auto write_marker = [&file_system = runtime_.file_system, directory = data_directory_] {
    file_system.open_file(directory / marker_file_name, OpenMode::read_write_create)->sync();
    file_system.sync_directory(directory);
    // The daemon takes the validator's slot from the hand-overs before it creates the next node.
    remove_handovers(file_system, directory);
  };
  runtime_.scheduler.create_job_queue("chain-discard", 1).submit(write_marker, [this] { needs_restart_ = true; });
  return true;
}

}  // namespace proofledger
