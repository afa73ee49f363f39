#include "diagnosis/member_findings.hpp"

#include <fmt/format.h>

#include <set>

#include "diagnosis/report_fields.hpp"

namespace proofledger {
namespace {

/// Returns the distinct names that any node has in the status field `field_name`.
std::vector<std::string> merge_node_lists(std::span<const NodeReport> reports, std::string_view field_name) {
  std::set<std::string> names;
  for (const NodeReport& report : reports) {
    const std::vector<std::string> listed_names = get_node_list(report, field_name);
    names.insert(listed_names.begin(), listed_names.end());
  }
  return {names.begin(), names.end()};
}

}  // namespace

std::vector<Finding> list_member_findings(std::span<const NodeReport> reports) {
  std::vector<Finding> findings;
  const auto add_finding = [&](const char* code, const std::vector<std::string>& names,
                               fmt::format_string<std::string> message_format) {
    if (!names.empty()) findings.push_back({code, fmt::format(message_format, format_names(names)), names});
  };
  add_finding(
      "producers_faulty", merge_node_lists(reports, "faulty_producers"),
      "Producers have signed a forged proof, an invalid proposal or batch, or conflicting proposals: {}. Honest "
      "nodes rejected those. Treat each key as stolen, and remove the producer.");
  add_finding("key_in_use_twice", list_nodes_with(reports, "key_in_use_twice", 1),
              "Another process uses the key of {}, and keeps replacing its links. Stop one of the two. Together they "
              "can sign conflicting messages.");
  add_finding("id_buffer_full", list_nodes_with(reports, "id_buffer_full", 1),
              "Nodes refuse new payment ids, because they cannot write a snapshot: {}. Their logs name the cause, "
              "usually too little space for snapshots/. Add space; they then continue by themselves.");
  add_finding("relays_unreachable", merge_node_lists(reports, "unreachable_relays"),
              "Relays vote, but forward no vote of their group: {}. Their addresses probably accept no connection, so "
              "other validators use the producers' few spare links. Open the port, or change the address.");
  add_finding("aggregators_faulty", merge_node_lists(reports, "faulty_aggregators"),
              "Aggregators have sent the leader an invalid sum of votes: {}. Validators have left them. Treat each key "
              "as stolen, and remove the aggregator.");
  add_finding(
      "aggregators_isolated", list_nodes_with(reports, "hears_leader", 0),
      "Aggregators hear no leader: {}. Their validators use a slower path. Check their links to the producers.");
  add_finding("release_missing", list_nodes_with(reports, "awaits_release", 1),
              "Nodes lack a working program of the active release: {}. Install the required_release of their status; "
              "they then continue by themselves.");
  return findings;
}

}  // namespace proofledger
