#include "history/snapshot_ids.hpp"
#include "simulation/scenarios/history_checks.hpp"
#include "simulation/scenarios/retention_fixture.hpp"
#include "support/known_failure.hpp"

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

  /// Clients then submit nothing to the target, so only its execution needs the pages.
  void disconnect_target_from_clients() {
    for (SimulatedHost* host : cluster.get_simulator().get_hosts()) {
      if (host->get_id().role == NodeRole::client) cluster.get_network().partition({&target.host}, {host});
    }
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
  disconnect_target_from_clients();
  corrupt_all_pages(target);
  const Submission& payment = cluster.get_workload().submit_payment(treasury, "second", {1, 1});
  wait_for_repair(target);
  cluster.wait_until("the payment is final", [&] { return payment.record.has_value(); });
  expect_first_key_paid_once();
}

TEST_F(PagedIdsTest, PageThatFailsAfterItsPrefetchDoesNotStopTheNode) {
  stop_load();
  disconnect_target_from_clients();
  const uint64_t read_count = target.get_number("id_page_reads_total");
  cluster.get_workload().submit_payment(treasury, "second", {1, 1});
  ASSERT_TRUE(
      cluster.get_simulator().run_until([&] { return target.get_number("id_page_reads_total") > read_count; }, 5s));
  corrupt_all_pages(target);
  std::ignore = cluster.get_simulator().run_until([&] { return !target.host.is_running(); }, 5s);
  ASSERT_EQ(target.host.get_io_error(), std::nullopt);
  cluster.get_network().heal();
  cluster.start_load({.transactions_per_second = 200});
  wait_for_repair(target);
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

TEST_F(PagedIdsTest, NewKeysAreRefusedWhileNoHolderCanFlushItsBuffers) {
  for (uint32_t index = 0; index < 4; ++index) {
    SimulatedFileSystem& disk = cluster.get_member(make_producer_id(index)).host.get_file_system();
    disk.set_capacity(disk.get_used_size() + (uint64_t{15} << 20));
  }
  cluster.wait_until("two snapshots are skipped", [&] { return target.get_number("skipped_snapshots_total") >= 2; });
  // 1.2 MB of entries, with an id_buffer_mib of 0.
  const Submission* last_payment = nullptr;
  for (uint32_t index = 0; index < 30'000; ++index) {
    last_payment = &cluster.get_workload().submit_payment(treasury, fmt::format("{}/new", index), {1, 1});
    if (index % 100 == 0) cluster.run_for(50ms);
  }
  cluster.run_for(5s);
  EXPECT_FALSE(last_payment->record.has_value());
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.get_member(make_producer_id(index)).host.get_file_system().set_capacity(std::nullopt);
  }
  cluster.wait_until("the last payment is final", [&] { return last_payment->record.has_value(); });
}

class PageReadLimitTest : public PagedIdsTest {
 protected:
  explicit PageReadLimitTest(const ClusterOptions& options = make_paged_options()) : PagedIdsTest(options) {}

  /// Submits 100,000 keys a second, each of which reads a page. Returns the number of refusals that they cause.
  uint64_t submit_uncached_keys() {
    stop_load();
    Workload& workload = cluster.get_workload();
    const auto count_refusals = [&] {
      return workload.count_refusals(RefusalReason::overloaded) +
             workload.count_refusals(RefusalReason::quota_exceeded);
    };
    const uint64_t refusal_count = count_refusals();
    const uint64_t read_count = target.get_number("id_page_reads_total");
    for (uint32_t index = 0; index < 10'000; ++index) {
      workload.submit_payment(treasury, fmt::format("{}/new", index), {1, 1});
      if (index % 100 == 0) cluster.run_for(1ms);
    }
    cluster.finish();
    EXPECT_GE(target.get_number("id_page_reads_total"), read_count + 10'000);
    return count_refusals() - refusal_count;
  }
};

/// Each holder's disk reads `read_rate` pages a second.
class SlowPageDiskTest : public PagedIdsTest {
 protected:
  static constexpr int64_t read_rate = 1000;

