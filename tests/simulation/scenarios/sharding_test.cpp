// Sixteen holders that each keep only their assigned shards of the old blocks.

#include "recovery/shard_assignment.hpp"
#include "simulation/copy_checks.hpp"
#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

constexpr uint32_t holder_count = 16;
constexpr size_t copy_count = 9;
constexpr Height segment_height_count = 4;
/// The tests examine the blocks up to this height.
constexpr Height old_height = 32;

ClusterOptions make_sharding_options(uint32_t producer_count) {
  ClusterOptions options{.chain = {.producer_count = producer_count, .governance_key_count = 1}};
  ProducerSettings& producer = options.settings.producer;
  producer.snapshot_interval_transactions = producer.snapshot_sync_transactions_min = 100;
  producer.block_segment_height_count = segment_height_count;
  producer.unsharded_block_count = 4;
  producer.custody_check_interval = 500ms;
  return options;
}

Membership make_membership(uint32_t producer_count) {
  Membership membership{.producers = std::vector<ProducerMember>(producer_count)};
  for (uint32_t index = 0; index < producer_count; ++index) {
    membership.producers[index].identity_key.bytes[0] = 1;
    membership.producers[index].failure_domain = index % 4;
  }
  return membership;
}

TEST(ShardAssignmentTest, TenYearsNeedFewRangesAndLoadHoldersAndDomainsEvenly) {
  constexpr Height height = Height{20} * 86'400 * 3650;
  const ShardAssignment assignment(make_membership(holder_count), BlockStore::default_segment_height_count);
  for (uint32_t index = 0; index < holder_count; ++index) {
    const HeightSet heights = assignment.list_unassigned_heights(index, height);
    EXPECT_LT(heights.iterative_size(), stored_range_count_max / 4);
    EXPECT_NEAR(static_cast<double>(boost::icl::length(heights)) / height, 7.0 / 16, 0.15);
  }
  for (const ShardAssignment::Shard& shard : assignment.list_shards(height)) {
    EXPECT_EQ(shard.heights.lower() % BlockStore::default_segment_height_count, 1);
    std::array<size_t, 4> counts_by_domain{};
    for (uint32_t index = 0; index < holder_count; ++index)
      counts_by_domain.at(index % 4) += assignment.is_assigned(shard, index);
    EXPECT_THAT(counts_by_domain, testing::UnorderedElementsAre(2, 2, 2, 3));
  }
}

TEST(ShardAssignmentTest, ArchivesAndSmallClustersKeepEverything) {
  for (uint32_t count = 1; count <= 8; ++count) {
    EXPECT_TRUE(ShardAssignment(make_membership(count), 1).list_unassigned_heights(count - 1, 1000).empty());
  }
  Membership membership = make_membership(holder_count);
  for (uint32_t index = 4; index < holder_count; ++index) membership.producers[index].is_archive = true;
  const ShardAssignment assignment(membership, 1);
  EXPECT_TRUE(assignment.list_unassigned_heights(4, 1000).empty());
  EXPECT_EQ(boost::icl::length(assignment.list_unassigned_heights(0, 1000)), 1000);
}

class ShardingTest : public LoadedClusterTest {
 protected:
  ShardingTest() : LoadedClusterTest(make_sharding_options(holder_count)) {
    cluster.start_load({.transactions_per_second = 20});
    wait_until_sharded(old_height);
  }

