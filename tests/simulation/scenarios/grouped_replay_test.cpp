// Faults during a replay that computes one state root for many blocks.

#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

ClusterOptions make_options() {
  ClusterOptions options{.chain = {.governance_key_count = 1}, .keyed_account_count = 4};
  options.settings.producer.snapshot_interval_transactions = 500;
  options.settings.producer.snapshot_sync_transactions_min = UINT32_MAX;
  return options;
}

/// The target has several hundred blocks of two epochs, and no snapshot.
class GroupedReplayTest : public LoadedClusterTest {
 protected:
  GroupedReplayTest() : LoadedClusterTest(make_options()) {
    target.skips_periodic_snapshots = true;
    target.restart();
    cluster.run_for(8s);
    apply_change({.validators = {{4, cluster.get_plan().create_validator()}}});
    cluster.run_for(12s);
    target.host.settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
      return queue_name == "block-read" ? Duration(10ms) : duration;
    };
  }

  ClusterMember& target = get_follower(cluster, 2);
};

TEST_F(GroupedReplayTest, SnapshotsAndPowerLossesDuringTheReplayLeaveTheRightState) {
  target.skips_periodic_snapshots = false;
  const Height height = cluster.get_finalized_height();
  const Height first_snapshot_height = target.get_number("snapshot_height");
  target.restart();
  for (Duration duration = 130ms; target.get_number("finalized_height") < height; duration += 370ms) {
    target.host.lose_power();
    target.start_if_stopped();
    cluster.run_for(duration);
  }
  cluster.wait_until("the target has a snapshot",
                     [&] { return target.get_number("snapshot_height") > first_snapshot_height; });
  target.restart();
  expect_complete_history(cluster, target);
  cluster.finish();
}

TEST_F(GroupedReplayTest, BlocksBeforeADamagedOneAreFinalizedWithoutItsRepair) {
  cluster.finish();
  const Height first_height = target.get_number("snapshot_height");
  const Height last_height = target.get_number("finalized_height");
  for (ClusterMember& member : cluster.get_members()) member.host.crash();
  const DiskImage image = target.back_up_disk().image;
  const auto get_block_file_size = [](const auto& file) {
    return file.first.string().starts_with("/data/blocks") ? file.second.size() : 0;
  };
  const auto file = std::ranges::max_element(image.files, {}, get_block_file_size);
  target.host.get_file_system().flip_bit(file->first, 8 * (file->second.size() * 2 / 3));
  target.restart();
  cluster.run_for(5s);
  const Height height = target.get_number("finalized_height");
  EXPECT_GT(height, first_height);
  EXPECT_LT(height, last_height);
  EXPECT_EQ(height, target.get_number("executed_height"));
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  expect_complete_history(cluster, target);
}

}  // namespace
}  // namespace proofledger
