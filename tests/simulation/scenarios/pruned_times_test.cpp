// The dates at a producer that has pruned a step of the clocks.

#include "history/timestamp_index.hpp"
#include "simulation/scenarios/retention_fixture.hpp"
#include "storage/segment_scan.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

ClusterOptions make_options() {
  ClusterOptions options = make_retention_options();
  // The hosts' initial wall time. From an older genesis, the first block would be a provisional jump.
  options.chain.timestamp_ms = 1'800'000'000'000;
  return options;
}

class PrunedTimesTest : public RetentionTest {
 protected:
  explicit PrunedTimesTest(const ClusterOptions& options = make_options()) : RetentionTest(options) {
    for (ClusterMember& member : cluster.get_members()) member.host.settings.wall_clock_offset = -10min;
    cluster.run_for(10s);
    wait_for_progress(60s);
    step_height = cluster.get_finalized_height();
    wait_until_pruned(producer, step_height);
  }

  /// Returns the time of the final block at `height` as `member` computes it after a start.
  Result<uint64_t> read_time_ms(ClusterMember& member, Height height) {
    member.host.crash();
    FileSystem& disk = member.host.get_file_system();
    const ChainContext& chain = cluster.get_chain();
    const auto& settings = cluster.get_settings();
    const auto headers =
        HeaderStore::open(disk, "/data/headers", chain, settings.consensus.header_segment_height_count).value();
    const auto blocks =
        BlockStore::open(disk, "/data/blocks", chain.chain_id, settings.producer.block_segment_height_count).value();
    TimestampIndex index(disk, "/data/timestamps", chain, *headers, *blocks);
    return index.read_times(height, std::nullopt).map([&](const auto& times) {
      return times->get_time_ms(headers->read_header(height).value());
    });
  }

  /// Returns the times of a recent block at the pruning producer and at an archive.
  std::pair<uint64_t, uint64_t> read_recent_times_ms() {
    const Height height = cluster.get_finalized_height();
    cluster.wait_until("both have stored the header, and the producer its pruned timestamps", [&] {
      return std::min(producer.get_number("stored_final_height"), archive.get_number("stored_final_height")) >=
                 height &&
             has_pruned_timestamps();
    });
    return {read_time_ms(producer, height).value(), read_time_ms(archive, height).value()};
  }

  bool has_pruned_timestamps() {
    const auto pruned = read_pruned_timestamps(producer.host.get_file_system(), "/data", cluster.get_chain().chain_id);
    return pruned.timestamps.last_height >= producer.get_number("pruned_height");
  }

  void remove_pruned_timestamps() {
    FileSystem& disk = producer.host.get_file_system();
    disk.remove_file("/data/pruned-timestamps");
    disk.sync_directory("/data");
  }

  void erase_archives() {
    for (uint32_t index = first_archive_index; index < 8; ++index)
      cluster.get_member(make_producer_id(index)).restore_disk({});
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  }

  /// Returns the times of the first outcome from `height` on that the running `member` reports, or its error code.
  std::string query_time(ClusterMember& member, Height height) {
    const Answer answer = send_query(cluster, member, OutcomesQuery{.first_position = {height, 0}});
    if (const auto* error = std::get_if<QueryError>(&answer)) return fmt::format("{}", error->code);
    const OutcomeEntry& entry = std::get<OutcomesAnswer>(answer).entries.at(0);
    const TimeRange range = entry.time_range.value_or(TimeRange());
    return fmt::format("{} in [{}, {}]", entry.ledger_time_ms, range.earliest_ms, range.latest_ms);
  }

  void expect_archive_to_date_like_producer() {
    const Height height = cluster.get_finalized_height() - 10;
    const std::string expected = query_time(producer, height);
    ASSERT_TRUE(std::isdigit(expected.front())) << expected;
    EXPECT_EQ(query_time(archive, height), expected);
  }

  void remove_blocks_before_step(ClusterMember& member) const {
    FileSystem& disk = member.host.get_file_system();
    for (const char* extension : {".blocks", ".offsets"}) {
      for (const auto& [first_height, path] : list_segment_files(disk, "/data/blocks", extension)) {
        if (first_height <= step_height) disk.remove_file(path);
      }
    }
  }

  static void remove_rules_heights(ClusterMember& member) {
    FileSystem& disk = member.host.get_file_system();
    if (disk.exists("/data/rules-heights")) disk.remove_file("/data/rules-heights");
  }

  /// Stops all archives, and removes their old blocks. Their indexes have those blocks.
  void remove_indexed_archive_blocks() {
    wait_until_pruned(producer, step_height + 100);
    for (uint32_t index = first_archive_index; index < 8; ++index) {
      ClusterMember& member = cluster.get_member(make_producer_id(index));
      member.restore_disk(member.back_up_disk());
      remove_blocks_before_step(member);
    }
  }

  Height step_height = 0;
};

TEST_F(PrunedTimesTest, RestartAfterPruningAClockStepMovesNoBlock) {
  ASSERT_TRUE(has_pruned_timestamps()) << "the pruner must write the file, without a fetch from the archives";
  const auto [time_ms, expected_time_ms] = read_recent_times_ms();
  EXPECT_EQ(time_ms, expected_time_ms);
}

// The pruning races with the restoration of the old headers, so the disk is replaced repeatedly.
TEST_F(PrunedTimesTest, ReplacedProducerDatesLikeAnArchive) {
  int mismatch_count = 0;
  for (int count = 0; count < 6; ++count) {
    producer.restore_disk({});
    producer.restart();
    cluster.wait_until_ready();
    wait_until_pruned(producer, step_height);
    const auto [time_ms, expected_time_ms] = read_recent_times_ms();
    if (time_ms != expected_time_ms) ++mismatch_count;
    archive.restart();
  }
  EXPECT_EQ(mismatch_count, 0);
}

