#include "availability/messages.hpp"
#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

ClusterOptions make_restoration_options(uint32_t producer_count, bool takes_snapshots) {
  ClusterOptions options{.chain = {.producer_count = producer_count}, .links = {.latency = {8ms, 12ms}}};
  if (!takes_snapshots) return options;
  options.settings.producer.snapshot_interval_transactions = 3000;
  options.settings.producer.snapshot_sync_transactions_min = 1000;
  return options;
}

DiskBackup back_up_without_blocks(const ClusterMember& member) {
  DiskBackup backup = member.back_up_disk();
  std::erase_if(backup.image.files, [](const auto& file) { return file.first.string().starts_with("/data/blocks"); });
  return backup;
}

void corrupt_block(ClusterMember& member, uint64_t bit_index) {
  ++member.data_loss_count;
  member.host.get_file_system().flip_bit(fmt::format("/data/blocks/{0:020}/{0:020}.blocks", 1), bit_index);
}

class HistoryRestorationTest : public LoadedClusterTest {
 protected:
  explicit HistoryRestorationTest(uint32_t producer_count = 4, bool takes_snapshots = true)
      : LoadedClusterTest(make_restoration_options(producer_count, takes_snapshots)) {
    cluster.run_for(20s);
  }

  ClusterMember& get_producer(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  void replace_disk(ClusterMember& member, const DiskBackup& backup = {}) {
    member.restore_disk(backup);
    member.restart();
    cluster.wait_until("the producer serves", [&] { return member.get_status().is_serving(); });
  }

  /// Requires all blocks up to `height` on the disk of `member` when the first signal says that it has its history.
  void expect_blocks_at_first_signal(ClusterMember& member, const ClusterMember& observer, Height height) {
    cluster.wait_until("a signal says to go on", [&] {
      NodeStatus observed = observer.get_status();
      return member.get_status().is_ready || member.get_number("attesting") == 1 ||
             (observed.numbers["live_holder_count"] == observed.numbers["holder_count"] &&
              std::ranges::all_of(observed.node_lists, [](const auto& list) { return list.second.empty(); }));
    });
    EXPECT_EQ(count_stored_blocks(cluster, member, height), height);
  }

  ClusterMember& target = get_follower(cluster, 2);
};

TEST_F(HistoryRestorationTest, EverySignalToGoOnImpliesTheWholeHistory) {
  for (uint32_t index = 0; index < 4; ++index) {
    const Height height = cluster.get_finalized_height();
    replace_disk(get_producer(index));
    expect_blocks_at_first_signal(get_producer(index), get_producer((index + 1) % 4), height);
    EXPECT_EQ(get_producer(index).get_number("snapshot_syncs_total"), 1);
  }
  cluster.finish();
}

class ReplayingProducerTest : public HistoryRestorationTest {
 protected:
  ReplayingProducerTest() : HistoryRestorationTest(4, false) {}
};

TEST_F(ReplayingProducerTest, IsListedAsLaggingBelowTheFinalHeight) {
  const ClusterMember& observer = get_follower(cluster, 1);
  target.restore_disk({});
  target.restart();
  cluster.wait_until("the lag is reported", [&] {
    return observer.get_status().node_lists["lagging_holders"] == std::vector{target.get_id()};
  });
  EXPECT_TRUE(observer.get_status().node_lists.at("lagging_holders_at_final_height").empty());
}

TEST_F(ReplayingProducerTest, LeavesItsProversToTheOthers) {
  const auto count_other_threads = [&] {
    uint64_t thread_count = 0;
    for (uint32_t index = 0; index < 4; ++index) thread_count += get_producer(index).get_number("prover_threads");
    return thread_count - target.get_number("prover_threads");
  };
  const uint64_t thread_count = target.get_number("connected_prover_threads");
  cluster.start_load({.transactions_per_second = 30});
  cluster.run_for(20s);
  const Height height = cluster.get_finalized_height();
  target.restore_disk({});
  target.restart();
  cluster.wait_until("half of the blocks are replayed",
                     [&] { return target.get_number("executed_height") > height / 2; });
  EXPECT_EQ(count_other_threads(), thread_count);
  cluster.finish();
  EXPECT_GT(target.get_number("prover_threads"), 0);
}

TEST_F(HistoryRestorationTest, IntactIndexDoesNotHideMissingBlockFiles) {
  const Height height = cluster.get_finalized_height();
  replace_disk(target, back_up_without_blocks(target));
  expect_blocks_at_first_signal(target, cluster.get_leader(), height);
  cluster.finish();
}

TEST_F(HistoryRestorationTest, RestartedHolderIsReadyOnlyAfterReadingEveryBlock) {
  const Height height = cluster.get_finalized_height();
  cluster.run_for(1s);
  target.host.crash();
  for (uint64_t bit_index = 800'000; bit_index < 8'000'000; bit_index += 800'000) corrupt_block(target, bit_index);
  // The pass must take longer than the catch-up.
  target.host.settings.job_duration = {8ms, 8ms};
  target.restart();
  cluster.wait_until("the holder is ready", [&] { return target.get_status().is_ready; });
  EXPECT_GT(target.get_number("repaired_blocks_total"), 1);
  EXPECT_EQ(count_stored_blocks(cluster, target, height), height);
}

TEST_F(HistoryRestorationTest, CorruptionThatNoClientReadsIsRepairedWithinSeconds) {
  const Height height = cluster.get_finalized_height();
  for (const uint32_t offset : {1U, 2U, 3U}) corrupt_block(get_follower(cluster, offset), 800'000);
  cluster.run_for(12s);
  for (const uint32_t offset : {1U, 2U, 3U}) {
    EXPECT_EQ(get_follower(cluster, offset).get_number("repaired_blocks_total"), 1);
    EXPECT_EQ(count_stored_blocks(cluster, get_follower(cluster, offset), height), height);
  }
}

TEST_F(HistoryRestorationTest, ReplacedDisksKeepTheReceiptsOfTheBlocksAfterALostOne) {
  const Height height = cluster.get_finalized_height();
  for (uint32_t index = 0; index < 4; ++index) corrupt_block(get_producer(index), 800'000);
  for (uint32_t index = 0; index < 4; ++index) get_producer(index).restart();
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.wait_until("the block is lost", [&] { return get_producer(index).get_number("lost_blocks") == 1; });
  }
  cluster.run_for(3s);
  const Height lost_height = target.get_number("first_unavailable_height");
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.wait_until_ready();
    replace_disk(get_producer(index));
  }
  cluster.wait_until_ready();
  const auto gap = std::make_shared<HeightRange>();
  cluster.get_network().add_observer([this, gap](const SentMessage& message) {
    if (&message.sender != &target.host || message.channel != Channel::ordering) return;
    if (const auto status = decode_alternative<OrderingMessage, HolderStatus>(*message.bytes)) *gap = status->index_gap;
  });
  cluster.run_for(1s);
  EXPECT_EQ(std::pair(gap->begin, gap->end), std::pair(lost_height, lost_height + 1));
  std::set<Height> checked_heights{0, lost_height};
  for (const Submission* submission : cluster.get_workload().get_submissions()) {
    if (submission->height > height || !checked_heights.insert(submission->height).second) continue;
    const Answer answer = look_up(cluster, target, submission->get_key());
    const auto* lookup = std::get_if<LookupAnswer>(&answer);
    ASSERT_TRUE(lookup != nullptr && lookup->receipt) << "height " << submission->height;
  }
  EXPECT_GT(checked_heights.size(), 100);
}

TEST_F(HistoryRestorationTest, BlocksWithTheFewestCopiesAreRequestedFirst) {
  // A second holder stays with the oldest blocks only, because its requests are ignored.
  ClusterMember& partial_holder = get_follower(cluster, 1);
  ClusterMember& refuser = get_follower(cluster, 3);
  ClusterMember& source = cluster.get_leader();
  for (ClusterMember* member : {&refuser, &target}) member->restart("refuse-to-serve");
  cluster.wait_until_ready();
  partial_holder.restore_disk(back_up_without_blocks(partial_holder));
  partial_holder.restart();
  cluster.wait_until("some blocks are restored",
                     [&] { return partial_holder.get_number("repaired_blocks_total") >= 50; });
  cluster.get_network().partition({&partial_holder.host}, {&source.host});
  cluster.run_for(3s);
  const auto is_stored = [&](Height height) {
    return partial_holder.has_durable_block(
        {height, cluster.get_checker().get_ledger().get_header(height).ordering_id});
  };
  Height common_height = 1;
  while (!is_stored(common_height)) ++common_height;
  const Height rare_height = partial_holder.get_number("repaired_blocks_total") + 50;
  ASSERT_FALSE(is_stored(rare_height));
  ASSERT_LT(common_height, rare_height);
  ASSERT_GT(partial_holder.get_number("missing_blocks"), 50);

  std::vector<Height> requested_heights;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (&message.sender != &target.host || message.channel != Channel::ordering) return;
    if (const auto request = decode_alternative<OrderingMessage, BlockRequest>(*message.bytes)) {
      requested_heights.push_back(request->block.height);
    }
  });
  replace_disk(target, back_up_without_blocks(target));
  cluster.wait_until_ready();
  const auto first_common_request = std::ranges::find(requested_heights, common_height);
  ASSERT_NE(first_common_request, requested_heights.end());
  EXPECT_LT(std::ranges::find(requested_heights, rare_height), first_common_request);
}

