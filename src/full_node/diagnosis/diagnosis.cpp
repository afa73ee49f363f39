#include "diagnosis/diagnosis.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "chain/stake_margin.hpp"
#include "diagnosis/fork_findings.hpp"
#include "diagnosis/history_findings.hpp"
#include "diagnosis/member_findings.hpp"
#include "diagnosis/report_fields.hpp"
#include "diagnosis/voting_record_check.hpp"
#include "net/http_json.hpp"
#include "net/https_context.hpp"
#include "net/printable.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {
namespace {

/// Returns the running producer that knows most, or null. One that has just started understates every age.
const NodeReport* find_reference_producer(std::span<const NodeReport> reports) {
  const auto get_priority = [](const NodeReport& report) {
    return std::tuple(report.status.contains("holder_count"), get_number(report, "starting") == 0,
                      report.failed_path.empty(), get_number(report, "finalized_height"),
                      get_number(report, "attesting_new_blocks"), get_number(report, "connected_prover_threads") > 0,
                      get_number(report, "finalized_height_age_ms"));
  };
  const auto best = std::ranges::max_element(reports, {}, get_priority);
  return best != reports.end() && best->status.contains("holder_count") ? &*best : nullptr;
}

class Examination {
 public:
  Examination(std::span<const NodeReport> reports, const NodeReport& producer, Duration stall_duration)
      : reports_(reports), producer_(producer), stall_ms_(stall_duration / 1ms) {}

  void complete_diagnosis(Diagnosis& diagnosis) const {
    const size_t node_finding_count = diagnosis.findings.size();
    add_findings(diagnosis);
    if (get_field("starting") != 0 && diagnosis.findings.size() > node_finding_count) {
      // The producer cannot yet tell a member that is down from one that it has not reached.
      const std::string name = get_node_name(producer_);
      diagnosis.missing_validators.clear();
      diagnosis.findings.resize(node_finding_count);
      diagnosis.findings.push_back(
          {"producer_starting",
           fmt::format("{} has just started, and is still connecting or catching up. Try again in 10 s.", name),
           {name}});
    }
    const uint64_t height = get_field("finalized_height");
    diagnosis.finalized_height = height;
    diagnosis.executed_height = get_field("executed_height");
    if (!is_stalled()) {
      diagnosis.state = diagnosis.findings.empty() ? "healthy" : "degraded";
      diagnosis.summary = fmt::format("Block {} became final {:.1f} s ago, and {:.1f}% of the stake votes.", height,
                                      get_seconds("finalized_height_age_ms"), get_online_percent());
      return;
    }
    diagnosis.state = "stalled";
    diagnosis.summary = fmt::format("No block has become final for {:.1f} s. The last one is block {}.",
                                    get_seconds("finalized_height_age_ms"), height);
    if (!diagnosis.findings.empty()) return;
    diagnosis.findings.push_back({"cause_unknown",
                                  "Stake, custody, provers and disks look sufficient. Missing stake can take 20 s to "
                                  "show, so try again. Then look for \"requesting view\" in the producers' logs."});
  }

 private:
  void add_findings(Diagnosis& diagnosis) const {
    diagnosis.missing_validators = list_missing_validators();
    for (std::optional<Finding> finding :
         {check_holders(), check_custody(), check_answer_quorum(), check_stake(diagnosis.missing_validators),
          check_provers(), check_proving()}) {
      if (finding) diagnosis.findings.push_back(std::move(*finding));
    }
    for (Finding& finding : list_history_findings(producer_)) {
      if (!is_lag_caused_by_validators(finding)) diagnosis.findings.push_back(std::move(finding));
    }
    if (auto finding = check_readiness(diagnosis.findings)) diagnosis.findings.push_back(std::move(*finding));
  }

  uint64_t get_field(std::string_view name) const { return get_number(producer_, name); }
  double get_seconds(std::string_view name) const { return static_cast<double>(get_field(name)) / 1000; }
  double get_percent(uint64_t stake) const {
    return 100 * static_cast<double>(stake) / static_cast<double>(std::max<uint64_t>(get_field("stake_total"), 1));
  }
  double get_online_percent() const { return get_percent(get_field("stake_online")); }
  bool is_stalled() const { return get_field("finalized_height_age_ms") >= stall_ms_; }
  /// Without a ballot, validators have had nothing to answer.
  bool is_stake_known() const { return get_field("ballots_total") > 0; }
  bool lacks_quorum() const {
    return is_stalled() && is_stake_known() && !is_stake_quorum(get_field("stake_online"), get_field("stake_total"));
  }