TEST_F(PrunedTimesTest, ProducerThatPrunedAClockStepBeforeItsUpgradeDatesLikeAnArchive) {
  producer.host.crash();
  remove_pruned_timestamps();
  producer.restart();
  cluster.wait_until_ready();
  const std::pair times_ms = read_recent_times_ms();
  EXPECT_EQ(times_ms.first, times_ms.second);
}

TEST_F(PrunedTimesTest, ProducerRefusesUntilThreeArchivesAgree) {
  ClusterMember& absent_archive = cluster.get_member(make_producer_id(first_archive_index + 1));
  absent_archive.host.crash();
  cluster.get_member(make_producer_id(first_archive_index + 2)).restart("forge-results");
  producer.host.crash();
  remove_pruned_timestamps();
  producer.restart();
  cluster.run_for(5s);
  const auto refusal = read_time_ms(producer, producer.get_number("stored_final_height"));
  ASSERT_FALSE(refusal);
  EXPECT_TRUE(refusal.error().code == "index_lagging") << refusal.error().message;

  producer.restart();
  absent_archive.restart();
  const std::pair times_ms = read_recent_times_ms();
  EXPECT_EQ(times_ms.first, times_ms.second);
}

TEST_F(PrunedTimesTest, DeletedFileIsFetchedWithoutARestartOrPruning) {
  cluster.get_member(make_producer_id(first_archive_index + 1)).host.crash();
  expect_no_pruning();
  remove_pruned_timestamps();
  const std::pair times_ms = read_recent_times_ms();
  EXPECT_EQ(times_ms.first, times_ms.second);
}

TEST_F(PrunedTimesTest, ArchiveWithLostHeadersRefusesUntilThreeHoldersAgree) {
  wait_until_pruned(producer, step_height + 100);
  for (const uint32_t index : {0, 1}) cluster.get_member(make_producer_id(index)).restart("forge-results");
  erase_archives();
  cluster.run_for(30s);
  EXPECT_EQ(query_time(archive, cluster.get_finalized_height() - 10), "unavailable");
  cluster.get_member(make_producer_id(1)).restart();
  // The archive has banned that producer for its forged results.
  archive.restart();
  cluster.run_for(10s);
  expect_archive_to_date_like_producer();
}

TEST_F(PrunedTimesTest, RepairedHeadersCountWhileTheFirstBlockStaysLost) {
  wait_until_pruned(producer, step_height + 100);
  DiskBackup backup = archive.back_up_disk();
  backup.indexed_height = 0;
  erase_archives();
  cluster.run_for(30s);
  query_time(archive, cluster.get_finalized_height() - 10);
  ClusterMember& restored_archive = cluster.get_member(make_producer_id(first_archive_index + 1));
  restored_archive.restore_disk(backup);
  restored_archive.host.get_file_system().flip_bit("/data/blocks/00000000000000000001/00000000000000000001.blocks",
                                                   1600);
  restored_archive.restart();
  cluster.run_for(40s);
  ASSERT_TRUE(archive.get_header_store()->read_header(1));
  ASSERT_GT(archive.get_number("lost_blocks"), 0);
  expect_archive_to_date_like_producer();
}

TEST_F(PrunedTimesTest, ArchiveThatLostTheBlocksBeforeAClockStepDatesLikeAProducer) {
  for (uint32_t index = first_archive_index; index < 8; ++index) {
    ClusterMember& member = cluster.get_member(make_producer_id(index));
    DiskBackup backup = member.back_up_disk();
    backup.indexed_height = 0;
    member.restore_disk(backup);
    remove_blocks_before_step(member);
    remove_rules_heights(member);
  }
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.run_for(30s);
  ASSERT_GT(archive.get_number("lost_blocks"), 0);
  expect_archive_to_date_like_producer();
}

TEST_F(PrunedTimesTest, ArchiveWithLostBlocksDatesWithoutOtherHolders) {
  const Height height = cluster.get_finalized_height() + 50;
  remove_indexed_archive_blocks();
  EXPECT_TRUE(read_time_ms(archive, height));
}

TEST_F(PrunedTimesTest, ArchiveWithAnIntactIndexFetchesTheTimestamps) {
  remove_indexed_archive_blocks();
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().index >= first_archive_index) remove_rules_heights(member);
    member.start_if_stopped();
  }
  cluster.run_for(30s);
  ASSERT_GT(archive.get_number("lost_blocks"), 0);
  expect_archive_to_date_like_producer();
}

TEST_F(PrunedTimesTest, BlocksLostBeforeTheUpgradeDoNotPreventLaterDates) {
  remove_indexed_archive_blocks();
  // Version 0.2.0 wrote neither rules-heights nor pruned-timestamps.
  for (uint32_t index = 0; index < 8; ++index) {
    ClusterMember& member = cluster.get_member(make_producer_id(index));
    if (index < first_archive_index) member.host.crash();
    remove_rules_heights(member);
    FileSystem& disk = member.host.get_file_system();
    if (disk.exists("/data/pruned-timestamps")) disk.remove_file("/data/pruned-timestamps");
  }
  const Height upgrade_height = cluster.get_finalized_height();
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.run_for(40s);
  const Height height = cluster.get_finalized_height() - 10;
  ASSERT_GT(height, upgrade_height);
  ASSERT_GT(archive.get_number("lost_blocks"), 0);
  const std::string result = query_time(archive, height);
  const auto time_ms = read_time_ms(archive, height);
  ASSERT_TRUE(time_ms || time_ms.error().message.starts_with("dates need the rules version"));
  expect_known_failure("only the lost blocks have the rules version before a clock step",
                       [&] { EXPECT_NE(result, "unavailable"); });
}

}  // namespace
}  // namespace proofledger
