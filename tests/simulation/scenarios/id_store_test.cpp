#include "history/snapshot.hpp"
#include "ids/id_page_file.hpp"
#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

constexpr AccountId treasury = 64;

/// Every snapshot moves all ids to pages, and every read of a page goes to the disk.
ClusterOptions make_paged_options(Duration scrub_interval) {
  ClusterOptions options{.account_count = treasury, .keyed_account_count = 4};
  ProducerSettings& producer = options.settings.producer;
  producer.snapshot_interval_transactions = producer.snapshot_sync_transactions_min = 500;
  producer.id_buffer_mib = producer.id_cache_mib = 0;
  producer.scrub_interval = scrub_interval;
  return options;
}

std::filesystem::path find_snapshot_directory(ClusterMember& holder) {
  for (const auto& [path, content] : holder.host.get_file_system().copy_image().files) {
    if (path.extension() == id_page_file_extension) return path.parent_path();
  }
  throw std::runtime_error("the holder has no page file");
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
  explicit PagedIdsTest(Duration scrub_interval = 1000s) : LoadedClusterTest(make_paged_options(scrub_interval)) {
    cluster.run_for(15s);
    EXPECT_GT(target.get_number("id_page_bytes"), 10'000);
  }

  void stop_load() {
    cluster.finish();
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
  const std::filesystem::path directory = find_snapshot_directory(target);
  for (const uint64_t number : list_id_page_files(disk, directory)) {
    disk.remove_file(get_id_page_file_path(directory, number));
  }
  cluster.run_for(10s);
  const Height snapshot_height = target.get_number("snapshot_height");
  target.restart();
  EXPECT_GE(target.get_number("finalized_height"), snapshot_height);
  cluster.wait_until_ready();
  expect_first_key_paid_once();
}

class ScrubbedIdsTest : public PagedIdsTest {
 protected:
  ScrubbedIdsTest() : PagedIdsTest(/*scrub_interval=*/1s) {}
};

TEST_F(ScrubbedIdsTest, IdleHolderFindsCorruptPages) {
  stop_load();
  EXPECT_GT(target.get_number("id_scrub_passes_total"), 5);
  corrupt_all_pages(target);
  const Height height = cluster.get_finalized_height();
  wait_for_repair(target);
  // An idle ledger would take longer to start a snapshot that reads them.
  EXPECT_LE(cluster.get_finalized_height(), height + 3);
  expect_first_key_paid_once();
}

}  // namespace
}  // namespace proofledger