TEST_F(HistoryRestorationTest, StalledRestorationIsReportedWhileTheHolderServes) {
  replace_disk(target);
  const std::array others{&get_follower(cluster, 1), &get_follower(cluster, 3), &cluster.get_leader()};
  for (ClusterMember* other : others) other->restart("refuse-to-serve");
  cluster.wait_until("the stall is reported", [&] {
    return others[0]->get_status().node_lists["stalled_holders"] == std::vector{target.get_id()};
  });
  EXPECT_TRUE(target.get_status().is_restoring_history);
  EXPECT_EQ(target.get_number("attesting_new_blocks"), 1);
  EXPECT_EQ(target.get_number("lost_blocks"), 0);
  EXPECT_EQ(others[0]->get_number("under_replicated_blocks"), 0);

  others[1]->host.crash();
  cluster.run_for(1s);
  EXPECT_EQ(others[0]->get_number("under_replicated_blocks"), target.get_number("missing_blocks"));
  others[1]->restart();
  expect_complete_history(cluster, target);
}

TEST(ScrubIntervalTest, ZeroScrubsContinuously) {
  SimulatedCluster cluster({.settings = {.producer = {.scrub_interval = 0s}}});
  cluster.wait_until_ready();
  ClusterMember& holder = get_follower(cluster, 1);
  corrupt_block(holder, uint64_t{200} * 8);
  cluster.run_for(1s);
  EXPECT_EQ(holder.get_number("repaired_blocks_total"), 1);
  cluster.finish();
}

