#include "simulation/copy_checks.hpp"

#include "recovery/shard_assignment.hpp"

namespace proofledger {

void cancel_refused_removal(SimulatedCluster& cluster) {
  EpochPlan& plan = cluster.get_plan();
  const auto is_pending = [&] { return cluster.get_final_epoch() != plan.get_last_epoch(); };
  const auto is_removed_holder = [&](const ClusterMember& member) {
    return member.get_id().role == NodeRole::producer &&
           member.is_member_of(plan.get_chain(cluster.get_final_epoch())) &&
           !member.is_member_of(plan.get_last_chain());
  };
  const auto deletes_blocks = [&](const ClusterMember& member) {
    return member.get_id().role == NodeRole::producer && member.host.is_running() &&
           (member.get_number("pruned_height") != 0 || cluster.get_settings().producer.unsharded_block_count != 0);
  };
  if (!is_pending() || std::ranges::none_of(cluster.get_members(), is_removed_holder)) return;
  cluster.run_for(5s);
  // After a halt, the first pruning can precede the admission of the change.
  cluster.wait_until("the change is final or may be refused",
                     [&] { return !is_pending() || std::ranges::any_of(cluster.get_members(), deletes_blocks); });
  if (!is_pending()) return;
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
    const auto count = static_cast<size_t>(
        std::ranges::count_if(holders, [&](NodeId node) { return cluster.get_member(node).has_durable_block(key); }));
    PROOFLEDGER_CHECK(count >= ClusterChecker::copy_count_min, "the members have {} copies of the block at height {}",
                      count, height);
  }
}

void check_assigned_blocks(SimulatedCluster& cluster, ClusterMember& holder, Height last_height) {
  const ProducerSettings& settings = cluster.get_settings().producer;
  if (settings.unsharded_block_count == 0 || holder.has_flipped_bits()) return;
  const ShardAssignment shards(cluster.get_plan().get_last_chain().membership, settings.block_segment_height_count);
  const HeightSet unassigned_heights = shards.list_unassigned_heights(holder.get_id().index, last_height);
  for (Height height = 1; height <= last_height; ++height) {
    const BlockKey key{height, cluster.get_checker().get_ledger().get_header(height).ordering_id};
    PROOFLEDGER_CHECK(boost::icl::contains(unassigned_heights, height) || holder.has_durable_block(key),
                      "{} is ready without its assigned height {}", format_node_id(holder.get_id()), height);
  }
}

}  // namespace proofledger