  /// A restarted holder attests, and counts as caught up, only once a quorum of validators has answered it.
  bool awaits_validators() const {
    return lacks_quorum() || check_voting_records(reports_, get_field("stake_total")) || check_locks();
  }

  /// Returns true if `finding` reports holders as lagging that all have the last final block and await the validators.
  bool is_lag_caused_by_validators(const Finding& finding) const {
    const std::vector<std::string> names_at_final_height = get_node_list(producer_, "lagging_holders_at_final_height");
    const auto has_last_final_block = [&](const std::string& name) {
      const auto report = std::ranges::find(reports_, name, get_node_name);
      if (report == reports_.end()) return std::ranges::count(names_at_final_height, name) != 0;
      return get_number(*report, "finalized_height") >= get_field("finalized_height");
    };
    return finding.code == "holders_lagging" && is_stalled() && awaits_validators() &&
           std::ranges::all_of(finding.nodes, has_last_final_block);
  }

  std::vector<std::string> list_absent_members(NodeRole role) const {
    std::vector<std::string> names;
    for (const auto& member : producer_.absent_members) {
      if (member.key().starts_with(get_role_name(role))) names.push_back(make_printable(member.key()));
    }
    return names;
  }

  std::vector<MissingValidator> list_missing_validators() const {
    std::vector<MissingValidator> validators;
    if (!is_stake_known()) return validators;
    for (const std::string& name : list_absent_members(NodeRole::validator)) {
      const uint64_t stake = find_number_member(producer_.absent_members, name).value_or(0);
      validators.push_back({name, stake, get_percent(stake)});
    }
    std::ranges::stable_sort(validators, std::greater(), &MissingValidator::stake);
    return validators;
  }

  std::optional<Finding> check_holders() const {
    const std::vector<std::string> names = list_absent_members(NodeRole::producer);
    if (names.empty()) return std::nullopt;
    return Finding{"producers_down",
                   fmt::format("Producers are down or cut off, {} of {}: {}. Start them, or repair their network.",
                               names.size(), get_field("holder_count"), format_names(names)),
                   names};
  }

  std::optional<Finding> check_custody() const {
    const bool awaits_custody =
        is_stalled() && !awaits_validators() && get_field("executed_height") > get_field("available_height");
    std::vector<std::string> names = list_nodes_with(reports_, "attesting_new_blocks", 0);
    if (get_field("custody_satisfiable") != 0 && (!awaits_custody || names.empty())) return std::nullopt;
    std::string message = fmt::format(
        "Custody is short. A block is final only when {} holders, in enough failure domains, have stored it. Holders "
        "up: {}.",
        get_field("custody_signer_count_min"), get_field("live_holder_count"));
    if (!names.empty()) message += fmt::format(" Running, but not yet attesting: {}.", format_names(names));
    const std::vector<std::string> absent_names = list_absent_members(NodeRole::producer);
    if (!absent_names.empty()) message += fmt::format(" Bring back {}.", format_names(absent_names));
    names.insert(names.end(), absent_names.begin(), absent_names.end());
    return Finding{"custody_short", message, names};
  }

  std::optional<Finding> check_answer_quorum() const {
    if (get_field("live_holder_count") >= get_field("answer_holder_count_min") || check_custody()) return std::nullopt;
    const std::vector<std::string> names = list_absent_members(NodeRole::producer);
    return Finding{
        "holder_quorum_short",
        fmt::format("Receipts and reads need {} holders, and {} are up. Bring back {}.",
                    get_field("answer_holder_count_min"), get_field("live_holder_count"), format_names(names)),
        names};
  }

