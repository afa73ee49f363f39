#include "cli/bench_report_file.hpp"

#include <set>

#include "bench/report_json.hpp"
#include "cli/json_text.hpp"
#include "cli/result_file.hpp"
#include "files/json_file.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

namespace json = boost::json;

/// Equal in all shards of a run.
constexpr std::array parameter_names{"proof_profile", "seed",        "rate",        "seconds",
                                     "wallet_count",  "start_at_ms", "shard_count", "traffic"};

struct ShardReport {
  json::object parameters;
  uint64_t index = 0;
  RunRecord record;
};

Result<ShardReport> read_shard_report(const json::value& document) {
  auto record = read_report_record(document);
  PROOFLEDGER_RETURN_IF_ERROR(record);
  const json::object& members = document.get_object();
  const std::optional<uint64_t> index = find_number_member(members, "shard_index");
  if (!index || index >= find_number_member(members, "shard_count")) {
    return make_error("report_invalid", "expected the report of one shard, with shard_index below shard_count");
  }
  ShardReport report{.index = *index, .record = std::move(*record)};
  for (const char* name : parameter_names) {
    if (!members.contains(name)) return make_error("report_invalid", "the member {} is missing", name);
    report.parameters[name] = members.at(name);
  }
  return report;
}

}  // namespace

Result<CommandOutput> publish_report(const BenchReport& report, const json::object& parameters,
                                     const std::filesystem::path& report_file) {
  CommandOutput output{.json = format_summary(report), .is_success = report.unresolved_count == 0};
  output.json.insert(parameters.begin(), parameters.end());
  if (report_file.empty()) return output;
  json::object document = output.json;
  const json::object details = format_details(report.record);
  document.insert(details.begin(), details.end());
  PROOFLEDGER_RETURN_IF_ERROR(write_result_file(report_file, format_plain_json(std::move(document)) + '\n'));
  return output;
}

Result<CommandOutput> merge_report_files(const std::vector<std::filesystem::path>& shard_files,
                                         const std::filesystem::path& report_file) {
  json::object parameters;
  std::set<uint64_t> shard_indexes;
  RunRecord merged;
  for (const std::filesystem::path& path : shard_files) {
    const auto shard = read_json_file(path).and_then(read_shard_report);
    if (!shard) return make_error("report_invalid", "report {}: {}", path.string(), shard.error().message);
    if (parameters.empty()) parameters = shard->parameters;
    if (shard->parameters != parameters) {
      return make_error("report_mismatch", "report {} has the parameters {}, expected {}", path.string(),
                        format_plain_json(shard->parameters), format_plain_json(parameters));
    }
    if (!shard_indexes.insert(shard->index).second) {
      return make_error("report_mismatch", "report {} repeats shard {}", path.string(), shard->index);
    }
    merged.merge_from(shard->record);
  }
  if (const auto count = find_number_member(parameters, "shard_count"); count != shard_indexes.size()) {
    return make_error("report_mismatch", "got the reports of {} shards, expected {}", shard_indexes.size(),
                      count.value_or(1));
  }
  return publish_report(summarize_record(std::move(merged)), parameters, report_file);
}

}  // namespace proofledger
