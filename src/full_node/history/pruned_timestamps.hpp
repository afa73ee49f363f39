#pragma once

#include "history/block_store.hpp"
#include "history/ledger_times.hpp"
#include "storage/header_store.hpp"
#include "storage/record_log.hpp"

namespace proofledger {

inline constexpr std::string_view pruned_timestamps_file_name = "pruned-timestamps";
/// The most runs that fit into a file, beside the other fields.
inline constexpr size_t stored_run_count_max = (RecordLog::payload_size_max / sizeof(TimestampRun)) - 2;

/// Returns true if the holders checked the timestamp of `ordered`. Version 0.1.0 checked none.
inline bool has_checked_timestamp(const OrderedBlock& ordered) {
  return ordered.block->descriptor.rules_version != RulesVersion::version_1;
}

/// What the dates of later blocks need of the blocks that this holder has pruned.
struct PrunedTimestamps {
  TimestampRuns timestamps;
  /// The lowest height that was read with a rules version above 1.
  Height checked_height = UINT64_MAX;
};

/// Returns an empty value if `data_directory` has no valid file.
PrunedTimestamps read_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory,
                                        const Hash& chain_id);

/// Extends the file to `height`, before the stores are pruned to it. Blocking.
void record_pruned_timestamps(FileSystem& file_system, const std::filesystem::path& data_directory,
                              const Hash& chain_id, const HeaderStore& header_store, const BlockStore& block_store,
                              Height height);

}  // namespace proofledger
