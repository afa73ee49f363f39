// A leader keeps finalizing its true chain, and also announces forks that it abandons with its next status.

#include "availability/messages.hpp"
#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

class AbandonedForkTest : public LoadedClusterTest {
 protected:
  static constexpr size_t fork_block_count = 2000;

  /// One fork exceeds the limit.
  AbandonedForkTest() : LoadedClusterTest({.settings = {.producer = {.abandoned_size_max = 64 << 10}}}) {
    cluster.stop_load();
    wait_for_progress();
    cluster.get_leader().is_byzantine = true;
  }

  void announce_fork(ClusterMember& holder) {
    const BlockHeader header = cluster.get_checker().get_ledger().get_header(cluster.get_finalized_height());
    BlockKey tip{header.height, header.ordering_id};
    const View view = cluster.get_view();
    ++fork_count;
    for (size_t index = 0; index < fork_block_count; ++index) {
      const OrderedBlockPtr block = create_block(tip, header.timestamp_ms + fork_count, {}, current_rules_version,
                                                 cluster.get_checker().get_ledger().get_model().get_account_count());
      tip = block->block->get_key();
      const Bytes order = encode<OrderingMessage>(BlockOrder{view, block->get_manifest()});
      ASSERT_TRUE(holder.host.get_node<Node>().on_message(cluster.get_leader().get_id(), Channel::ordering, order));
    }
  }

  /// Returns by how many bytes the disk of `holder` grows, while a transfer is finalized after each fork.
  uint64_t measure_disk_growth(ClusterMember& holder, int announced_fork_count) {
    const uint64_t initial_size = holder.host.get_file_system().get_used_size();
    for (int index = 0; index < announced_fork_count; ++index) {
      announce_fork(holder);
      cluster.run_for(500ms);
      wait_for_progress();
    }
    return holder.host.get_file_system().get_used_size() - initial_size;
  }

  const NodeId leader_id = cluster.get_leader().get_id();
  uint64_t fork_count = 0;
};

TEST_F(AbandonedForkTest, OneHolderStopsStoringForksAndKeepsFinalizing) {
  ClusterMember& holder = get_follower(cluster, 1);
  const uint64_t fork_size = measure_disk_growth(holder, 1);
  EXPECT_GT(fork_size, 100 * fork_block_count);
  const uint64_t later_size = measure_disk_growth(holder, 20);
  EXPECT_LT(later_size, fork_size);
  EXPECT_EQ(cluster.get_view(), 1);
  expect_complete_history(cluster, holder);
  cluster.finish();
}

TEST_F(AbandonedForkTest, LimitHoldsAcrossTheViewsOfOneLeader) {
  ClusterMember& holder = get_follower(cluster, 1);
  const uint64_t fork_size = measure_disk_growth(holder, 1);
  measure_disk_growth(holder, 1);
  // The holder keeps running, so its own view ends by a partition.
  do {
    const View view = cluster.get_view();
    cluster.get_network().isolate({&cluster.get_leader().host});
    cluster.wait_until("the leader is replaced", [&] { return cluster.get_view() > view; });
    cluster.get_network().heal();
    cluster.wait_until_ready();
    wait_for_progress();
  } while (cluster.get_leader().get_id() != leader_id);
  const uint64_t later_size = measure_disk_growth(holder, 1);
  cluster.finish();
  EXPECT_LT(later_size, fork_size / 2);
}

TEST_F(AbandonedForkTest, ChainContinuesAfterEveryLeaderHasExceededTheLimit) {
  for (View view = 1; view <= 4; ++view) {
    ASSERT_EQ(cluster.get_view(), view);
    for (uint32_t offset = 1; offset <= 3; ++offset) announce_fork(get_follower(cluster, offset));
    cluster.wait_until("the leader is replaced", [&] { return cluster.get_view() > view; }, 10s);
    wait_for_progress();
  }
  cluster.finish();
}

TEST_F(AbandonedForkTest, OneAbandonedForkAtEachFollowerReplacesTheLeader) {
  for (uint32_t offset = 1; offset <= 3; ++offset) announce_fork(get_follower(cluster, offset));
  cluster.wait_until("the leader is replaced", [&] { return cluster.get_view() == 2; }, 10s);
  wait_for_progress();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_view(), 2);
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
