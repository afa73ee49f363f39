#include "availability/messages.hpp"
#include "recovery/messages.hpp"
#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

/// Snapshots have three chunks. Links are slow enough that replay cannot overtake a download.
ClusterOptions make_sync_options() {
  ClusterOptions options{.links = {.latency = {8ms, 12ms}}, .account_count = 40'000};
  options.settings.producer.snapshot_interval_transactions = 3000;
  options.settings.producer.snapshot_sync_transactions_min = 1000;
  return options;
}

/// Without the first block, replay cannot overtake a download.
void lose_first_block(ClusterMember& holder) {
  holder.host.get_file_system().flip_bit("/data/blocks/00000000000000000001/00000000000000000001.blocks", 1600);
}

class SnapshotSyncTest : public LoadedClusterTest {
 protected:
  SnapshotSyncTest() : LoadedClusterTest(make_sync_options()) {
    cluster.run_for(30s);
    cluster.get_network().add_observer([this](const SentMessage& message) {
      if (message.channel != Channel::snapshot) return;
      const auto decoded = decode<RecoveryMessage>(*message.bytes).value();
      if (std::holds_alternative<SnapshotChunk>(decoded)) ++chunk_counts[message.sender.get_id()];
    });
  }

  void erase_target() {
    target.restore_disk({});
    target.restart();
  }

  void wait_for_number(const std::string& name, uint64_t value_min = 1) {
    cluster.wait_until(name + " is reached", [&] { return target.get_number(name) >= value_min; });
  }

  void expect_recovery() {
    expect_complete_history(cluster, target);
    cluster.finish();
  }

  /// Erases the target while the only producer that it reaches has `fault_name`.
  ClusterMember& erase_target_beside_faulty_holder(std::string_view fault_name) {
    ClusterMember& faulty_peer = get_follower(cluster, 1);
    faulty_peer.restart(fault_name);
    cluster.wait_until_ready();
    cluster.get_network().partition({&target.host}, {&cluster.get_leader().host, &get_follower(cluster, 3).host});
    erase_target();
    return faulty_peer;
  }

  ClusterMember& target = get_follower(cluster, 2);
  std::map<NodeId, uint64_t> chunk_counts;
};

TEST_F(SnapshotSyncTest, EmptyProducerSkipsReplayAndRestoresHistory) {
  const Height height = cluster.get_finalized_height();
  erase_target();
  cluster.wait_until("the producer serves", [&] { return target.get_status().is_serving(); });
  EXPECT_EQ(target.get_number("snapshot_syncs_total"), 1);
  ASSERT_LT(target.get_number("history_height"), height / 2);

  const auto& submissions = cluster.get_workload().get_submissions();
  const Answer answer = look_up(cluster, target, submissions[submissions.size() * 6 / 10]->get_key());
  EXPECT_EQ(std::get<QueryError>(answer).code, ErrorCode("index_lagging"));

  // Custody now needs the producer that lacks history.
  get_follower(cluster, 1).host.crash();
  wait_for_progress();
  expect_recovery();
  EXPECT_GT(target.get_number("backfilled_blocks_total"), height / 2);
  EXPECT_EQ(target.get_number("snapshot_sync_failures_total"), 0);
}

TEST_F(SnapshotSyncTest, ErasedLeaderRecovers) {
  ClusterMember& leader = cluster.get_leader();
  leader.restore_disk({});
  leader.restart();
  expect_complete_history(cluster, leader);
  EXPECT_EQ(leader.get_number("snapshot_syncs_total"), 1);
  cluster.finish();
}

TEST_F(SnapshotSyncTest, OldDiskDownloadsSnapshot) {
  const DiskBackup backup = target.back_up_disk();
  cluster.run_for(30s);
  target.restore_disk(backup);
  target.restart();
  wait_for_number("snapshot_syncs_total");
  expect_recovery();
}

TEST_F(SnapshotSyncTest, DownloadCancelsTheOwnSnapshot) {
  const auto delay_jobs = [](ClusterMember& member, std::string_view name, Duration delay) {
    member.host.settings.adjust_job_duration = [=](std::string_view queue_name, Duration duration) {
      return queue_name == name ? delay : duration;
    };
  };
  SimulatedFileSystem& disk = target.host.get_file_system();
  const auto is_writing = [&] { return disk.list_directory("/data/snapshots").back().ends_with(".tmp"); };
  cluster.wait_until("the target writes no snapshot", [&] { return !is_writing(); });
  delay_jobs(target, "snapshot", 2s);
  cluster.wait_until("the target writes a snapshot", is_writing);
  const Height own_height = std::stoull(disk.list_directory("/data/snapshots").back());
  cluster.get_network().partition(
      {&target.host}, {&cluster.get_leader().host, &get_follower(cluster, 1).host, &get_follower(cluster, 3).host});
  target.host.pause();
  cluster.run_for(30s);
  for (const uint32_t offset : {0U, 1U, 3U}) delay_jobs(get_follower(cluster, offset), "block-serve", 200ms);
  cluster.get_network().heal();
  cluster.run_for(2s);
  target.host.resume();
  wait_for_number("snapshot_syncs_total");
  EXPECT_THAT(list_snapshots(disk, "/data/snapshots"), testing::Not(testing::Contains(own_height)));
  EXPECT_EQ(target.get_number("skipped_snapshots_total"), 0);
  for (ClusterMember& member : cluster.get_members()) delay_jobs(member, "", 0s);
  wait_for_number("snapshot_height", cluster.get_finalized_height());
  expect_recovery();
}

TEST_F(SnapshotSyncTest, LostIndexIsRebuiltFromLocalBlocksWithoutDownload) {
  target.restore_disk({.image = target.back_up_disk().image, .indexed_height = 0});
  target.restart();
  expect_recovery();
  EXPECT_EQ(target.get_number("snapshot_syncs_total"), 0);
  EXPECT_GT(target.get_number("backfilled_blocks_total"), 0);
  EXPECT_THAT(chunk_counts, testing::IsEmpty());
  EXPECT_EQ(target.get_number("repaired_blocks_total"), 0);
}

TEST_F(SnapshotSyncTest, IndexThatIsDiscardedWhileRunningIsBackfilled) {
  const TransactionKey old_key = cluster.get_workload().get_submissions().front()->get_key();
  target.discard_outcome_index();
  const Answer answer = look_up(cluster, target, old_key);
  ASSERT_TRUE(std::holds_alternative<QueryError>(answer));
  EXPECT_EQ(std::get<QueryError>(answer).code, ErrorCode("index_lagging"));

  // The second discard interrupts the backfill.
  cluster.wait_until("the backfill has started", [&] { return target.get_number("indexed_height") > 0; });
  target.discard_outcome_index();
  EXPECT_TRUE(target.get_status().is_serving());
  expect_recovery();
  EXPECT_EQ(target.get_number("index_discards_total"), 2);
}

TEST_F(SnapshotSyncTest, BlocksAreReplayedIfEveryIndexIsLost) {
  for (uint32_t index = 0; index < 4; ++index) {
    ClusterMember& producer = cluster.get_member(make_producer_id(index));
    producer.restore_disk({.image = producer.back_up_disk().image, .indexed_height = 0});
  }
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  expect_recovery();
}

TEST_F(SnapshotSyncTest, ResultsAreRecomputedIfTheOnlyHolderWithAnIndexIsSilent) {
  ClusterMember& faulty_peer = get_follower(cluster, 1);
  const std::array honest_peers{&cluster.get_leader(), &target, &get_follower(cluster, 3)};
  faulty_peer.restart("refuse-to-serve");
  cluster.wait_until_ready();
  for (ClusterMember* producer : honest_peers) producer->discard_outcome_index();
  expect_recovery();
}

/// The parameter is true if the second power loss also loses the headers.
class InterruptedSnapshotSyncTest : public SnapshotSyncTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(HeaderLoss, InterruptedSnapshotSyncTest, testing::Bool());

TEST_P(InterruptedSnapshotSyncTest, PowerLossDuringDownloadAndBackfillResumes) {
  const bool loses_headers = GetParam();
  erase_target();
  wait_for_number("snapshot_downloaded_bytes_total");
  ASSERT_EQ(target.get_number("snapshot_syncs_total"), 0);
  target.host.lose_power();
  target.restart();

  wait_for_number("backfilled_blocks_total", 50);
  ASSERT_LT(target.get_number("history_height"), target.get_number("finalized_height") / 2);
  target.host.lose_power();
  // A slow disk may not have synced the headers yet. The snapshot is then loaded only after they are fetched again.
  if (loses_headers) {
    SimulatedFileSystem& disk = target.host.get_file_system();
    for (const auto& [path, content] : disk.copy_durable_image("/data/headers/").files) disk.remove_file(path);
  }
  chunk_counts.clear();
  target.restart();
  // With its header, the snapshot is loaded at the start, which snapshot_syncs_total does not count.
  EXPECT_EQ(target.get_number("executed_height") == 0, loses_headers);
  expect_recovery();
  EXPECT_EQ(target.get_number("snapshot_syncs_total"), loses_headers ? 1U : 0U);
  EXPECT_THAT(chunk_counts, testing::IsEmpty());
}

TEST_F(SnapshotSyncTest, CrashOfSourceFailsOver) {
  erase_target();
  cluster.wait_until("a chunk is sent", [&] { return !chunk_counts.empty(); });
  ClusterMember& source = cluster.get_member(chunk_counts.begin()->first);
  source.host.crash();
  wait_for_number("snapshot_syncs_total");
  source.restart();
  expect_recovery();
}

/// The parameter is the index of the lost chunk.
class LostChunkTest : public SnapshotSyncTest, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(ChunkIndexes, LostChunkTest, testing::Values(0, 1, 2));

TEST_P(LostChunkTest, ReconnectRestartsTheDownloadAndBansNobody) {
  bool has_broken_link = false;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (message.channel != Channel::snapshot) return;
    const auto chunk = decode_alternative<RecoveryMessage, SnapshotChunk>(*message.bytes);
    if (!chunk || chunk->chunk_index != GetParam() || std::exchange(has_broken_link, true)) return;
    SimulatedHost& source = cluster.get_member(message.sender.get_id()).host;
    cluster.get_simulator().schedule(0s, [&] { cluster.get_network().break_link(source, target.host); });
  });
  erase_target();
  wait_for_number("snapshot_syncs_total");
  EXPECT_TRUE(has_broken_link);
  EXPECT_EQ(target.get_number("snapshot_sync_failures_total"), 1);
  expect_recovery();
  EXPECT_EQ(target.get_number("banned_recovery_sources"), 0);
}

