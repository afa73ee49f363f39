#include "diagnosis/fork_findings.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "diagnosis/report_fields.hpp"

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
  for (std::optional<Finding> finding : {find_header_conflict(reports), find_nodes_in_later_epoch(reports)}) {
    if (finding) findings.push_back(std::move(*finding));
  }
  return findings;
}

}  // namespace proofledger
