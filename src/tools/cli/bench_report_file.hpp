#pragma once

#include <filesystem>

#include "bench/run_record.hpp"
#include "cli/command.hpp"

namespace proofledger {

/// Returns the summary of `report` with the members of `parameters`. Unless `report_file` is empty, also writes them to
/// it, with the timeline and the raw record.
Result<CommandOutput> publish_report(const BenchReport& report, const boost::json::object& parameters,
                                     const std::filesystem::path& report_file);

/// Merges the report files of a run. Fails with "report_mismatch" unless each of its shards is given exactly once.
Result<CommandOutput> merge_report_files(const std::vector<std::filesystem::path>& shard_files,
                                         const std::filesystem::path& report_file);

}  // namespace proofledger