class SilentHolderTest : public HistoryRestorationTest {
 protected:
  SilentHolderTest() : HistoryRestorationTest(7) {}

  /// Returns simulated time.
  Duration measure_restoration() {
    const TimePoint start_time = cluster.get_simulator().get_time();
    replace_disk(target);
    cluster.wait_until_ready();
    return cluster.get_simulator().get_time() - start_time;
  }
};

TEST_F(SilentHolderTest, TwoOfSevenCostOnlyAFewTimeouts) {
  const Duration honest_duration = measure_restoration();
  for (const uint32_t offset : {3U, 4U}) get_follower(cluster, offset).restart("refuse-to-serve");
  cluster.wait_until_ready();
  EXPECT_LT(measure_restoration() / 1ms, (honest_duration + 2s) / 1ms);
  expect_complete_history(cluster, target);
}

/// The parameter is false if no holder has a snapshot when the blocks are lost.
class LostHistoryTest : public HistoryRestorationTest, public testing::WithParamInterface<bool> {
 protected:
  LostHistoryTest() : HistoryRestorationTest(4, GetParam()) {}
};

TEST_P(LostHistoryTest, ChainContinuesThroughDiskReplacementsAndRestarts) {
  DiskBackup intact_backup = target.back_up_disk();
  intact_backup.indexed_height = 0;
  for (uint32_t index = 0; index < 4; ++index) corrupt_block(get_producer(index), 800'000);
  for (uint32_t index = 0; index < 4; ++index) {
    replace_disk(get_producer(index));
    cluster.wait_until_ready();
  }
  for (uint32_t index = 0; index < 4; ++index) get_producer(index).restart();
  cluster.wait_until_ready();
  cluster.run_for(3s);
  EXPECT_EQ(target.get_number("lost_blocks"), 1);
  EXPECT_EQ(target.get_number("unavailable_blocks"), 1);
  const Height height = target.get_number("finalized_height");
  EXPECT_EQ(count_stored_blocks(cluster, target, height), height - 1);
  const Height lost_height = target.get_number("first_unavailable_height");
  const auto submissions = cluster.get_workload().get_submissions();
  const TransactionKey lost_key = (*std::ranges::find(submissions, lost_height, &Submission::height))->get_key();
  EXPECT_EQ(std::get<QueryError>(look_up(cluster, target, lost_key)).code, ErrorCode("unavailable"));
  const TransactionKey new_key = cluster.get_workload().submit_transfer(1, 2, 1).get_key();
  cluster.run_for(3s);
  EXPECT_TRUE(std::get<LookupAnswer>(look_up(cluster, target, new_key)).receipt);

  // One backup returns the block and its outcomes to all holders.
  replace_disk(target, intact_backup);
  for (uint32_t index = 0; index < 4; ++index) {
    expect_complete_history(cluster, get_producer(index));
    EXPECT_TRUE(std::get<LookupAnswer>(look_up(cluster, get_producer(index), lost_key)).receipt);
  }
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(Snapshots, LostHistoryTest, testing::Bool());

TEST_F(HistoryRestorationTest, ReplacedHolderCountsALostBlockAsSoonAsItIsReady) {
  for (uint32_t index = 0; index < 4; ++index) corrupt_block(get_producer(index), 800'000);
  replace_disk(target);
  cluster.wait_until("the loss is reported", [&] { return target.get_number("unavailable_blocks") == 1; });

  replace_disk(target);
  cluster.wait_until("the holder is ready", [&] { return target.get_status().is_ready; });
  EXPECT_EQ(target.get_number("unavailable_blocks"), 1);
  EXPECT_EQ(target.get_number("under_replicated_blocks"), 1);
}

TEST_F(HistoryRestorationTest, ReplacedHolderCountsUnderReplicatedBlocksAsSoonAsItServes) {
  const Height height = cluster.get_finalized_height();
  get_follower(cluster, 3).host.crash();
  replace_disk(target);
  ASSERT_GE(target.get_number("finalized_height"), height);
  ASSERT_GT(target.get_number("missing_blocks"), 0);
  EXPECT_GE(target.get_number("under_replicated_blocks"), target.get_number("missing_blocks"));
}

}  // namespace
}  // namespace proofledger