TEST_F(SnapshotSyncTest, TransferSurvivesPruning) {
  erase_target();
  cluster.wait_until("a chunk is sent", [&] { return !chunk_counts.empty(); });
  prune_snapshots(cluster.get_member(chunk_counts.begin()->first).host.get_file_system(), "/data/snapshots", 0);
  wait_for_number("snapshot_syncs_total");
  EXPECT_EQ(target.get_number("snapshot_sync_failures_total"), 0);
  expect_recovery();
}

TEST_F(SnapshotSyncTest, SourceRemovesItsCorruptSnapshotAndIsNotBanned) {
  for (const uint32_t offset : {0U, 1U, 3U}) {
    SimulatedFileSystem& disk = get_follower(cluster, offset).host.get_file_system();
    disk.flip_bit(get_snapshot_path("/data/snapshots", list_snapshots(disk, "/data/snapshots").front()), 12'000'000);
  }
  erase_target();
  wait_for_number("snapshot_sync_failures_total");
  expect_recovery();
  EXPECT_EQ(target.get_number("banned_recovery_sources"), 0);
}

class LyingSourceTest : public SnapshotSyncTest, public testing::WithParamInterface<std::string_view> {};

TEST_P(LyingSourceTest, IsBannedAndNotAskedAgain) {
  const ClusterMember& faulty_peer = erase_target_beside_faulty_holder(GetParam());
  wait_for_number("banned_recovery_sources");
  cluster.run_for(100ms);
  chunk_counts.clear();
  cluster.get_network().heal();
  expect_recovery();
  EXPECT_FALSE(chunk_counts.contains(faulty_peer.get_id()));
  EXPECT_EQ(target.get_number("banned_recovery_sources"), 1);
}

