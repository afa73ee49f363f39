// View changes that interrupt the work on the tail.

#include "availability/messages.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

// The leaders order nothing above the head, as while the tail is full or ends an epoch. It needs the holder for
// custody.
TEST(ViewChangeTest, HolderResumesFetchingAHeadThatTheNextLeaderKeeps) {
  SimulatedCluster cluster;
  cluster.wait_until_ready();
  ClusterMember& holder = cluster.get_member(make_producer_id(3));
  holder.host.crash();
  cluster.get_member(make_producer_id(2)).host.crash();
  cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.run_for(300ms);
  const Height head_height = cluster.get_leader().get_number("executed_height");
  ASSERT_GT(head_height, cluster.get_finalized_height());

  cluster.get_network().set_delay_rule([&](const SentMessage& message) {
    const bool is_request = &message.sender == &holder.host && message.channel == Channel::ordering &&
                            (has_alternative_tag<OrderingMessage, ManifestRequest>(*message.bytes) ||
                             has_alternative_tag<OrderingMessage, BlockRequest>(*message.bytes));
    return is_request ? 10s : 0s;
  });
  // A resubmission would add a block.
  for (SimulatedHost* host : cluster.get_simulator().get_hosts()) {
    if (host->get_id().role == NodeRole::client) cluster.get_network().isolate({host});
  }
  holder.restart();
  cluster.run_for(300ms);
  cluster.get_leader().restart();
  cluster.wait_until("the next view starts", [&] { return holder.get_number("views_started_total") > 1; });
  cluster.run_for(300ms);
  ASSERT_LT(holder.get_number("executed_height"), head_height);

  // The delayed requests are lost.
  cluster.get_network().set_delay_rule(nullptr);
  for (const ClusterMember& peer : cluster.get_members()) cluster.get_network().break_link(holder.host, peer.host);
  cluster.wait_until("the holder has the head", [&] { return holder.get_number("executed_height") >= head_height; });
  // A view of its own would also make it fetch the head, but an archive never has one.
  EXPECT_EQ(cluster.get_view(), 2);

  cluster.get_network().heal();
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.finish();
}

constexpr size_t fork_block_count = 1000;

/// Lets the leader of an idle chain send a long fork to `holder` alone, and then pauses it.
void send_private_fork(SimulatedCluster& cluster, const ClusterMember& holder) {
  const Runtime& runtime = cluster.get_leader().host.get_runtime();
  const BlockHeader& header = cluster.get_checker().get_ledger().get_header(cluster.get_finalized_height());
  BlockKey tip{header.height, header.ordering_id};
  for (size_t index = 0; index < fork_block_count; ++index) {
    const OrderedBlockPtr block = create_block(tip, header.timestamp_ms, {}, current_rules_version,
                                               cluster.get_checker().get_ledger().get_model().get_account_count());
    tip = block->block->get_key();
    runtime.transport.send(holder.get_id(), Channel::ordering,
                           encode_shared<OrderingMessage>(BlockOrder{cluster.get_view(), block->get_manifest()}));
  }
  cluster.get_leader().host.pause();
  cluster.wait_until("the holder has the fork", [&] { return holder.get_number("executed_height") == tip.height; });
}

TEST(ViewChangeTest, NextLeaderDoesNotAdoptALongPrivateFork) {
  SimulatedCluster cluster;
  cluster.wait_until_ready();
  const ClusterMember& leader = cluster.get_leader();
  send_private_fork(cluster, cluster.get_member(make_producer_id(1)));
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_view(), 2);
  leader.host.resume();
  cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.finish();
  EXPECT_LT(cluster.get_finalized_height(), fork_block_count);
}

// A halt recovery warns of missing data unless a holder reports these blocks.
TEST(ViewChangeTest, RestartedHolderLoadsItsTailBelowAnAbandonedFork) {
  SimulatedCluster cluster;
  cluster.wait_until_ready();
  ClusterMember& holder = cluster.get_member(make_producer_id(2));
  send_private_fork(cluster, holder);
  cluster.get_leader().restart();
  cluster.start_load();
  cluster.run_for(2s);

  for (const ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::validator) member.host.crash();
  }
  cluster.run_for(300ms);
  const Height available_height = holder.get_number("available_height");
  ASSERT_GT(available_height, cluster.get_finalized_height());
  cluster.stop_load();
  cluster.run_for(20ms);
  for (const ClusterMember& member : cluster.get_members()) member.host.crash();
  holder.restart();
  cluster.wait_until("the holder has its tail",
                     [&] { return holder.get_number("executed_height") >= available_height; });
}

}  // namespace
}  // namespace proofledger