  SlowPageDiskTest() {
    stop_load();
    Simulator& simulator = cluster.get_simulator();
    for (uint32_t index = 0; index < 4; ++index) {
      ClusterMember& holder = cluster.get_member(make_producer_id(index));
      // Without a cache, every stage reads the page again. Only the read before execution counts.
      holder.host.settings.adjust_job_duration = [&, idle_time = TimePoint(),
                                                  read_count = holder.get_number("id_page_reads_total")](
                                                     std::string_view queue_name, Duration duration) mutable {
        const uint64_t previous_count = std::exchange(read_count, holder.get_number("id_page_reads_total"));
        if (queue_name != "id-prefetch") return duration;
        idle_time = std::max(idle_time, simulator.get_time()) +
                    Duration(1s) * static_cast<int64_t>(read_count - previous_count) / read_rate;
        return std::chrono::duration_cast<Duration>(idle_time - simulator.get_time());
      };
    }
  }
};

TEST_F(SlowPageDiskTest, AdmissionFollowsTheMeasuredRateOfPageReads) {
  Workload& workload = cluster.get_workload();
  const uint64_t refusal_count = workload.count_refusals(RefusalReason::overloaded);
  const View view = cluster.get_view();
  std::vector<const Submission*> light_payments;
  for (uint32_t index = 0; index < 12 * read_rate; ++index) {
    workload.submit_payment(treasury, fmt::format("{}/new", index), {1, 1});
    if (index % 20 == 0) cluster.run_for(10ms);
    if (index % 200 == 0)
      light_payments.push_back(&workload.submit_payment(treasury + 1, fmt::format("{}/light", index), {1, 1}));
  }
  cluster.finish();
  EXPECT_GT(workload.count_refusals(RefusalReason::overloaded), refusal_count);
  EXPECT_EQ(cluster.get_view(), view);
  for (const Submission* payment : light_payments) EXPECT_LE(payment->latency / 1ms, 1000);
}

TEST_F(SlowPageDiskTest, BurstOfUncachedKeysDoesNotDelayALightSender) {
  Workload& workload = cluster.get_workload();
  for (uint32_t index = 0; index < 10 * read_rate; ++index) {
    workload.submit_payment(treasury, fmt::format("{}/new", index), {1, 1});
    if (index % 100 == 0) cluster.run_for(1ms);
  }
  const Submission& light_payment = workload.submit_payment(treasury + 1, "light", {1, 1});
  cluster.finish();
  expect_known_failure("the credits admit a burst of keys before they have measured the disks",
                       [&] { EXPECT_LE(light_payment.latency / 1ms, 1000); });
}

class LaggingFollowersTest : public LoadedClusterTest {
 protected:
  LaggingFollowersTest() : LoadedClusterTest({.keyed_account_count = 4}) {}
};

TEST_F(LaggingFollowersTest, DoNotBlameTheLeaderForALane) {
  const View view = cluster.get_view();
  HostList followers;
  for (const uint32_t offset : {1U, 2U, 3U}) followers.push_back(&get_follower(cluster, offset).host);
  for (SimulatedHost* host : cluster.get_simulator().get_hosts()) {
    if (host->get_id().role == NodeRole::client) cluster.get_network().partition(followers, {host});
  }
  // Two followers execute slower than the blocks arrive, so they are far behind when the idle lanes get batches.
  for (SimulatedHost* host : std::span(followers).first(2)) {
    host->settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
      return queue_name == "id-prefetch" ? Duration(400ms) : duration;
    };
  }
  cluster.run_for(3s);
  cluster.get_network().heal();
  cluster.run_for(6s);
  EXPECT_EQ(cluster.get_view(), view);
  for (SimulatedHost* host : followers) host->settings.adjust_job_duration = nullptr;
  cluster.finish();
}

TEST_F(LaggingFollowersTest, DoNotBlameTheLeaderForMissingCustody) {
  const View view = cluster.get_view();
  // Custody needs one of the two, and each stores a block only once it has executed an earlier one.
  const HostList followers{&get_follower(cluster, 1).host, &get_follower(cluster, 2).host};
  for (SimulatedHost* host : followers) {
    host->settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
      return queue_name == "id-prefetch" ? Duration(3s) : duration;
    };
  }
  cluster.run_for(12s);
  EXPECT_EQ(cluster.get_view(), view);
  for (SimulatedHost* host : followers) host->settings.adjust_job_duration = nullptr;
  cluster.finish();
}