  /// Reports the holders that are not ready, except for those that `findings` name.
  std::optional<Finding> check_readiness(std::span<const Finding> findings) const {
    // A stall can make every holder unready.
    if (is_stalled()) return std::nullopt;
    std::vector<std::string> names = get_node_list(producer_, "unready_holders");
    for (const NodeReport& report : reports_) {
      const boost::json::value* ready = report.status.if_contains("ready");
      if (!report.status.contains("holder_count") || ready == nullptr || *ready == boost::json::value(true)) continue;
      if (std::ranges::count(names, get_node_name(report)) == 0) names.push_back(get_node_name(report));
    }
    for (const Finding& finding : findings) {
      for (const std::string& name : finding.nodes) std::erase(names, name);
    }
    if (names.empty()) return std::nullopt;
    return Finding{
        "holders_unready",
        fmt::format("Holders are running but not ready: {}. Unless they are starting or stopping, check their "
                    "load, links and logs.",
                    format_names(names)),
        names};
  }

  /// Reports the validators whose locks refuse all proposals, unless the quorum is missing even with their stake.
  std::optional<Finding> check_locks() const {
    const std::vector<std::string> names = list_nodes_with(reports_, "awaits_locked_block", 1);
    uint64_t running_stake = get_field("stake_online");
    for (const MissingValidator& validator : list_missing_validators()) {
      if (std::ranges::count(names, validator.name) != 0) running_stake += validator.stake;
    }
    if (!is_stalled() || names.empty() || !is_stake_quorum(running_stake, get_field("stake_total")))
      return std::nullopt;
    return Finding{"validators_locked",
                   fmt::format("Validators run, but refuse proposals that omit their locked block: {}. Start the "
                               "absent holders and validators, which may have that block or its lock proof. Failing "
                               "that, see \"Lock proofs\" in docs/internals/consensus.md.",
                               format_names(names)),
                   names};
  }

  std::optional<Finding> check_stake(std::span<const MissingValidator> validators) const {
    if (auto finding = check_voting_records(reports_, get_field("stake_total"))) return finding;
    if (auto finding = check_locks()) return finding;
    // As in the alert ProofledgerHaltMarginLow, absent stake has taken at least half of the margin.
    const uint64_t total_stake = get_field("stake_total");
    const uint64_t margin = compute_stake_margin(get_field("stake_online"), total_stake);
    if (!is_stake_known() || get_field("stake_online") >= total_stake ||
        2 * margin > compute_stake_margin(total_stake, total_stake)) {
      return std::nullopt;
    }
    Finding finding{.code = lacks_quorum() ? "no_quorum" : "stake_low"};
    std::vector<std::string> shares;
    for (const MissingValidator& validator : validators) {
      finding.nodes.push_back(validator.name);
      shares.push_back(fmt::format("{} ({:.3g}%)", validator.name, validator.percent));
    }
    finding.message = fmt::format(
        "{} Validators with {:.1f}% of the stake vote, and finality needs more than two-thirds. Missing: {}. {}",
        lacks_quorum() ? "There is no quorum."
                       : fmt::format("The quorum is at risk: its margin is {:.1f}% of the stake.", get_percent(margin)),
        get_online_percent(), format_names(shares),
        lacks_quorum() ? format_quorum_advice(reports_) : "Ask their operators to start or reconnect them.");
    return finding;
  }

  std::optional<Finding> check_provers() const {
    const std::vector<std::string> names = list_absent_members(NodeRole::prover);
    if (names.empty()) return std::nullopt;
    return Finding{"provers_down", fmt::format("Provers are down or cut off: {}. Start them.", format_names(names)),
                   names};
  }

  std::optional<Finding> check_proving() const {
    const uint64_t thread_count = get_field("connected_prover_threads");
    // Without a quorum or custody there may be no leader to hand out the work.
    const bool is_effect = thread_count > 0 && (lacks_quorum() || check_custody());
    const bool is_behind = get_field("unproven_age_ms") >= stall_ms_ || (is_stalled() && thread_count == 0);
    if (!is_behind || is_effect) return std::nullopt;
    return Finding{"proving_behind",
                   fmt::format("Proving is behind. {} transfers await a proof, the oldest block for {:.1f} s, and {} "
                               "prover threads are connected. Add provers or reduce the load.",
                               get_field("unproven_transfers"), get_seconds("unproven_age_ms"), thread_count)};
  }

