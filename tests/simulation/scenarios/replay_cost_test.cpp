#include "simulation/scenarios/history_checks.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using ReplayCostTest = LoadedClusterTest;

TEST_F(ReplayCostTest, ReplayAfterAPowerLossComputesOneRootForManyBlocks) {
  cluster.run_for(20s);
  cluster.finish();
  const Height block_count = cluster.get_finalized_height();
  ClusterMember& producer = cluster.get_leader();
  ASSERT_EQ(producer.get_number("snapshot_height"), 0);
  for (ClusterMember& member : cluster.get_members()) member.host.lose_power();
  const auto job_count = std::make_shared<uint64_t>();
  producer.host.settings.adjust_job_duration = [job_count](std::string_view queue_name, Duration duration) {
    *job_count += queue_name == "commit";
    return duration;
  };
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.wait_until("the replay ends", [&] { return producer.get_number("finalized_height") >= block_count; });
  // A commit job computes at most one root.
  EXPECT_LT(*job_count, block_count / 2);
}

TEST(DueSnapshotTest, ShortReplayEndsBeforeASnapshotStarts) {
  SimulatedCluster cluster({.settings = {.producer = {.snapshot_interval_transactions = 8000}}});
  cluster.wait_until_ready();
  ClusterMember& target = get_follower(cluster, 2);
  target.skips_periodic_snapshots = true;
  target.restart();
  cluster.start_load({.transactions_per_second = 200});
  cluster.run_for(25s);
  cluster.finish();
  const Height replayed_height = cluster.get_finalized_height();
  target.skips_periodic_snapshots = false;
  target.host.settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
    return queue_name == "block-read" ? Duration(20ms) : duration;
  };
  target.restart();
  cluster.wait_until("a snapshot is written", [&] { return target.get_number("snapshot_height") != 0; });
  // A replay is taken to end 100 blocks below the final height.
  EXPECT_GE(target.get_number("snapshot_height") + 100, replayed_height);
}

class ReplayBesideSnapshotsTest : public LoadedClusterTest {
 protected:
  ReplayBesideSnapshotsTest()
      : LoadedClusterTest({.settings = {.producer = {.snapshot_interval_transactions = 3000,
                                                     .snapshot_sync_transactions_min = 3000}}}) {}

  ClusterMember& target = get_follower(cluster, 2);
};

TEST_F(ReplayBesideSnapshotsTest, LongReplayOfStoredBlocksIsSkippedWithASnapshotOfAPeer) {
  target.skips_periodic_snapshots = true;
  target.restart();
  cluster.run_for(25s);
  cluster.finish();
  const uint64_t skippable_block_count =
      cluster.get_leader().get_number("snapshot_height") - target.get_number("snapshot_height");
  ASSERT_GT(skippable_block_count, 300);
  // The replay then takes several seconds, in which the peers offer their snapshots.
  target.host.settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
    return queue_name == "block-read" ? Duration(20ms) : duration;
  };
  target.restart();
  cluster.wait_until("the producer serves", [&] { return target.get_status().is_serving(); });
  EXPECT_GT(target.get_number("snapshot_syncs_total"), 0);
}

TEST_F(ReplayBesideSnapshotsTest, StatementOfNewBlocksDoesNotWaitForTheReplayOfAllHistory) {
  cluster.run_for(15s);
  for (uint32_t index = 0; index < 4; ++index) {
    ClusterMember& producer = cluster.get_member(make_producer_id(index));
    producer.restore_disk({.image = producer.back_up_disk().image, .indexed_height = 0});
  }
  const Height restored_height = cluster.get_finalized_height();
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.wait_until("the producer serves", [&] { return target.get_status().is_serving(); });
  const Height first_height = target.get_number("finalized_height");
  const Answer answer = send_query(cluster, target, StatementQuery{.from = RangeBound{.value = first_height}});
  ASSERT_LT(target.get_number("history_height"), restored_height);
  expect_known_failure("the index is rebuilt from the first block on",
                       [&] { EXPECT_FALSE(std::holds_alternative<QueryError>(answer)); });
}

}  // namespace
}  // namespace proofledger
