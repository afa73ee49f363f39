#include "diagnosis/fork_findings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/hex.hpp"
#include "crypto/hash.hpp"
#include "diagnosis/report_fields.hpp"
#include "net/http_json.hpp"

namespace proofledger {
namespace {

std::optional<Finding> find_header_conflict(std::span<const NodeReport> reports) {
  std::map<uint64_t, std::map<std::string, std::vector<std::string>>> names_by_height_and_hash;
  for (const NodeReport& report : reports) {
    for (const auto& [height, hash] : report.header_hashes) {
      names_by_height_and_hash[height][hash].push_back(get_node_name(report));
    }
  }
  for (const auto& [height, names_by_hash] : names_by_height_and_hash) {
    if (names_by_hash.size() == 1) continue;
    Finding finding{.code = "headers_conflict"};
    std::vector<std::string> groups;
    for (const auto& [hash, names] : names_by_hash) {
      groups.push_back(format_names(names));
      finding.nodes.insert(finding.nodes.end(), names.begin(), names.end());
    }
    finding.message = fmt::format(
        "Nodes report different final headers at height {}: {}. The chain has forked, or a node lies. Stop payments, "
        "keep every disk, and run `proofledger audit`.",
        height, fmt::join(groups, " against "));
    return finding;
  }
  return std::nullopt;
}

std::optional<Finding> find_reported_conflict(std::span<const NodeReport> reports) {
  const NodeReport* lowest = nullptr;
  std::vector<std::string> names;
  for (const NodeReport& report : reports) {
    const uint64_t height = get_number(report, "conflict_height");
    if (height == 0) continue;
    names.push_back(get_node_name(report));
    if (lowest == nullptr || height < get_number(*lowest, "conflict_height")) lowest = &report;
  }
  if (lowest == nullptr) return std::nullopt;
  const auto get_hash = [&](std::string_view name) {
    return parse_fixed_hex<Hash>(get_string_member(lowest->status, name)).value_or(Hash());
  };
  return Finding{
      "finality_conflict",
      fmt::format("A client has a finality certificate for header {} at height {}, where {} has header {}. "
                  "Final blocks were lost without a declaration, as by a rollback of every disk, or a copy "
                  "of the cluster runs. Stop payments and the opening of wallets. The certificate is in "
                  "evidence/conflicting-finality on {}.",
                  format_hex(get_hash("conflict_header_hash")), get_number(*lowest, "conflict_height"),
                  get_node_name(*lowest), format_hex(get_hash("conflict_own_header_hash")), format_names(names)),
      names};
}

std::optional<Finding> find_pending_generation(std::span<const NodeReport> reports) {
  const std::vector<std::string> names = list_nodes_with(reports, "generation_pending", 1);
  if (names.empty()) return std::nullopt;
  return Finding{"generation_pending",
                 fmt::format("A recovery's generation has not started on {}, and they serve no client until it has. If "
                             "that lasts, start the holders that have the kept blocks, or draft another recovery.",
                             format_names(names)),
                 names};
}

std::optional<Finding> find_suspended_payments(std::span<const NodeReport> reports) {
  const std::vector<std::string> names = list_nodes_with(reports, "payments_suspended", 1);
  if (names.empty()) return std::nullopt;
  return Finding{"payments_suspended",
                 "A recovery may have lost blocks, and has suspended payments. Repeat the freezes and revocations of "
                 "those blocks, and their key changes and captures with governance's \"transaction approve\". Then "
                 "sign and submit \"registry draft --resume-payments\".",
                 names};
}

std::optional<Finding> find_nodes_in_later_epoch(std::span<const NodeReport> reports) {
  std::vector<uint64_t> holder_epochs;
  for (const NodeReport& report : reports) {
    if (report.status.contains("holder_count")) holder_epochs.push_back(get_number(report, "epoch"));
  }
  if (holder_epochs.empty()) return std::nullopt;
  std::ranges::sort(holder_epochs);
  const uint64_t median_epoch = holder_epochs[(holder_epochs.size() - 1) / 2];
  std::vector<std::string> names;
  for (const NodeReport& report : reports) {
    if (get_stored_epoch(report) > median_epoch) names.push_back(get_node_name(report));
  }
  if (names.empty()) return std::nullopt;
  return Finding{"epoch_ahead",
                 fmt::format("The holders run epoch {}, but a later one is stored on {}. Unless a membership change is "
                             "just taking effect, the holders lack a hand-over. Sign no recovery, keep those disks, "
                             "and check that `producer_endpoints` of those nodes names a running holder.",
                             median_epoch, format_names(names)),
                 names};
}

}  // namespace

std::vector<Finding> list_fork_findings(std::span<const NodeReport> reports) {
  std::vector<Finding> findings;
  for (std::optional<Finding> finding :
       {find_header_conflict(reports), find_reported_conflict(reports), find_nodes_in_later_epoch(reports),
        find_pending_generation(reports), find_suspended_payments(reports)}) {
    if (finding) findings.push_back(std::move(*finding));
  }
  return findings;
}

}  // namespace proofledger