  std::span<const NodeReport> reports_;
  const NodeReport& producer_;
  uint64_t stall_ms_;
};

std::optional<Finding> find_expiring_certificates(std::span<const NodeReport> reports) {
  constexpr std::string_view field = "certificate_remaining_seconds";
  std::vector<std::string> names;
  uint64_t seconds_min = UINT64_MAX;
  for (const NodeReport& report : reports) {
    const uint64_t seconds = get_number(report, field);
    if (std::cmp_greater_equal(seconds, certificate_warning_period / 1s)) continue;
    const std::vector<std::string> matches = list_nodes_with({&report, 1}, field, seconds);
    if (matches.empty()) continue;
    names.push_back(matches.front());
    seconds_min = std::min(seconds_min, seconds);
  }
  if (names.empty()) return std::nullopt;
  return Finding{"certificate_expiring",
                 fmt::format("Renew the HTTPS certificate of {}, and restart each. The first {}.", format_names(names),
                             seconds_min == 0 ? "has expired" : fmt::format("expires in {} hours", seconds_min / 3600)),
                 names};
}

std::optional<Finding> find_incomplete_reports(std::span<const NodeReport> reports) {
  std::vector<std::string> names;
  std::string_view path;
  for (const NodeReport& report : reports) {
    if (report.failed_path.empty()) continue;
    names.push_back(get_node_name(report));
    path = report.failed_path;
  }
  if (names.empty()) return std::nullopt;
  return Finding{"report_incomplete",
                 fmt::format("Requests such as GET {} failed at {}, so a fault may be missing here. Check the load and "
                             "any proxy, and try again.",
                             path, format_names(names)),
                 names};
}

}  // namespace

Diagnosis diagnose_ledger(std::span<const NodeReport> reports, Duration stall_duration) {
  Diagnosis diagnosis{.findings = list_fork_findings(reports)};
  if (const std::vector<std::string> names = list_nodes_with(reports, "disk_full", 1); !names.empty()) {
    diagnosis.findings.push_back(
        {"disk_full",
         fmt::format("The disk is full on {}. Free or add space; each node then resumes by itself.",
                     format_names(names)),
         names});
  }
  if (const std::vector<std::string> names = list_nodes_with(reports, "data_deleted", 1); !names.empty()) {
    diagnosis.findings.push_back(
        {"data_deleted",
         fmt::format("The data directory, or a part of it, was deleted or replaced on {}. These nodes have halted. "
                     "Mount or restore the directory, or leave it empty, and restart them.",
                     format_names(names)),
         names});
  }
  if (const std::vector<std::string> names = list_nodes_with(reports, "token_registry_outdated", 1); !names.empty()) {
    diagnosis.findings.push_back(
        {"token_registry_outdated",
         fmt::format("The token registry is invalid or unreadable on {}, so revoked tokens may still work there. "
                     "The log names the cause. Repair the file; no restart is needed.",
                     format_names(names)),
         names});
  }
  if (const std::vector<std::string> names = list_nodes_with(reports, "replica_refusing", 1); !names.empty()) {
    diagnosis.findings.push_back(
        {"replicas_unready",
         fmt::format("Replicas refuse clients: {}. They are catching up, reach too few holders, or lack a valid "
                     "holder_token_file. Compare lag_blocks and agreeing_source_count in their status.",
                     format_names(names)),
         names});
  }
  for (Finding& finding : list_member_findings(reports)) diagnosis.findings.push_back(std::move(finding));
  for (Finding& finding : list_object_store_findings(reports)) diagnosis.findings.push_back(std::move(finding));
  if (auto finding = find_expiring_certificates(reports)) diagnosis.findings.push_back(std::move(*finding));
  if (auto finding = find_incomplete_reports(reports)) diagnosis.findings.push_back(std::move(*finding));
  if (const NodeReport* producer = find_reference_producer(reports)) {
    Examination(reports, *producer, stall_duration).complete_diagnosis(diagnosis);
    return diagnosis;
  }
  diagnosis.state = "unreachable";
  diagnosis.summary = "No running producer answers, so the state of the ledger is unknown.";
  diagnosis.findings.push_back({"producers_down",
                                "The producers are down, are still loading their state, or do not serve HTTP to this "
                                "machine. Check their processes, their logs and the addresses."});
  return diagnosis;
}

}  // namespace proofledger