  ClusterMember& get_holder(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  std::vector<uint32_t> get_ranking(Height height) {
    const ShardAssignment assignment(cluster.get_plan().get_last_chain().membership, segment_height_count);
    return assignment.get_shard(height).ranking;
  }

  std::vector<ClusterMember*> list_honest_holders() {
    std::vector<ClusterMember*> holders;
    for (const uint32_t index : get_ranking(1)) {
      if (!get_holder(index).is_byzantine && get_holder(index).host.is_running()) holders.push_back(&get_holder(index));
    }
    return holders;
  }

  /// Returns the distinct numbers of copies that the disks of honest, running members have of these heights.
  std::set<size_t> count_copies(Height first_height = 1, Height last_height = old_height) {
    const std::vector<ClusterMember*> holders = list_honest_holders();
    for (ClusterMember* holder : holders) holder->scan_durable_blocks();
    std::set<size_t> counts;
    for (Height height = first_height; height <= last_height; ++height) {
      const BlockKey key{height, cluster.get_checker().get_ledger().get_header(height).ordering_id};
      counts.insert(std::ranges::count_if(
          holders, [&](ClusterMember* holder) { return holder->read_durable_block(key) != nullptr; }));
    }
    return counts;
  }

  void wait_until_sharded(Height height) {
    const ShardAssignment assignment(cluster.get_plan().get_last_chain().membership, segment_height_count);
    for (const ClusterMember* holder : list_honest_holders()) {
      const HeightSet heights = assignment.list_unassigned_heights(holder->get_id().index, height);
      const auto is_unassigned = [&](Height first_height) { return boost::icl::contains(heights, first_height); };
      cluster.wait_until(format_node_id(holder->get_id()) + " stores only its shards", [&] {
        return holder->get_status().is_ready &&
               std::ranges::none_of(ShardChecker::list_segments(*holder), is_unassigned);
      });
    }
    cluster.run_for(1s);
  }

  /// Sends every kind of query that reads old blocks. Returns the encoded answers, without what differs among holders.
  std::vector<Bytes> read_old_history(ClusterMember& holder) {
    std::vector<Bytes> answers;
    const auto get_answer = [&]<typename Expected>(const Query& query, const Expected&) {
      const Answer answer = send_query(cluster, holder, query);
      if (const auto* error = std::get_if<QueryError>(&answer)) throw CheckFailure(error->message);
      return std::get<Expected>(answer);
    };
    for (const bool is_descending : {false, true}) {
      const StatementQuery query{
          .account_id = 1, .to = RangeBound{.value = old_height}, .is_descending = is_descending};
      answers.push_back(encode(get_answer(query, StatementAnswer())));
    }
    const OutcomesAnswer outcomes = get_answer(
        OutcomesQuery{.last_height = old_height, .entry_count_max = 1000, .includes_receipts = true}, OutcomesAnswer());
    EXPECT_GT(outcomes.entries.size(), 100);
    answers.push_back(encode(outcomes.entries));
    answers.push_back(encode(get_answer(OutcomesQuery{.entry_count_max = 70}, OutcomesAnswer()).entries));
    BulkLookupQuery lookups;
    for (const OutcomeEntry& entry : outcomes.entries)
      lookups.keys.push_back({entry.record.sender, entry.record.first_nonce});
    for (const BlockReceipts& receipts : get_answer(lookups, BulkLookupAnswer()).receipts) {
      EXPECT_TRUE(verify_outcome_inclusion(receipts.proof));
      answers.push_back(encode(receipts.transactions));
    }
    for (size_t index = 0; index < lookups.keys.size(); index += 30) {
      answers.push_back(
          encode(get_answer(LookupQuery{lookups.keys[index]}, LookupAnswer()).receipt.value().transaction));
    }
    for (Height height = 1; height <= old_height; height += segment_height_count) {
      answers.push_back(encode(get_answer(BlockQuery{height}, BlockData())));
    }
    return answers;
  }

  void expect_answers_everywhere(const std::vector<Bytes>& expected) {
    for (ClusterMember* holder : list_honest_holders()) {
      EXPECT_TRUE(read_old_history(*holder) == expected) << format_node_id(holder->get_id());
    }
  }

  void restart_holders(std::span<const uint32_t> indexes, std::string_view fault_name) {
    for (const uint32_t index : indexes) get_holder(index).restart(fault_name);
    cluster.wait_until_ready();
  }
};

TEST_F(ShardingTest, NineHoldersStoreEachOldBlockAndReportNoShortage) {
  EXPECT_THAT(count_copies(), testing::ElementsAre(copy_count));
  for (const ClusterMember* holder : list_honest_holders()) {
    EXPECT_GE(holder->get_number("block_copy_count_min"), copy_count);
    for (const char* name : {"missing_blocks", "under_replicated_blocks", "repaired_blocks_total"}) {
      EXPECT_EQ(holder->get_number(name), 0) << name;
    }
  }
  for (ClusterMember* holder : list_honest_holders()) holder->restart();
  cluster.finish();
  for (const ClusterMember* holder : list_honest_holders()) EXPECT_EQ(holder->get_number("repaired_blocks_total"), 0);
}

TEST_F(ShardingTest, EveryHolderAnswersLikeOneThatHasTurnedShardingOff) {
  ClusterMember& holder = get_holder(5);
  holder.keeps_all_blocks = true;
  holder.restart();
  expect_complete_history(cluster, holder);
  expect_answers_everywhere(read_old_history(holder));
  EXPECT_EQ(holder.get_number("remote_reads_total"), 0);
  EXPECT_GT(get_holder(6).get_number("remote_reads_total"), 0);
}

TEST_F(ShardingTest, HolderWithAnAlmostFullDiskStoresNoBlockAndStillDeletes) {
  ClusterMember& holder = get_holder(5);
  holder.keeps_all_blocks = true;
  holder.restart();
  expect_complete_history(cluster, holder);
  holder.keeps_all_blocks = false;
  SimulatedFileSystem& disk = holder.host.get_file_system();
  disk.set_capacity(disk.get_used_size() + (32 << 20));
  holder.restart();
  cluster.wait_until("the holder waits for space", [&] { return holder.get_number("disk_full") != 0; });
  cluster.wait_until("it has deleted the shards of others", [&] { return count_copies() == std::set{copy_count}; });
  disk.set_capacity(std::nullopt);
  cluster.finish();
}

TEST_F(ShardingTest, RemoteReadsFailOverFromLyingAndSilentHolders) {
  const std::vector<Bytes> expected = read_old_history(get_holder(3));
  restart_holders(std::array{4U, 8U, 1U}, "forge-results");
  restart_holders(std::array{12U, 5U}, "refuse-to-serve");
  expect_answers_everywhere(expected);
}

TEST_F(ShardingTest, ReadThatNoHolderServesFailsRetryably) {
  const std::vector<uint32_t> ranking = get_ranking(1);
  restart_holders(std::span(ranking).first(4), "forge-results");
  restart_holders(std::span(ranking).subspan(4, copy_count - 4), "refuse-to-serve");
  EXPECT_TRUE(std::get<QueryError>(send_query(cluster, get_holder(ranking.back()), BlockQuery{1})).is_retryable);
  EXPECT_EQ(get_holder(ranking.back()).get_number("failed_remote_reads_total"), 1);
}

TEST_F(ShardingTest, OtherHoldersKeepTheShardsOfStoppedAndLyingOnes) {
  restart_holders(std::array{1U, 2U, 3U}, "guess-custody");
  get_holder(6).host.crash();
  const Height height = cluster.get_finalized_height() + segment_height_count;
  cluster.run_for(8s);
  EXPECT_THAT(count_copies(height, height + old_height), testing::ElementsAre(copy_count));
}

TEST_F(ShardingTest, ReplacingEveryDiskInTurnKeepsEightCopies) {
  const std::vector<Bytes> expected = read_old_history(get_holder(0));
  cluster.start_load({.transactions_per_second = 2});
  for (ClusterMember* holder : list_honest_holders()) {
    const Height height = cluster.get_finalized_height();
    holder->restore_disk({});
    ASSERT_GE(*count_copies(1, height).begin(), copy_count - 1);
    holder->restart();
    cluster.wait_until("the holder is ready", [&] { return holder->get_status().is_ready; });
  }
  wait_until_sharded(old_height);
  EXPECT_THAT(count_copies(), testing::ElementsAre(copy_count));
  expect_answers_everywhere(expected);
}

TEST_F(ShardingTest, IndexesAreRebuiltWhenAllAreLost) {
  const std::vector<Bytes> expected = read_old_history(get_holder(0));
  cluster.finish();
  // The recomputation above the indexed height starts at the genesis.
  for (ClusterMember* holder : list_honest_holders()) {
    DiskBackup backup = holder->back_up_disk();
    backup.indexed_height = old_height;
    holder->restore_disk(backup);
    holder->restart();
  }
  wait_until_sharded(old_height);
  expect_answers_everywhere(expected);
}

TEST_F(ShardingTest, AssignmentFollowsTheRemovalOfAFailureDomainAndAnAddition) {
  const std::vector<Bytes> expected = read_old_history(get_holder(0));
  MembershipDelta removal{.producers = {{.index = 3}, {.index = 7}, {.index = 11}, {.index = 15}}};
  removal.provers = {{.index = 3}};
  apply_change(removal);
  for (ClusterMember* holder : list_honest_holders()) check_assigned_blocks(cluster, *holder, old_height);
  wait_until_sharded(old_height);
  EXPECT_THAT(count_copies(), testing::ElementsAre(8));
  apply_change({.producers = {{3, cluster.get_plan().create_producer(3)}}});
  wait_until_sharded(old_height);
  EXPECT_THAT(count_copies(), testing::ElementsAre(8));
  check_assigned_blocks(cluster, get_holder(3), old_height);
  expect_answers_everywhere(expected);
}

TEST_F(ShardingTest, TwoHoldersOfAShardAreReplacedOnlyInTurn) {
  const auto make_replacement = [&](uint32_t index) {
    return ProducerUpdate{index, cluster.get_plan().create_producer(index % 4)};
  };
  const std::vector<uint32_t> ranking = get_ranking(1);
  const auto [first_index, second_index] = std::minmax(ranking[0], ranking[1]);
  for (const uint32_t index : {first_index, second_index}) apply_change({.producers = {make_replacement(index)}});
  cluster.change_membership({.producers = {make_replacement(first_index), make_replacement(second_index)}});
  cancel_refused_removal(cluster);
  ASSERT_EQ(cluster.get_final_epoch(), 2);
  wait_until_sharded(old_height);
  EXPECT_THAT(count_copies(), testing::ElementsAre(copy_count));
}

}  // namespace
}  // namespace proofledger
