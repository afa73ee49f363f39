#include "simulation/copy_checks.hpp"

namespace proofledger {

void cancel_refused_removal(SimulatedCluster& cluster) {
  EpochPlan& plan = cluster.get_plan();
  const auto is_pending = [&] { return cluster.get_final_epoch() != plan.get_last_epoch(); };
  const auto is_removed_holder = [&](const ClusterMember& member) {
    return member.get_id().role == NodeRole::producer &&
           member.is_member_of(plan.get_chain(cluster.get_final_epoch())) &&
           !member.is_member_of(plan.get_last_chain());
  };
  const auto has_pruned_blocks = [](const ClusterMember& member) {
    return member.get_id().role == NodeRole::producer && member.host.is_running() &&
           member.get_number("pruned_height") != 0;
  };
  if (!is_pending() || std::ranges::none_of(cluster.get_members(), is_removed_holder)) return;
  cluster.run_for(5s);
  if (!is_pending() || std::ranges::none_of(cluster.get_members(), has_pruned_blocks)) return;
  const Submission& cancellation = cluster.get_workload().cancel_membership_change();
  cluster.wait_until("the nonce of the change is used",
                     [&] { return cancellation.record && cluster.get_finalized_height() >= cancellation.height; });
  if (is_pending()) plan.withdraw_last_change();
}

void check_member_copies(SimulatedCluster& cluster, Height last_height) {
  std::vector<NodeId> holders = list_members(cluster.get_plan().get_last_chain());
  std::erase_if(holders, [](NodeId node) { return node.role != NodeRole::producer; });
  for (Height height = 1; height <= last_height; ++height) {
    const BlockKey key{height, cluster.get_checker().get_ledger().get_header(height).ordering_id};
    const auto count = static_cast<size_t>(std::ranges::count_if(holders, [&](NodeId node) {
      // Only scrubbing finds a flipped bit.
      return cluster.get_member(node).has_durable_block(key) || cluster.get_member(node).has_flipped_bits();
    }));
    PROOFLEDGER_CHECK(count >= ClusterChecker::copy_count_min, "the members have {} copies of the block at height {}",
                      count, height);
  }
}

}  // namespace proofledger
