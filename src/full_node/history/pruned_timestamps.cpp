#include "history/pruned_timestamps.hpp"

namespace proofledger {
namespace {

/// A file of version 1 may omit heights, so it counts as missing.
constexpr FileFormat file_format{{'P', 'L', 'T', 'S', 'P', 'R', 'U', 'N'}, 2};

}  // namespace

PrunedTimestamps read_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory,
                                        const Hash& chain_id) {
  return read_timestamp_file<PrunedTimestamps>(file_system, data_directory / pruned_timestamps_file_name,
                                               {file_format, chain_id});
}

void write_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory, const Hash& chain_id,
                             const PrunedTimestamps& pruned) {
  if (pruned.timestamps.runs.size() > stored_run_count_max) return;
  write_value_file(file_system, data_directory / pruned_timestamps_file_name, {file_format, chain_id}, pruned);
}

void record_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory,
                              const Hash& chain_id, const HeaderStore& header_store, const BlockStore& block_store,
                              Height height) {
  if (height <= header_store.get_pruned_height()) return;
  PrunedTimestamps pruned = read_pruned_timestamps(file_system, data_directory, chain_id);
  TimestampRuns& timestamps = pruned.timestamps;
  // Returns false if the block is required and unreadable.
  const auto check_rules_version = [&](const std::optional<BlockKey>& key) {
    if (!key || key->height >= pruned.checked_height) return true;
    const auto ordered = block_store.read_block(*key);
    if (ordered && has_checked_timestamp(**ordered)) pruned.checked_height = key->height;
    return ordered.has_value();
  };
  std::optional<BlockKey> previous_key;
  while (timestamps.last_height < height) {
    const auto header = header_store.read_header(timestamps.last_height + 1);
    if (!header) return;
    const size_t run_count = timestamps.runs.size();
    timestamps.add_block(header->height, header->timestamp_ms);
    if (timestamps.runs.size() != run_count && !check_rules_version(previous_key)) return;
    previous_key = {header->height, header->ordering_id};
  }
  if (check_rules_version(previous_key)) write_pruned_timestamps(file_system, data_directory, chain_id, pruned);
}

}  // namespace proofledger
