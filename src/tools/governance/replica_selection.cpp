#include "governance/replica_selection.hpp"

#include <map>
#include <ranges>

#include "chain/release_quorum.hpp"

namespace proofledger {

std::vector<ReplicaChain> merge_replica_chains(std::span<const SignedReport> reports) {
  // A recovery raises the view within its epoch. A holder's hand-over rules out the other chains of earlier epochs.
  std::map<std::tuple<Epoch, Rank, Hash>, ReplicaChain, std::greater<>> merged;
  for (const auto& [report, signature] : reports) {
    for (const ReplicaChain& chain : report.state.holder.replicas.chains) {
      const Vote& tip = chain.tip;
      ReplicaChain& entry = merged.try_emplace({tip.epoch, tip.rank, tip.justify_tip.header_hash}, chain).first->second;
      entry.has_further_blocks |= chain.has_further_blocks;
      entry.is_conflicting |= chain.is_conflicting;
    }
  }
  const auto chains = std::views::values(merged);
  return {chains.begin(), chains.end()};
}

Status check_replicas_reported(std::span<const SignedReport> reports, std::span<const StoredTip> tips) {
  const auto is_importing = [](const SignedReport& signed_report) {
    return signed_report.report.state.holder.replicas.is_importing;
  };
  if (std::ranges::none_of(reports, is_importing)) return {};
  const std::vector<ReplicaChain> chains = merge_replica_chains(reports);
  for (const StoredTip& tip : tips) {
    const auto has_height = [&](const ReplicaChain& chain) {
      return chain.tip.justify_tip.height == tip.header_height;
    };
    if (tip.header_height == 0 || std::ranges::any_of(chains, has_height)) continue;
    return make_error(
        "recovery_outdated",
        "{} has headers up to height {}, but no holder has its certificate, so its chain may conflict with "
        "theirs. Draft again once it can reach them, or leave it out of --status-urls to give it up",
        tip.node_name, tip.header_height);
  }
  return {};
}

std::optional<Hash> select_import_tip(const Membership& membership, std::span<const SignedReport> reports,
                                      std::span<const StoredTip> tips) {
  std::vector<uint32_t> holder_indexes;
  for (const auto& [report, signature] : reports) {
    if (report.node.role == NodeRole::producer && !report.state.holder.replicas.awaits_tip) {
      holder_indexes.push_back(report.node.index);
    }
  }
  if (!has_release_quorum(membership, holder_indexes) || !check_replicas_reported(reports, tips)) return std::nullopt;
  for (const ReplicaChain& chain : merge_replica_chains(reports)) {
    if (chain.has_further_blocks && !chain.is_conflicting) return chain.tip.justify_tip.header_hash;
  }
  return std::nullopt;
}

}  // namespace proofledger