INSTANTIATE_TEST_SUITE_P(Faults, LyingSourceTest,
                         testing::Values("forge-snapshot", "inflate-snapshot", "forge-results"));

TEST_F(SnapshotSyncTest, LargeSnapshotIsJudgedByItsContent) {
  cluster.stop_load();
  ClusterMember& source = get_follower(cluster, 1);
  SimulatedFileSystem& disk = source.host.get_file_system();
  cluster.wait_until("the source serves its newest snapshot file", [&] {
    return source.get_number("snapshot_height") == list_snapshots(disk, "/data/snapshots").front();
  });
  const auto path = get_snapshot_path("/data/snapshots", list_snapshots(disk, "/data/snapshots").front());
  const SnapshotInfo info = SnapshotReader::open(disk, path).value().get_info();
  Account account;
  for (Nonce nonce = 2; nonce <= 240; nonce += 2) account.used_nonces.push_back({nonce, nonce});
  const auto writer = SnapshotWriter::create(disk, path, info);
  writer->append_accounts(std::vector(info.account_count, account));
  writer->commit();
  cluster.get_network().partition({&target.host}, {&cluster.get_leader().host, &get_follower(cluster, 3).host});
  for (const uint32_t offset : {0U, 1U, 3U}) lose_first_block(get_follower(cluster, offset));
  erase_target();

  wait_for_number("snapshot_sync_failures_total");
  const uint64_t first_size = target.get_number("snapshot_downloaded_bytes_total");
  ASSERT_GT(first_size, uint64_t{64} << 20);
  ASSERT_EQ(target.get_number("banned_recovery_sources"), 0);
  wait_for_number("banned_recovery_sources");
  EXPECT_EQ(target.get_number("snapshot_downloaded_bytes_total") - first_size,
            info.account_count * encode(account).size());
  cluster.get_network().heal();
  wait_for_number("snapshot_syncs_total");
  EXPECT_EQ(target.get_number("banned_recovery_sources"), 1);
}

