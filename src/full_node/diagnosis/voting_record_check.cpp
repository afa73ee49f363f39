#include "diagnosis/voting_record_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "chain/membership.hpp"
#include "net/http_json.hpp"
#include "net/printable.hpp"

namespace proofledger {
namespace {

constexpr std::string_view recovery_advice =
    "governance must sign a recovery: run \"proofledger recovery draft\", or \"proofledger cluster recover\" for a "
    "development cluster.";

/// Returns the stake of each validator that runs without a voting record, by name.
std::map<std::string, uint64_t> map_lost_stakes(std::span<const NodeReport> reports) {
  std::map<std::string, uint64_t> stakes;
  for (const NodeReport& report : reports) {
    if (find_number_member(report.status, "has_voting_record") != 0) continue;
    stakes[make_printable(get_string_member(report.status, "node"))] =
        find_number_member(report.status, "validator_stake").value_or(0);
  }
  return stakes;
}

}  // namespace

std::optional<Finding> check_voting_records(std::span<const NodeReport> reports, uint64_t total_stake) {
  Finding finding{.code = "voting_records_lost"};
  uint64_t remaining_stake = total_stake;
  for (const auto& [name, stake] : map_lost_stakes(reports)) {
    finding.nodes.push_back(name);
    remaining_stake -= std::min(stake, remaining_stake);
  }
  if (finding.nodes.empty() || is_stake_quorum(remaining_stake, total_stake)) return std::nullopt;
  finding.message = fmt::format(
      "The chain has halted, because {} validators with stake {} of {} run without a voting record: their disks were "
      "erased, restored or copied. Do not restart them, and never run --initialize. Instead, {}",
      finding.nodes.size(), total_stake - remaining_stake, total_stake, recovery_advice);
  return finding;
}

std::string format_quorum_advice(std::span<const NodeReport> reports) {
  const auto awaits_holders = [](const NodeReport& report) {
    return find_number_member(report.status, "awaits_holders") == 1;
  };
  if (std::ranges::any_of(reports, awaits_holders)) {
    return fmt::format(
        "Restarted validators wait for the absent holders, which may have later final blocks. Start or reconnect "
        "those. No recovery helps unless a release quorum of holders runs; if one does, {}",
        recovery_advice);
  }
  const size_t lost_count = map_lost_stakes(reports).size();
  if (lost_count != 0) {
    return fmt::format("{} of them run without a voting record. Start or reconnect the others; failing that, {}",
                       lost_count, recovery_advice);
  }
  return fmt::format(
      "Start or reconnect those that are down. If they run, and their status has awaits_holders 1, start the absent "
      "holders. If it has awaits_locked_block 1, see \"Lock proofs\" in docs/internals/consensus.md. If it has "
      "has_voting_record "
      "0, {}",
      recovery_advice);
}

}  // namespace proofledger
