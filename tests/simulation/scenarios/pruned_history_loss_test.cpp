#include "history/snapshot.hpp"
#include "simulation/scenarios/retention_fixture.hpp"

namespace proofledger {
namespace {

TEST(PrunedHistoryLossTest, ProducerWithCorruptSnapshotsGetsANewOneFromAPeer) {
  ClusterOptions options = make_retention_options();
  options.settings.producer.snapshot_interval_transactions = 40'000;
  options.settings.producer.retention_block_count = 1;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 1000});
  cluster.run_for(15s);
  ClusterMember& producer = cluster.get_member(make_producer_id(2));
  for (uint32_t index = 0; index < 8; ++index) {
    if (index == 2) continue;
    ClusterMember& peer = cluster.get_member(make_producer_id(index));
    peer.skips_periodic_snapshots = true;
    peer.restart();
  }
  cluster.wait_until("the producer has pruned",
                     [&] { return producer.get_number("pruned_height") + 32 > cluster.get_finalized_height(); });
  cluster.stop_load();

  const Height pruned_height = producer.get_number("pruned_height");
  producer.restore_disk(producer.back_up_disk());
  for (uint32_t index = 0; index < 8; ++index) {
    SimulatedFileSystem& disk = cluster.get_member(make_producer_id(index)).host.get_file_system();
    for (const Height height : list_snapshots(disk, "/data/snapshots")) {
      ASSERT_TRUE(index == 2 || height <= pruned_height);
      if (index == 2) disk.flip_bit(get_snapshot_path("/data/snapshots", height), 8000);
    }
  }
  producer.restart();
  cluster.wait_until_ready(10s);
  cluster.finish();
}

TEST(PrunedHistoryLossTest, ArchivesWriteASnapshotWhileTheChainIsHalted) {
  ClusterOptions options = make_retention_options();
  options.settings.producer.retention_block_count = 1;
  SimulatedCluster cluster(options);
  for (uint32_t index = first_archive_index; index < 8; ++index) {
    ClusterMember& archive = cluster.get_member(make_producer_id(index));
    archive.skips_periodic_snapshots = true;
    archive.restart();
  }
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 1000});
  for (uint32_t index = 0; index < first_archive_index; ++index) {
    cluster.wait_until("the producer has pruned",
                       [&] { return cluster.get_member(make_producer_id(index)).get_number("pruned_height") != 0; });
  }
  cluster.stop_load();

  for (uint32_t index = 0; index < 8; ++index) {
    ClusterMember& holder = cluster.get_member(make_producer_id(index));
    holder.restore_disk(holder.back_up_disk());
    SimulatedFileSystem& disk = holder.host.get_file_system();
    for (const Height height : list_snapshots(disk, "/data/snapshots")) {
      ASSERT_LT(index, first_archive_index);
      disk.flip_bit(get_snapshot_path("/data/snapshots", height), 8000);
    }
  }
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.wait_until_ready(20s);
  cluster.finish();
}

TEST_F(RetentionTest, LostHeadersAffectOnlyTheQueriesThatNeedThem) {
  const DiskBackup backup = archive.back_up_disk();
  const Height backup_height = cluster.get_finalized_height();
  for (uint32_t index = 0; index < first_archive_index; ++index)
    wait_until_pruned(cluster.get_member(make_producer_id(index)), backup_height + 100);
  DiskBackup complete_backup = archive.back_up_disk();
  for (uint32_t index = first_archive_index; index < 8; ++index)
    cluster.get_member(make_producer_id(index)).restore_disk(backup);
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.wait_until_ready();
  cluster.run_for(10s);
  ASSERT_GT(archive.get_number("lost_blocks"), 0);
  ASSERT_FALSE(archive.get_header_store()->read_header(backup_height + 20));

  const auto get_code = [&](const Query& query) {
    const Answer answer = send_query(cluster, archive, query);
    const auto* error = std::get_if<QueryError>(&answer);
    return error != nullptr ? fmt::format("{}", error->code) : "ok";
  };
  const BlockHeader header = cluster.get_checker().get_ledger().get_header(cluster.get_finalized_height() - 20);
  EXPECT_EQ(get_code(StatementQuery{.from = RangeBound{.value = header.height}}), "ok");
  EXPECT_EQ(get_code(StatementQuery{.from = RangeBound{RangeBound::Unit::time_ms, header.timestamp_ms}}), "ok");
  EXPECT_EQ(get_code(OutcomesQuery{.first_position = {header.height, 0}}), "ok");
  EXPECT_EQ(get_code(OutcomesQuery{.first_position = {1, 0}, .last_height = 10}), "ok");
  EXPECT_EQ(get_code(StatementQuery{}), "unavailable");

  complete_backup.indexed_height = 0;
  ClusterMember& restored_archive = cluster.get_member(make_producer_id(first_archive_index + 1));
  restored_archive.restore_disk(complete_backup);
  restored_archive.restart();
  cluster.wait_until("the whole statement is available", [&] { return get_code(StatementQuery{}) == "ok"; });
}

}  // namespace
}  // namespace proofledger
