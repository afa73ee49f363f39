// Snapshots, pruning and restored disks across membership changes.

#include "availability/messages.hpp"
#include "simulation/scenarios/retention_fixture.hpp"

namespace proofledger {
namespace {

class HolderChangeTest : public RetentionTest {
 protected:
  ProducerMember create_archive(uint32_t failure_domain) { return plan.create_producer(failure_domain, true); }

  EpochPlan& plan = cluster.get_plan();
};

TEST_F(HolderChangeTest, NewArchiveReportsAttestingOnlyOnceItHasTheHistory) {
  const Height height = cluster.get_finalized_height();
  cluster.change_membership({.producers = {{8, create_archive(0)}}});
  ClusterMember& added = cluster.get_member(make_producer_id(8));
  cluster.wait_until("the archive is ready or attesting",
                     [&] { return added.get_status().is_ready || added.get_number("attesting") == 1; });
  ASSERT_EQ(count_stored_blocks(cluster, added, height), height);
  expect_complete_history(cluster, added);
  cluster.finish();
}

TEST(HolderRemovalTest, ReplacementsThatDoNotAwaitReadinessKeepThreeCopies) {
  ClusterOptions options{.chain = {.governance_key_count = 1}, .links = {.latency = {20ms, 30ms}}};
  options.settings.producer.snapshot_interval_transactions = 600;
  options.settings.producer.snapshot_sync_transactions_min = 600;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 50});
  cluster.run_for(50s);
  const Height height = cluster.get_finalized_height();
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.change_membership({.producers = {{index, cluster.get_plan().create_producer(index)}}});
    cluster.wait_until("the change is final", [&] { return cluster.get_final_epoch() == index + 1; });
    for (uint32_t offset = 1; offset < 4; ++offset) {
      ClusterMember& holder = cluster.get_member(make_producer_id((index + offset) % 4));
      ASSERT_EQ(count_stored_blocks(cluster, holder, height), height) << "after the replacement of slot " << index;
    }
  }
  cluster.finish();
}

TEST_F(HolderChangeTest, NewProducerLoadsASnapshotAndAttests) {
  apply_change({.producers = {{8, plan.create_producer(0)}}});
  ClusterMember& added = cluster.get_member(make_producer_id(8));
  cluster.wait_until("the producer attests", [&] { return added.get_number("attesting") == 1; });
  EXPECT_GT(added.get_number("snapshot_syncs_total"), 0);
  wait_until_pruned(added, cluster.get_finalized_height());
  cluster.finish();
}

TEST_F(HolderChangeTest, OfflineProducerLoadsASnapshotOfALaterEpoch) {
  producer.host.crash();
  apply_change({.validators = {{4, plan.create_validator()}}});
  apply_change({.provers = {{0, plan.create_prover(0)}}});
  const Height height = cluster.get_finalized_height();
  for (const uint32_t index : {0, 1, 3}) wait_until_pruned(cluster.get_member(make_producer_id(index)), height);
  apply_change({.validators = {{.index = 0}}});
  // Otherwise the replay of the archives' blocks could finish before the download.
  for (uint32_t index = first_archive_index; index < 8; ++index)
    cluster.get_network().partition({&producer.host}, {&cluster.get_member(make_producer_id(index)).host});
  producer.restart();
  cluster.wait_until("a snapshot is loaded", [&] { return producer.get_number("snapshot_syncs_total") > 0; });
  cluster.get_network().heal();
  cluster.wait_for_last_epoch();
  cluster.finish();
}

TEST_F(HolderChangeTest, ArchiveInAReusedSlotCountsForPruningOnlyWithTheData) {
  cluster.change_membership({.producers = {{first_archive_index, create_archive(0)}}});
  ClusterMember& replacement = cluster.get_member(archive.get_id());
  replacement.host.crash();
  cluster.wait_for_last_epoch();
  cluster.run_for(1s);
  expect_no_pruning();
  replacement.restart();
  wait_until_pruned(producer, cluster.get_finalized_height());
  expect_complete_history(cluster, replacement);
  cluster.finish();
}

TEST_F(HolderChangeTest, HistorySurvivesTheReplacementOfEveryArchive) {
  for (uint32_t index = first_archive_index; index < 8; ++index) {
    apply_change({.producers = {{index, create_archive(index % 4)}}});
    const ClusterMember& added = cluster.get_member(make_producer_id(index));
    cluster.wait_until("the archive attests", [&] { return added.get_number("attesting") == 1; });
  }
  wait_until_pruned(producer, cluster.get_finalized_height());
  expect_complete_history(cluster, cluster.get_member(make_producer_id(7)));
  cluster.finish();
}

TEST_F(HolderChangeTest, PrunedLookUpNamesTheCurrentArchives) {
  const ProducerMember replacement = create_archive(0);
  apply_change({.producers = {{first_archive_index, replacement}}});
  const QueryError error = std::get<QueryError>(look_up(cluster, producer, get_oldest_submission().get_key()));
  EXPECT_THAT(error.message, testing::HasSubstr(replacement.address));
  EXPECT_THAT(error.message, testing::Not(testing::HasSubstr(cluster.get_chain().get_address(archive.get_id()))));
}

TEST_F(HolderChangeTest, PrunedProducerThatBecomesAnArchiveRestoresTheHistory) {
  ProducerMember member = cluster.get_chain().membership.producers[2];
  member.is_archive = true;
  apply_change({.producers = {{2, member}}, .provers = {{.index = 2}}});
  cluster.wait_until("nothing is pruned", [&] { return producer.get_number("pruned_height") == 0; });
  expect_complete_history(cluster, producer);
  cluster.finish();
}

/// The parameter is true if the membership changes after the backups.
class OutdatedBackupTest : public LoadedClusterTest, public testing::WithParamInterface<bool> {
 protected:
  OutdatedBackupTest() : LoadedClusterTest({.chain = {.governance_key_count = 1}}) {}
};

TEST_P(OutdatedBackupTest, ChainHaltsUntilOneCurrentDiskReturns) {
  std::vector<ClusterMember*> holders;
  std::vector<DiskBackup> backups;
  backups.reserve(4);
  for (uint32_t index = 0; index < 4; ++index) {
    backups.push_back(holders.emplace_back(&cluster.get_member(make_producer_id(index)))->back_up_disk());
  }
  if (GetParam()) apply_change({.validators = {{4, cluster.get_plan().create_validator()}}});
  cluster.run_for(2s);
  for (ClusterMember* holder : holders) holder->host.crash();
  const DiskBackup current = cluster.get_leader().back_up_disk();
  for (size_t index = 0; index < holders.size(); ++index) {
    holders[index]->restore_disk(backups[index]);
    holders[index]->restart();
  }
  cluster.run_for(3s);
  expect_finality_halt();
  for (const ClusterMember* holder : holders) EXPECT_FALSE(holder->get_status().is_ready);

  holders.back()->restore_disk(current);
  holders.back()->restart();
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(MembershipChange, OutdatedBackupTest, testing::Bool());

}  // namespace
}  // namespace proofledger
