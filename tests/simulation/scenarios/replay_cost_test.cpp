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

void set_job_duration(ClusterMember& member, std::string_view name, Duration job_duration) {
  member.host.settings.adjust_job_duration = [=](std::string_view queue_name, Duration duration) {
    return queue_name == name ? job_duration : duration;
  };
}

TEST(DueSnapshotTest, SlowStepsHaveSeveralChunks) {
  constexpr uint32_t chunk_count = 20;
  SimulatedCluster cluster(
      {.settings = {.producer = {.snapshot_interval_transactions = 1000}}, .account_count = chunk_count * 16384});
  cluster.wait_until_ready();
  ClusterMember& target = get_follower(cluster, 2);
  const auto job_count = std::make_shared<uint64_t>();
  target.host.settings.adjust_job_duration = [job_count](std::string_view queue_name, Duration duration) {
    *job_count += queue_name == "snapshot";
    return queue_name == "snapshot" ? Duration(30ms) : duration;
  };
  cluster.start_load({.transactions_per_second = 40});
  cluster.wait_until("a snapshot is written", [&] { return target.get_number("snapshot_height") != 0; });
  EXPECT_LT(*job_count, chunk_count / 2);
}

/// The target replays its own blocks for `replay_duration`, while the others offer a snapshot of thirteen chunks.
class ReplayBesideDownloadTest : public LoadedClusterTest {
 protected:
  static constexpr Duration replay_duration = 15s;

  ReplayBesideDownloadTest()
      : LoadedClusterTest(
            {.settings = {.producer = {.snapshot_interval_transactions = 3000, .snapshot_sync_transactions_min = 3000}},
             .account_count = 240'000}) {
    target.skips_periodic_snapshots = true;
    target.restart();
    cluster.run_for(15s);
    cluster.finish();
    // Two threads read blocks.
    set_job_duration(target, "block-read", 2 * replay_duration / static_cast<int64_t>(cluster.get_finalized_height()));
  }

  void restart_target(Duration chunk_duration) {
    for (const uint32_t offset : {0U, 1U, 3U})
      set_job_duration(get_follower(cluster, offset), "snapshot-serve", chunk_duration);
    target.restart();
  }

  ClusterMember& target = get_follower(cluster, 2);
};

TEST_F(ReplayBesideDownloadTest, FailingDownloadsDoNotSlowTheReplay) {
  restart_target(/*chunk_duration=*/60s);
  cluster.run_for(replay_duration + 2s);
  EXPECT_GT(target.get_number("snapshot_sync_failures_total"), 0);
  EXPECT_TRUE(target.get_status().is_serving());
}

TEST_F(ReplayBesideDownloadTest, DownloadThatWouldEndAfterTheReplayIsAbandoned) {
  restart_target(/*chunk_duration=*/2s);
  cluster.run_for(12s);
  ASSERT_FALSE(target.get_status().is_serving());
  ASSERT_GT(target.get_number("snapshot_downloaded_bytes_total"), 0);
  EXPECT_THAT(target.host.get_file_system().list_directory("/data/snapshots"), testing::IsEmpty());
  cluster.run_for(5s);
  EXPECT_TRUE(target.get_status().is_serving());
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
  // The replay then takes about two seconds, in which the peers offer their snapshots.
  target.host.settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
    return queue_name == "block-read" ? Duration(7ms) : duration;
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
