#include "recovery/scrub_progress.hpp"

#include "history/pruned_timestamps.hpp"

namespace proofledger {
namespace {

constexpr FileFormat file_format{{'P', 'L', 'S', 'C', 'R', 'U', 'B', 'S'}, 1};

struct ProgressRecord {
  InodeIdentity file_identity;
  ScrubProgress progress;
};

InodeIdentity read_inode_identity(FileSystem& file_system, const std::filesystem::path& path) {
  return file_system.open_file(path, OpenMode::read_only)->get_identity();
}

}  // namespace

std::optional<ScrubProgress> read_scrub_progress(FileSystem& file_system, const ScrubProgressFile& file) {
  const auto& [path, chain_id] = file;
  auto record = read_timestamp_file<std::optional<ProgressRecord>>(file_system, path, {file_format, chain_id});
  if (!record || record->file_identity != read_inode_identity(file_system, path) ||
      record->progress.pass.remaining_count > record->progress.pass.height_count) {
    return std::nullopt;
  }
  return std::move(record->progress);
}

void write_scrub_progress(FileSystem& file_system, const ScrubProgressFile& file, const ScrubProgress& progress) {
  replace_record_file(
      file_system, file.path, {file_format, file.chain_id}, [&](const std::filesystem::path& temporary_path) {
        return encode(std::optional(ProgressRecord{read_inode_identity(file_system, temporary_path), progress}));
      });
}

}  // namespace proofledger