TEST_F(SnapshotSyncTest, SnapshotsOfAnotherChainNeitherDisplaceOwnOnesNorAreServed) {
  SimulatedFileSystem& disk = target.host.get_file_system();
  const Height foreign_height = cluster.get_finalized_height() + 400;
  for (const Height height : {foreign_height, foreign_height + 1}) {
    SnapshotWriter::create(disk, get_snapshot_path("/data/snapshots", height), {.height = height})->commit();
  }
  cluster.get_network().add_observer([&, foreign_height](const SentMessage& message) {
    if (&message.sender != &target.host || message.channel != Channel::ordering) return;
    const auto status = decode_alternative<OrderingMessage, HolderStatus>(*message.bytes);
    EXPECT_FALSE(status && status->snapshot_height == foreign_height + 1);
  });
  target.restart();
  wait_for_number("snapshot_height", cluster.get_finalized_height());
  ASSERT_LT(target.get_number("snapshot_height"), foreign_height);
  EXPECT_THAT(list_snapshots(disk, "/data/snapshots"), testing::Contains(target.get_number("snapshot_height")));
  wait_for_number("finalized_height", foreign_height + 20);
  EXPECT_THAT(list_snapshots(disk, "/data/snapshots"), testing::Not(testing::Contains(foreign_height + 1)));
}

