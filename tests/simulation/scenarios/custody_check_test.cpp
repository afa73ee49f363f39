#include "history/snapshot.hpp"
#include "simulation/scenarios/history_checks.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

ClusterOptions make_check_options() {
  ClusterOptions options;
  options.settings.producer.custody_check_interval = 50ms;
  options.settings.producer.block_segment_height_count = 16;
  options.settings.producer.snapshot_sync_transactions_min = 500;
  options.settings.producer.snapshot_interval_transactions = 2000;
  options.settings.consensus.header_segment_height_count = 16;
  options.settings.consensus.header_skip_lag_min = 64;
  return options;
}

class CustodyCheckTest : public LoadedClusterTest {
 protected:
  CustodyCheckTest() : LoadedClusterTest(make_check_options()) {}

  ClusterMember& observer = get_follower(cluster, 1);
  ClusterMember& target = get_follower(cluster, 2);
};

TEST_F(CustodyCheckTest, CopyCountFollowsLiveHoldersAndNothingIsPrunedByDefault) {
  cluster.run_for(10s);
  EXPECT_EQ(observer.get_number("block_copy_count"), 4);
  EXPECT_EQ(observer.get_number("failed_custody_challenges_total"), 0);
  EXPECT_EQ(observer.get_number("pruned_height"), 0);
  target.host.crash();
  cluster.wait_until("three copies are counted", [&] { return observer.get_number("block_copy_count") == 3; });
}

void zero_first_segment(ClusterMember& holder) {
  const auto file = holder.host.get_file_system().open_file(
      "/data/blocks/00000000000000000001/00000000000000000001.blocks", OpenMode::read_write_create);
  file->write_at(RecordLog::frame_size, Bytes(file->get_size() - RecordLog::frame_size));
  file->sync();
  ++holder.data_loss_count;
}

TEST_F(CustodyCheckTest, ReadyHolderHasNoDamagedBlock) {
  zero_first_segment(target);
  cluster.run_for(10ms);
  const bool is_ready_with_damage = target.get_status().is_ready && target.get_number("repaired_blocks_total") == 0;
  expect_known_failure("a holder notices damage only when it reads the block",
                       [&] { EXPECT_FALSE(is_ready_with_damage); });
}

TEST_F(CustodyCheckTest, FailedCheckRepairsBlockBetweenScrubPasses) {
  zero_first_segment(target);
  cluster.stop_load();
  cluster.wait_until("the segment is repaired", [&] { return target.get_number("repaired_blocks_total") >= 16; });
  EXPECT_GT(target.get_number("unanswerable_custody_challenges_total"), 0);
  EXPECT_GT(observer.get_number("failed_custody_challenges_total"), 0);
  expect_complete_history(cluster, target);
}

using StorageRecoveryTest = CustodyCheckTest;

TEST_F(StorageRecoveryTest, RunningHoldersRecomputeResultsIfEveryIndexIsLost) {
  cluster.run_for(6s);
  for (uint32_t offset = 0; offset < 4; ++offset) get_follower(cluster, offset).discard_outcome_index();
  uint64_t recomputed_count = 0;
  for (uint32_t offset = 0; offset < 4; ++offset) {
    expect_complete_history(cluster, get_follower(cluster, offset));
    recomputed_count += get_follower(cluster, offset).get_number("recomputed_blocks_total");
  }
  EXPECT_GT(recomputed_count, 0);
  cluster.finish();
}

TEST_F(StorageRecoveryTest, EmptyProducerIsReadyBeforeItHasAllHeaders) {
  cluster.run_for(15s);
  target.restore_disk({});
  target.restart();
  cluster.wait_until_ready();
  expect_complete_history(cluster, target);
  EXPECT_GT(target.get_number("repaired_headers_total"), 200);
  cluster.finish();
}

TEST_F(StorageRecoveryTest, CorruptGenesisAccountsAreFetched) {
  target.restore_disk({});
  const auto file = target.host.get_file_system().open_file("/genesis/accounts", OpenMode::read_write_create);
  file->write_at(file->get_size() - RecordLog::frame_size, Bytes(RecordLog::frame_size, 1));
  file->sync();
  target.restart();
  EXPECT_FALSE(target.get_status().is_ready);
  expect_complete_history(cluster, target);
  EXPECT_EQ(list_snapshots(target.host.get_file_system(), "/data/snapshots").back(), 0);
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
