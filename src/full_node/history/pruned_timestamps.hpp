#pragma once

#include "history/block_store.hpp"
#include "history/ledger_times.hpp"
#include "storage/header_store.hpp"
#include "storage/value_file.hpp"

namespace proofledger {

inline constexpr std::string_view pruned_timestamps_file_name = "pruned-timestamps";
/// The most runs that fit into a file, beside the other fields.
inline constexpr size_t stored_run_count_max = (RecordLog::payload_size_max / sizeof(TimestampRun)) - 2;

/// Returns true if the holders checked the timestamp of `ordered`. Version 0.1.0 checked none.
inline bool has_checked_timestamp(const OrderedBlock& ordered) {
  return ordered.block->descriptor.rules_version != RulesVersion::version_1;
}

/// What the dates of later blocks need of the blocks from height 1 to timestamps.last_height.
struct PrunedTimestamps {
  TimestampRuns timestamps;
  /// A height with a rules version above 1, in the first run that ends with one.
  Height checked_height = UINT64_MAX;
};

/// Returns a default value if the file is missing, invalid or unreadable.
template <typename Value>
Value read_timestamp_file(FileSystem& file_system, const std::filesystem::path& path, const FileIdentity& identity) {
  return read_repairable_value_file<Value>(file_system, path, identity).value_or(Value{});
}

/// Returns an empty value if `data_directory` has no valid, readable file.
PrunedTimestamps read_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory,
                                        const Hash& chain_id);

/// Replaces the file, unless `pruned` has over stored_run_count_max runs. Blocking.
void write_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory, const Hash& chain_id,
                             const PrunedTimestamps& pruned);

/// Extends the file to `height`, before the stores are pruned to it. Leaves it unchanged if a required header or block
/// is missing; TimestampExchange then fetches its content. Blocking.
void record_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory,
                              const Hash& chain_id, const HeaderStore& header_store, const BlockStore& block_store,
                              Height height);

}  // namespace proofledger