TEST_F(SnapshotSyncTest, StalledDownloadEndsAndLeavesNoFile) {
  erase_target_beside_faulty_holder("stall-snapshot");
  cluster.run_for(2s);
  ASSERT_GT(target.get_number("snapshot_downloaded_bytes_total"), 0);
  ASSERT_EQ(target.get_number("snapshot_sync_failures_total"), 0);
  cluster.wait_until("the download ends", [&] { return target.get_number("snapshot_sync_failures_total") != 0; }, 5s);
  EXPECT_THAT(target.host.get_file_system().list_directory("/data/snapshots"),
              testing::Each(testing::EndsWith(".snapshot")));
  cluster.get_network().heal();
  expect_recovery();
}

TEST_F(SnapshotSyncTest, ProducerWithoutSpaceForSnapshotsReplaysAndRuns) {
  target.restore_disk({});
  target.host.get_file_system().set_capacity(uint64_t{16} << 20);
  target.restart();
  wait_for_number("skipped_snapshots_total");
  expect_recovery();
  EXPECT_EQ(target.get_number("snapshot_syncs_total"), 0);
}

/// The snapshots have thirteen chunks, and the target can only recover by a download.
class SlowSnapshotTest : public testing::Test {
 protected:
  SlowSnapshotTest() {
    cluster.wait_until_ready();
    cluster.start_load();
    cluster.run_for(3s);
    cluster.finish();
    target = &get_follower(cluster, 2);
    for (const uint32_t offset : {0U, 1U, 3U}) {
      ClusterMember& source = *sources.emplace_back(&get_follower(cluster, offset));
      cluster.get_network().set_link_settings(target->host, source.host, {.bytes_per_second = 1'000'000});
      lose_first_block(source);
    }
    target->restore_disk({});
  }

  uint64_t count_failures() const { return target->get_number("snapshot_sync_failures_total"); }
  uint64_t get_downloaded_size() const { return target->get_number("snapshot_downloaded_bytes_total"); }

  void wait_for_download_end() {
    cluster.wait_until("a download ends",
                       [&] { return count_failures() + target->get_number("snapshot_syncs_total") > 0; });
    ASSERT_GT(get_downloaded_size(), 0);
  }