class SlowPagesTest : public PageReadLimitTest {
 protected:
  SlowPagesTest()
      : PageReadLimitTest(make_paged_options(1000s, {.settings = {.ingress = {.id_page_reads_per_second = 30'000}}})) {}
};

TEST_F(SlowPagesTest, KeysOnUncachedPagesAreRefusedAboveTheRateOfTheStore) {
  EXPECT_GT(submit_uncached_keys(), 0);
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

class IdSourceTest : public PagedIdsTest {
 protected:
  /// Leaves `target` erased, and connected to no other holder than one with `fault`.
  void erase_target(std::string_view fault) {
    get_follower(cluster, 1).restart(fault);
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
  }
};

TEST_F(IdSourceTest, IdCountAboveTheFreeSpaceLeadsToAnotherHolder) {
  target.host.get_file_system().set_capacity(uint64_t{64} << 20);
  erase_target("inflate-id-count");
  cluster.wait_until("a download has failed", [&] { return target.get_number("snapshot_sync_failures_total") > 0; });
  cluster.get_network().heal();
  cluster.wait_until("a snapshot is loaded", [&] { return target.get_number("snapshot_syncs_total") > 0; });
  EXPECT_EQ(target.get_number("snapshot_sync_failures_total"), 1);
}

class LyingIdSourceTest : public IdSourceTest, public testing::WithParamInterface<std::string_view> {};

// No count of ids ends a download, so the first one is judged by its content.
TEST_P(LyingIdSourceTest, IsBannedAndAnotherHolderDelivers) {
  erase_target(GetParam());
  cluster.wait_until("the source is banned", [&] { return target.get_number("banned_recovery_sources") > 0; });
  EXPECT_EQ(target.get_number("snapshot_sync_failures_total"), 1);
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

/// After damage_holder() for all, replay is impossible, and each holder has one snapshot with one corrupt page.
class DamagedSnapshotsTest : public ScrubbedIdsTest {
 protected:
  struct Damage {
    ClusterMember* holder = nullptr;
    std::filesystem::path snapshot_path;
    std::filesystem::path page_path;
    uint64_t bit_index = 0;
    DiskImage image;
  };

  void wait_for_failures() {
    for (const Damage& damage : damages) {
      cluster.wait_until("the page has failed",
                         [&] { return damage.holder->get_number("id_store_failures_total") > 0; });
    }
  }

  /// The damaged bucket is the first for which `is_selected(bucket_index, bucket)` holds.
  Damage damage_holder(uint32_t index, const std::function<bool(uint32_t, const IdBucket&)>& is_selected) {
    ClusterMember& holder = cluster.get_member(make_producer_id(index));
    SimulatedFileSystem& disk = holder.host.get_file_system();
    prune_snapshots(disk, snapshot_directory, 1);
    disk.sync_directory(snapshot_directory);
    const auto path = get_snapshot_path(snapshot_directory, list_snapshots(disk, snapshot_directory).at(0));
    SnapshotReader reader = SnapshotReader::open(disk, path).value();
    const auto directory = std::make_shared<IdPageDirectory>(disk, snapshot_directory, 0);
    SnapshotBucketReader buckets = SnapshotBucketReader::open(reader, directory).value();
    IdBucketPtr bucket = buckets.read_bucket().value().second;
    for (uint32_t count = 0; !is_selected(count, *bucket); ++count) bucket = buckets.read_bucket().value().second;
    const IdPage page = bucket->get_page();
    const auto page_path = get_id_page_file_path(snapshot_directory, page.file->get_number());
    disk.flip_bit(page_path, 8 * page.offset);
    disk.flip_bit("/data/blocks/00000000000000000001/00000000000000000001.blocks", 1600);
    return {&holder, path, page_path, 8 * page.offset, disk.copy_durable_image(snapshot_directory)};
  }

  static std::filesystem::path get_quarantine_path(std::filesystem::path path) {
    return path.replace_extension(".quarantined");
  }

  std::vector<Damage> damages;
};

TEST_F(DamagedSnapshotsTest, PagesOfSnapshotsWithDifferentIdsAreCombined) {
  // Between the last snapshots of any two holders, random keys change every bucket of the treasury.
  for (uint32_t index = 0; index < 4; ++index) {
    ClusterMember& holder = cluster.get_member(make_producer_id(index));
    holder.skips_periodic_snapshots = true;
    holder.restart();
    cluster.wait_until_ready();
    for (uint32_t count = 0; count < 200; ++count) {
      cluster.get_workload().submit_payment(treasury, fmt::format("{}/{}/new", index, count), {1, 1});
    }
    cluster.run_for(5s);
  }
  for (uint32_t index = 0; index < 4; ++index) cluster.get_member(make_producer_id(index)).host.crash();
  std::set<std::filesystem::path> snapshot_paths;
  for (uint32_t index = 0; index < 4; ++index) {
    // Buckets split, so equal indexes in two snapshots would say nothing about their ids.
    const IdSlot slot{{0, 0, 0, 0, static_cast<uint8_t>(64 * index)}};
    const auto has_slot = [&](uint32_t, const IdBucket& bucket) { return bucket.prefix.matches(slot); };
    snapshot_paths.insert(damages.emplace_back(damage_holder(index, has_slot)).snapshot_path);
  }
  ASSERT_EQ(snapshot_paths.size(), 4);
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  wait_for_failures();
  cluster.wait_until_ready();
  const Submission& repeated = cluster.get_workload().submit_payment(treasury, "first", {1, 2});
  cluster.wait_until("the repeated key has a receipt", [&] { return repeated.record.has_value(); });
  EXPECT_EQ(repeated.record, first_payment.record);
  wait_for_progress();
}

/// All snapshots have the same ids. Holder `index` has lost the page of the bucket `index * bucket_index_step`.
class DamagedHoldersTest : public DamagedSnapshotsTest {
 protected:
  explicit DamagedHoldersTest(uint32_t bucket_index_step = 1) {
    cluster.finish();
    const Height height = cluster.get_finalized_height();
    for (uint32_t index = 0; index < 4; ++index) {
      const ClusterMember& holder = cluster.get_member(make_producer_id(index));
      cluster.wait_until("a snapshot has all ids", [&] { return holder.get_number("snapshot_height") >= height; });
    }
    cluster.run_for(2s);
    for (uint32_t index = 0; index < 4; ++index) {
      damages.push_back(
          damage_holder(index, [&](uint32_t count, const IdBucket&) { return count == index * bucket_index_step; }));
    }
    wait_for_failures();
  }
};

/// No holder has the first page, or all blocks with its ids. With those, a snapshot of the genesis would rebuild it.
class LostPageTest : public DamagedHoldersTest {
 protected:
  LostPageTest() : DamagedHoldersTest(/*bucket_index_step=*/0) {
    const std::filesystem::path path = "/data/blocks/00000000000000000001/00000000000000000001.blocks";
    for (const Damage& damage : damages) {
      SimulatedFileSystem& disk = damage.holder->host.get_file_system();
      const uint64_t size = disk.copy_durable_image(path.native()).files.at(path).size();
      for (uint64_t offset = size / 4; offset < size / 2; offset += 256) disk.flip_bit(path, 8 * offset);
    }
  }
};

TEST_F(LostPageTest, SnapshotsAndPagesStayUntilTheyAreReplaced) {
  for (const Damage& damage : damages) damage.holder->restart();
  cluster.run_for(10s);
  for (const Damage& damage : damages) {
    const DiskImage image = damage.holder->host.get_file_system().copy_durable_image(snapshot_directory);
    for (const auto& [path, content] : damage.image.files) {
      const auto file = image.files.find(path == damage.snapshot_path ? get_quarantine_path(path) : path);
      ASSERT_TRUE(file != image.files.end() && file->second == content) << path << " is missing or has changed";
    }
  }

  const Damage& repaired = damages.front();
  repaired.holder->host.crash();
  SimulatedFileSystem& disk = repaired.holder->host.get_file_system();
  disk.flip_bit(repaired.page_path, repaired.bit_index);
  disk.rename_file(get_quarantine_path(repaired.snapshot_path), repaired.snapshot_path);
  repaired.holder->restart();
  cluster.start_load({.transactions_per_second = 200});
  for (const Damage& damage : std::span(damages).subspan(1)) {
    const SimulatedFileSystem& other_disk = damage.holder->host.get_file_system();
    cluster.wait_until("the replaced files are removed", [&] {
      return !other_disk.exists(get_quarantine_path(damage.snapshot_path)) && !other_disk.exists(damage.page_path);
    });
  }
  cluster.wait_until_ready();
  const Submission& repeated = cluster.get_workload().submit_payment(treasury, "first", {1, 2});
  cluster.wait_until("the repeated key has a receipt", [&] { return repeated.record.has_value(); });
  EXPECT_EQ(repeated.record, first_payment.record);
  wait_for_progress();
}

TEST_F(DamagedHoldersTest, StateIsRebuiltFromTheIntactPagesOfSeveralHolders) {
  const Submission& payment = cluster.get_workload().submit_payment(treasury, "second", {1, 1});
  cluster.run_for(60s);
  EXPECT_TRUE(payment.record.has_value());
}

TEST_F(ScrubbedIdsTest, QuarantinedSnapshotIsRemovedAfterAReplay) {
  stop_load();
  SimulatedFileSystem& disk = target.host.get_file_system();
  const auto count_quarantined_files = [&] {
    return std::ranges::count_if(disk.list_directory(snapshot_directory),
                                 [](const std::string& name) { return name.ends_with(".quarantined"); });
  };
  // Without their snapshots, the other holders can deliver only blocks.
  for (uint32_t index = 0; index < 4; ++index) {
    ClusterMember& holder = cluster.get_member(make_producer_id(index));
    if (&holder == &target) continue;
    holder.skips_periodic_snapshots = true;
    holder.host.crash();
    prune_snapshots(holder.host.get_file_system(), snapshot_directory, 0);
    holder.restart();
  }
  cluster.wait_until_ready();
  corrupt_all_pages(target);
  cluster.wait_until("a snapshot is quarantined", [&] { return count_quarantined_files() > 0; });
  cluster.start_load({.transactions_per_second = 200});
  cluster.wait_until("no snapshot is quarantined", [&] { return count_quarantined_files() == 0; });
  EXPECT_EQ(target.get_number("snapshot_syncs_total"), 0);
}

}  // namespace
}  // namespace proofledger
