// The ages from which `diagnose` and the alerts detect a stall.

#include "diagnosis/diagnosis.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

constexpr uint64_t stall_ms = default_stall_duration / 1ms;

class StallReportingTest : public LoadedClusterTest {
 protected:
  StallReportingTest() : LoadedClusterTest({.chain = {.producer_count = 8}}) {}

  ClusterMember& producer = get_successor();
};

TEST_F(StallReportingTest, FinalityAgeGrowsWithoutAReleaseQuorum) {
  cluster.stop_load();
  for (const View offset : {2, 3, 4}) get_successor(offset).host.crash();
  cluster.run_for(3s);
  const Height height = producer.get_number("finalized_height");
  cluster.run_for(2 * default_stall_duration);
  ASSERT_EQ(producer.get_number("finalized_height"), height);
  EXPECT_GE(producer.get_number("finalized_height_age_ms"), stall_ms);
}

TEST_F(StallReportingTest, RestartWithoutAReleaseQuorumKeepsTheFinalityAge) {
  cluster.stop_load();
  for (const View offset : {2, 3, 4}) get_successor(offset).host.crash();
  cluster.run_for(2 * default_stall_duration);
  ASSERT_GE(producer.get_number("finalized_height_age_ms"), stall_ms);
  producer.restart();
  cluster.run_for(3s);
  const uint64_t age_ms = producer.get_number("finalized_height_age_ms");
  EXPECT_GE(age_ms, stall_ms);
}

TEST_F(StallReportingTest, RestartWithAnUnreleasedBlockKeepsTheFinalityAge) {
  const std::array holders{&get_successor(2), &get_successor(3), &get_successor(4)};
  const ClusterMember& leader = cluster.get_leader();
  const auto has_unreleased_block = [&] {
    return std::ranges::all_of(holders, [&](const ClusterMember* holder) {
      return holder->get_number("last_header_height") < leader.get_number("last_header_height");
    });
  };
  ASSERT_TRUE(cluster.get_simulator().run_until(has_unreleased_block, 10s));
  for (const ClusterMember* holder : holders) holder->host.crash();
  cluster.stop_load();
  cluster.run_for(2 * default_stall_duration);
  ASSERT_GE(producer.get_number("finalized_height_age_ms"), stall_ms);
  producer.restart();
  cluster.run_for(3s);
  const uint64_t age_ms = producer.get_number("finalized_height_age_ms");
  EXPECT_GE(age_ms, stall_ms);
}

TEST_F(StallReportingTest, ProducerIsStartingUntilItHasCountedTheVotes) {
  cluster.finish();
  for (uint32_t index = 0; index < 8; ++index) cluster.get_member(make_producer_id(index)).host.crash();
  get_validator(0).host.crash();
  for (uint32_t index = 0; index < 8; ++index) cluster.get_member(make_producer_id(index)).start_if_stopped();
  cluster.run_for(4s);
  EXPECT_EQ(producer.get_number("starting"), 1);
  get_validator(0).start_if_stopped();
  cluster.run_for(5s);
  ASSERT_EQ(producer.get_number("starting"), 0);
  EXPECT_EQ(producer.get_number("stake_online"), producer.get_number("stake_total"));
}

TEST_F(StallReportingTest, FinalityAgeGrowsAfterARestartWithASlowClock) {
  cluster.finish();
  for (const uint32_t index : {0, 1}) get_validator(index).host.crash();
  expect_finality_halt(1s);
  producer.host.settings.wall_clock_offset = -1h;
  producer.restart();
  expect_finality_halt(2 * default_stall_duration);
  EXPECT_GE(producer.get_number("finalized_height_age_ms"), stall_ms);
}

TEST_F(StallReportingTest, FastClockDoesNotAgeUnprovenBlocks) {
  producer.host.settings.wall_clock_offset = 30s;
  uint64_t age_ms_max = 0;
  for (int count = 0; count < 500; ++count) {
    cluster.run_for(1ms);
    age_ms_max = std::max(age_ms_max, producer.get_number("unproven_age_ms"));
  }
  EXPECT_LT(producer.get_number("finality_latency_p99_ms"), stall_ms);
  cluster.finish(5s);
  EXPECT_LT(age_ms_max, stall_ms);
}

TEST_F(StallReportingTest, RestartedProducerReportsTheTrueRate) {
  producer.restart();
  cluster.wait_until_ready();
  cluster.run_for(3s);
  EXPECT_NEAR(static_cast<double>(producer.get_number("finalized_per_second")), 200, 60);
  cluster.finish();
}

class OnlineStakeTest : public LoadedClusterTest {
 protected:
  OnlineStakeTest() : LoadedClusterTest({.chain = {.governance_key_count = 1}}) {}
};

TEST_F(OnlineStakeTest, MembershipChangeKeepsTheOnlineStakeUntilVotesAreCounted) {
  const ClusterMember& producer = get_successor();
  const uint64_t stake = producer.get_number("stake_online");
  CustodyPolicy policy = cluster.get_chain().membership.custody_policy;
  ++policy.signer_count_min;
  cluster.change_membership({.custody_policy = policy});
  cluster.wait_until("the next epoch starts", [&] { return producer.get_number("epoch") == 1; });
  for (int count = 0; count < 400; ++count) {
    ASSERT_EQ(producer.get_number("stake_online"), stake) << count;
    cluster.run_for(5ms);
  }
  get_validator(0).host.crash();
  cluster.run_for(7s);
  EXPECT_LT(producer.get_number("stake_online"), stake);
}

TEST(LockDiagnosisTest, LockedValidatorsAreNamedIfTheirStakeWouldCompleteTheQuorum) {
  std::vector<NodeReport> reports(1);
  reports[0].status = {{"node", "producer-0"},
                       {"holder_count", 4},
                       {"custody_satisfiable", 1},
                       {"connected_prover_threads", 1},
                       {"ballots_total", 1},
                       {"stake_total", 4},
                       {"finalized_height_age_ms", stall_ms}};
  reports[0].absent_members = {{"validator-0", 1}, {"validator-1", 1}, {"validator-2", 1}, {"validator-3", 1}};
  for (uint32_t index = 0; index < 4; ++index) {
    reports.emplace_back().status = {{"node", format_node_id(make_validator_id(index))}, {"awaits_locked_block", 1}};
    const Diagnosis diagnosis = diagnose_ledger(reports, default_stall_duration);
    ASSERT_EQ(diagnosis.findings.size(), 1);
    EXPECT_EQ(diagnosis.findings[0].code, index < 2 ? "no_quorum" : "validators_locked");
  }
}

}  // namespace
}  // namespace proofledger