  SimulatedCluster cluster{
      {.settings = {.producer = {.snapshot_interval_transactions = 200, .snapshot_sync_transactions_min = 1}},
       .account_count = 240'000}};
  ClusterMember* target = nullptr;
  std::vector<ClusterMember*> sources;
};

TEST_F(SlowSnapshotTest, SteadyDownloadOnASlowLinkIsNotAbandoned) {
  target->restart();
  wait_for_download_end();
  EXPECT_EQ(count_failures(), 0);
}

TEST_F(SlowSnapshotTest, DownloadResumesAfterAnOutage) {
  target->restart();
  cluster.wait_until("most chunks have arrived", [&] { return get_downloaded_size() > 10'000'000; });
  for (ClusterMember* source : sources) cluster.get_network().break_link(source->host, target->host);
  cluster.get_network().partition({&target->host}, {&sources[0]->host, &sources[1]->host, &sources[2]->host});
  cluster.run_for(6s);
  cluster.get_network().heal();
  wait_for_download_end();
  EXPECT_EQ(count_failures(), 0);
  EXPECT_LT(get_downloaded_size(), (240'000 * encode(Account()).size()) + transfer_chunk_size);
}

TEST_F(SlowSnapshotTest, PowerLossAfterAnyChunkLeavesNoUnusableFile) {
  for (uint64_t chunk_count = 1; target->restart(), target->get_number("executed_height") == 0; ++chunk_count) {
    cluster.wait_until("the next chunk has arrived", [&] {
      return get_downloaded_size() >= chunk_count * transfer_chunk_size ||
             target->get_number("snapshot_syncs_total") != 0;
    });
    ASSERT_EQ(count_failures(), 0);
    target->host.lose_power();
  }
  EXPECT_THAT(target->host.get_file_system().list_directory("/data/snapshots"),
              testing::ElementsAre(testing::EndsWith(".snapshot")));
}

TEST_F(SlowSnapshotTest, BlocksOfTheDownloadAreReplayedWithoutAnotherDownload) {
  std::set<uint64_t> transfer_ids;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (message.channel != Channel::snapshot) return;
    if (const auto request = decode_alternative<RecoveryMessage, SnapshotRequest>(*message.bytes))
      transfer_ids.insert(request->transfer_id);
  });
  target->restart();
  cluster.start_load();
  wait_for_download_end();
  cluster.wait_until("the producer serves", [&] { return target->get_status().is_serving(); });
  EXPECT_THAT(transfer_ids, testing::SizeIs(1));
}

TEST_F(SlowSnapshotTest, DownloadEndsBeforeTheDiskIsFull) {
  constexpr uint64_t capacity = uint64_t{1} << 30;
  SimulatedFileSystem& disk = target->host.get_file_system();
  disk.set_capacity(capacity);
  target->restart();
  cluster.wait_until("two chunks have arrived", [&] { return get_downloaded_size() >= 2 * transfer_chunk_size; });
  disk.set_capacity(capacity - disk.get_available_size("/data") + (uint64_t{22} << 20));
  wait_for_download_end();
  EXPECT_EQ(count_failures(), 1);
  EXPECT_THAT(disk.list_directory("/data/snapshots"), testing::IsEmpty());
}

TEST(SnapshotSourceTest, SourceIsInTheOwnFailureDomain) {
  ClusterOptions options = make_sync_options();
  options.chain.producer_count = 8;
  options.settings.producer.snapshot_interval_transactions = 1000;
  options.settings.producer.snapshot_sync_transactions_min = 1;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load();
  cluster.run_for(10s);
  ClusterMember& target = get_follower(cluster, 2);
  // All snapshots are then old, so their heights matter little.
  for (uint32_t offset = 0; offset < 8; ++offset) {
    get_follower(cluster, offset).host.settings.adjust_job_duration = [](std::string_view name, Duration duration) {
      return name == "snapshot" ? Duration(60s) : duration;
    };
  }
  cluster.run_for(5s);
  const auto get_domain = [&](NodeId id) { return cluster.get_chain().membership.producers[id.index].failure_domain; };
  std::set<uint32_t> source_domains;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (message.channel == Channel::snapshot && has_alternative_tag<RecoveryMessage, SnapshotRequest>(*message.bytes))
      source_domains.insert(get_domain(message.receiver.get_id()));
  });
  target.restore_disk({});
  target.restart();
  cluster.wait_until("a download starts", [&] { return !source_domains.empty(); });
  EXPECT_THAT(source_domains, testing::ElementsAre(get_domain(target.get_id())));
}

TEST_F(SlowSnapshotTest, SourceThatTricklesIsReplaced) {
  // Each chunk arrives before its timeout.
  sources[0]->host.settings.adjust_job_duration = [delay = std::make_shared<Duration>(700ms)](
                                                      std::string_view queue_name, Duration duration) {
    return queue_name == "snapshot-serve" ? *delay = *delay * 3 / 2 : duration;
  };
  cluster.get_network().partition({&target->host}, {&sources[1]->host, &sources[2]->host});
  target->restart();
  cluster.run_for(15s);
  ASSERT_GT(get_downloaded_size(), 0);
  ASSERT_EQ(count_failures(), 0);
  cluster.get_network().heal();
  cluster.wait_until("a snapshot is loaded", [&] { return target->get_number("snapshot_syncs_total") != 0; }, 90s);
  EXPECT_EQ(count_failures(), 1);
}

}  // namespace
}  // namespace proofledger
