#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "simulation/scenarios/history_checks.hpp"
#include "simulation/scenarios/retention_fixture.hpp"

namespace proofledger {
namespace {

constexpr AccountId treasury = 64;
constexpr const char* snapshot_directory = "/data/snapshots";

/// Every snapshot moves all ids to pages, and every read of a page goes to the disk.
ClusterOptions make_paged_options(Duration scrub_interval = 1000s, ClusterOptions options = {}) {
  options.account_count = treasury;
  options.keyed_account_count = 4;
  ProducerSettings& producer = options.settings.producer;
  producer.snapshot_interval_transactions = producer.snapshot_sync_transactions_min = 500;
  producer.id_buffer_mib = producer.id_cache_mib = 0;
  producer.scrub_interval = scrub_interval;
  return options;
}

/// Flips a bit in every page, while the holder runs.
void corrupt_all_pages(ClusterMember& holder) {
  SimulatedFileSystem& disk = holder.host.get_file_system();
  for (const auto& [path, content] : disk.copy_image().files) {
    if (path.extension() != id_page_file_extension) continue;
    for (uint64_t offset = 0; offset < content.size(); offset += sizeof(IdEntry)) disk.flip_bit(path, 8 * offset);
  }
}

class PagedIdsTest : public LoadedClusterTest {
 protected:
  explicit PagedIdsTest(const ClusterOptions& options = make_paged_options()) : LoadedClusterTest(options) {
    cluster.run_for(15s);
    EXPECT_GT(target.get_number("id_page_bytes"), 10'000);
  }

  /// Returns just after a snapshot of the target. The next one, which would read pages too, is many empty blocks away.
  void stop_load() {
    cluster.finish();
    const Height height = cluster.get_finalized_height();
    cluster.wait_until("a snapshot has all ids", [&] { return target.get_number("snapshot_height") >= height; });
    cluster.run_for(2s);
  }

  /// Submits the first key again with another amount, which must get the receipt of the first payment.
  void expect_first_key_paid_once() {
    const Submission& repeated = cluster.get_workload().submit_payment(treasury, "first", {1, 2});
    cluster.finish();
    EXPECT_EQ(repeated.record, first_payment.record);
    const Answer answer = look_up(cluster, target, first_payment.get_key());
    ASSERT_TRUE(std::holds_alternative<LookupAnswer>(answer));
    EXPECT_EQ(std::get<LookupAnswer>(answer).receipt.value().proof.records.at(0), first_payment.record);
  }

  void wait_for_repair(ClusterMember& holder) {
    cluster.wait_until("the holder has replaced its state", [&] {
      return holder.get_number("id_store_failures_total") > 0 && holder.get_status().is_ready;
    });
  }

  const Submission& first_payment = cluster.get_workload().submit_payment(treasury, "first", {1, 1});
  ClusterMember& target = get_follower(cluster, 2);
};

TEST_F(PagedIdsTest, PowerLossOnAllNodesKeepsEveryKey) {
  const Height snapshot_height = target.get_number("snapshot_height");
  for (ClusterMember& member : cluster.get_members()) member.host.lose_power();
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  EXPECT_GE(target.get_number("finalized_height"), snapshot_height);
  EXPECT_GT(target.get_number("id_page_bytes"), 0);
  cluster.wait_until_ready();
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, ErasedHolderDownloadsTheIds) {
  target.restore_disk({});
  target.restart();
  expect_complete_history(cluster, target);
  EXPECT_GE(target.get_number("snapshot_syncs_total"), 1);
  EXPECT_EQ(target.get_number("snapshot_sync_failures_total"), 0);
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, OldDiskDownloadsTheIds) {
  const DiskBackup backup = target.back_up_disk();
  cluster.run_for(20s);
  target.restore_disk(backup);
  target.restart();
  expect_complete_history(cluster, target);
  EXPECT_GE(target.get_number("snapshot_syncs_total"), 1);
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, ResultsAreRecomputedFromSnapshotsWithIds) {
  for (uint32_t index = 0; index < 4; ++index) {
    ClusterMember& producer = cluster.get_member(make_producer_id(index));
    producer.restore_disk({.image = producer.back_up_disk().image, .indexed_height = 0});
  }
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  expect_complete_history(cluster, target);
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, CorruptPagesUnderLoadAreReplaced) {
  for (ClusterMember* holder : {&target, &cluster.get_leader()}) {
    corrupt_all_pages(*holder);
    wait_for_repair(*holder);
  }
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, BlockWithACorruptPageIsNotExecuted) {
  stop_load();
  // Clients submit nothing to the target, so only its execution needs the pages.
  for (SimulatedHost* host : cluster.get_simulator().get_hosts()) {
    if (host->get_id().role == NodeRole::client) cluster.get_network().partition({&target.host}, {host});
  }
  corrupt_all_pages(target);
  const Submission& payment = cluster.get_workload().submit_payment(treasury, "second", {1, 1});
  wait_for_repair(target);
  cluster.wait_until("the payment is final", [&] { return payment.record.has_value(); });
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, CorruptPagesOfAllHoldersAreRecomputedFromBlocks) {
  stop_load();
  for (uint32_t index = 0; index < 4; ++index) corrupt_all_pages(cluster.get_member(make_producer_id(index)));
  cluster.start_load({.transactions_per_second = 200});
  for (uint32_t index = 0; index < 4; ++index) wait_for_repair(cluster.get_member(make_producer_id(index)));
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, CorruptPageIsNotAnsweredAsUnused) {
  stop_load();
  const PaymentId id = first_payment.transaction.payment->id;
  for (const Query& query : std::vector<Query>{LookupQuery{first_payment.get_key()}, PaymentsQuery{treasury, {id}},
                                               BulkLookupQuery{{first_payment.get_key()}}}) {
    // After a replay, the key is in memory until a snapshot and one more block are complete.
    cluster.wait_until_ready();
    cluster.run_for(3s);
    ASSERT_GT(target.get_number("snapshot_height"), first_payment.height);
    const uint64_t failure_count = target.get_number("id_store_failures_total");
    corrupt_all_pages(target);
    const Answer answer = send_query(cluster, target, query);
    ASSERT_TRUE(std::holds_alternative<QueryError>(answer));
    EXPECT_EQ(std::get<QueryError>(answer).code, ErrorCode("not_ready"));
    cluster.wait_until("the state is replaced",
                       [&] { return target.get_number("id_store_failures_total") > failure_count; });
  }
  cluster.wait_until_ready();
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, DeletedPageFilesAreWrittenAgain) {
  SimulatedFileSystem& disk = target.host.get_file_system();
  for (const uint64_t number : list_id_page_files(disk, snapshot_directory)) {
    disk.remove_file(get_id_page_file_path(snapshot_directory, number));
  }
  cluster.run_for(10s);
  const Height snapshot_height = target.get_number("snapshot_height");
  target.restart();
  EXPECT_GE(target.get_number("finalized_height"), snapshot_height);
  cluster.wait_until_ready();
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, IdsStayInMemoryWhileSnapshotsDoNotFit) {
  SimulatedFileSystem& disk = target.host.get_file_system();
  disk.set_capacity(disk.get_used_size() + (uint64_t{15} << 20));
  cluster.wait_until("two snapshots are skipped", [&] { return target.get_number("skipped_snapshots_total") >= 2; });
  disk.set_capacity(std::nullopt);
  const Height height = cluster.get_finalized_height();
  cluster.wait_until("a snapshot is written", [&] { return target.get_number("snapshot_height") >= height; });
  target.restart();
  EXPECT_GE(target.get_number("finalized_height"), height);
  cluster.wait_until_ready();
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, SourceOfCorruptPagesRepairsItselfAndIsNotBanned) {
  stop_load();
  ClusterMember& source = get_follower(cluster, 1);
  corrupt_all_pages(source);
  cluster.get_network().partition({&target.host}, {&cluster.get_leader().host, &get_follower(cluster, 3).host});
  target.restore_disk({});
  target.restart();
  wait_for_repair(source);
  cluster.get_network().heal();
  expect_complete_history(cluster, target);
  EXPECT_EQ(target.get_number("banned_recovery_sources"), 0);
  expect_first_key_paid_once();
}

class LyingIdSourceTest : public PagedIdsTest, public testing::WithParamInterface<std::string_view> {};

// An inflated count raises the size limit, so the next download also compares the ids with the state root.
TEST_P(LyingIdSourceTest, IsBannedAndAnotherHolderDelivers) {
  get_follower(cluster, 1).restart(GetParam());
  cluster.wait_until_ready();
  cluster.get_network().partition({&target.host}, {&cluster.get_leader().host, &get_follower(cluster, 3).host});
  // Without the first block, replay cannot overtake the downloads.
  for (const uint32_t offset : {0U, 1U, 3U}) {
    get_follower(cluster, offset)
        .host.get_file_system()
        .flip_bit("/data/blocks/00000000000000000001/00000000000000000001.blocks", 1600);
  }
  target.restore_disk({});
  target.restart();
  cluster.wait_until("the source is banned", [&] { return target.get_number("banned_recovery_sources") > 0; });
  EXPECT_THAT(list_id_page_files(target.host.get_file_system(), snapshot_directory), testing::IsEmpty());
  cluster.get_network().heal();
  cluster.wait_until("a snapshot is loaded", [&] { return target.get_number("snapshot_syncs_total") > 0; });
  EXPECT_GT(target.get_number("id_page_bytes"), 10'000);
  EXPECT_EQ(target.get_number("banned_recovery_sources"), 1);
}

INSTANTIATE_TEST_SUITE_P(Faults, LyingIdSourceTest, testing::Values("forge-snapshot", "inflate-id-count"));

class PrunedIdsTest : public PagedIdsTest {
 protected:
  PrunedIdsTest() : PagedIdsTest(make_paged_options(1000s, make_retention_options())) {}
};

TEST_F(PrunedIdsTest, HolderThatCannotReplayDownloadsTheIds) {
  ClusterMember& producer = cluster.get_member(make_producer_id(2));
  ASSERT_GT(producer.get_number("pruned_height"), first_payment.height);
  corrupt_all_pages(producer);
  wait_for_repair(producer);
  EXPECT_GE(producer.get_number("snapshot_syncs_total"), 1);
  const Submission& repeated = cluster.get_workload().submit_payment(treasury, "first", {1, 2});
  cluster.finish();
  EXPECT_EQ(repeated.record, first_payment.record);
}

class ScrubbedIdsTest : public PagedIdsTest {
 protected:
  ScrubbedIdsTest() : PagedIdsTest(make_paged_options(/*scrub_interval=*/1s)) {}
};

TEST_F(ScrubbedIdsTest, IdleHolderFindsCorruptPages) {
  stop_load();
  EXPECT_GT(target.get_number("id_scrub_passes_total"), 5);
  corrupt_all_pages(target);
  const Height height = cluster.get_finalized_height();
  wait_for_repair(target);
  EXPECT_LE(cluster.get_finalized_height(), height + 3);
  expect_first_key_paid_once();
}

}  // namespace
}  // namespace proofledger
