#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

/// The total stake is 300. Validators 0 and 1 have exactly two-thirds of it.
class StakePartitionTest : public LoadedClusterTest {
 protected:
  StakePartitionTest()
      : LoadedClusterTest({.chain = {.validator_count = 8, .stakes = {102, 98, 1, 19, 20, 20, 20, 20}}}) {}

  HostList list_validator_hosts(std::initializer_list<uint32_t> indexes) {
    HostList hosts;
    for (const uint32_t index : indexes) hosts.push_back(&get_validator(index).host);
    return hosts;
  }

  HostList list_producer_hosts() {
    HostList hosts = cluster.get_simulator().get_hosts();
    std::erase_if(hosts, [](const SimulatedHost* host) { return host->get_id().role != NodeRole::producer; });
    return hosts;
  }

  void heal_and_finish() {
    cluster.get_network().heal();
    wait_for_progress(30s);
    cluster.finish();
  }
};

class LeaderWithoutProversTest : public LoadedClusterTest {
 protected:
  using LoadedClusterTest::LoadedClusterTest;

  void cut_prover_links_except(const ClusterMember& connected_producer) {
    HostList producers;
    HostList provers;
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::prover) provers.push_back(&member.host);
      if (member.get_id().role == NodeRole::producer && &member != &connected_producer)
        producers.push_back(&member.host);
    }
    cluster.get_network().partition(producers, provers);
  }

  void expect_progress_with_prover_links_of(const ClusterMember& connected_producer) {
    cut_prover_links_except(connected_producer);
    cluster.wait_until("that producer leads", [&] { return &cluster.get_leader() == &connected_producer; }, 30s);
    // Such a block has several leases, whose proofs only the leader merges.
    for (int count = 0; count < 2000; ++count) cluster.get_workload().submit_transfer(1, 2, 1);
    wait_for_progress(30s);
    cluster.get_network().heal();
  }
};

class ProverHandoverTest : public LeaderWithoutProversTest {
 protected:
  ProverHandoverTest() : LeaderWithoutProversTest({.chain = {.governance_key_count = 3}}) {}
};

TEST_F(LeaderWithoutProversTest, OnlyProducerThatReachesTheProversTakesTheLead) {
  expect_progress_with_prover_links_of(get_successor(2));
  cluster.finish();
}

TEST_F(LeaderWithoutProversTest, LeaderWithoutALinkToThatProducerIsReplaced) {
  ClusterMember& producer = get_successor(2);
  cluster.get_network().partition({&cluster.get_leader().host}, {&producer.host});
  expect_progress_with_prover_links_of(producer);
  cluster.finish();
}

TEST_F(LeaderWithoutProversTest, ChainAdvancesIfThatProducerReachesNoCustodyQuorum) {
  ClusterMember& producer = get_successor(2);
  HostList provers;
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::prover) provers.push_back(&member.host);
  }
  const HostList unlinked_producers{&cluster.get_leader().host, &get_successor(1).host};
  cluster.get_network().partition({&get_successor(3).host}, provers);
  cluster.get_network().partition(unlinked_producers, provers);
  cluster.get_network().partition(unlinked_producers, {&producer.host});
  cluster.run_for(2s);
  const uint64_t height = producer.get_number("last_header_height");
  cluster.run_for(30s);
  expect_known_failure("a leader needs its own links to a prover and to a custody quorum",
                       [&] { EXPECT_GT(producer.get_number("last_header_height"), height); });
  cluster.get_network().heal();
  wait_for_progress(60s);
  cluster.finish();
}

TEST_F(LeaderWithoutProversTest, DegradedProducerKeepsProversThatNoOtherReaches) {
  ClusterMember& producer = get_successor(2);
  const auto set_latency = [&](DurationRange latency) {
    for (const ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::producer && &member != &producer)
        cluster.get_network().set_link_settings(producer.host, member.host, {.latency = latency});
    }
  };
  set_latency({150ms, 150ms});
  cluster.wait_until("the producer is degraded", [&] { return producer.get_number("degraded") != 0; }, 10s);

  expect_progress_with_prover_links_of(producer);
  EXPECT_EQ(producer.get_number("degraded"), 1);
  set_latency(LinkSettings().latency);
  cluster.finish();
}

TEST_F(ProverHandoverTest, ProversThatReachOneHolderEnterTheNextEpoch) {
  ClusterMember& producer = get_successor(2);
  cut_prover_links_except(producer);
  const Submission& change = cluster.change_membership({});
  cluster.wait_until("the change has a receipt", [&] { return change.record.has_value(); }, 30s);
  ASSERT_EQ(change.record->outcome, Outcome::applied);
  cluster.run_for(2s);
  const uint64_t height = producer.get_number("last_header_height");
  cluster.run_for(30s);
  expect_known_failure("a prover needs a hand-over from more holders than may lie",
                       [&] { EXPECT_GT(producer.get_number("last_header_height"), height); });
  cluster.get_network().heal();
  wait_for_progress(60s);
  cluster.finish();
}

TEST_F(StakePartitionTest, FewValidatorsWithOverTwoThirdsFinalizeAndTheOthersRefuse) {
  cluster.get_network().isolate(list_validator_hosts({3, 4, 5, 6, 7}));
  cluster.run_for(500ms);
  const uint64_t isolated_height = get_validator(3).get_number("last_header_height");
  cluster.run_for(5s);
  wait_for_progress();
  EXPECT_EQ(get_validator(3).get_number("last_header_height"), isolated_height);
  heal_and_finish();
}

TEST_F(StakePartitionTest, ExactlyTwoThirdsIsNoQuorum) {
  cluster.get_network().isolate(list_validator_hosts({2, 3, 4, 5, 6, 7}));
  expect_finality_halt();
  heal_and_finish();
}

TEST_F(StakePartitionTest, RemovingOneValidatorWith34PercentHaltsUntilItReturns) {
  get_validator(0).host.lose_power();
  expect_finality_halt(20s);
  get_validator(0).restart();
  heal_and_finish();
}

TEST_F(StakePartitionTest, NeitherSideFinalizesWhenEachHasProducersButNoQuorum) {
  HostList side = list_validator_hosts({0, 3, 4});
  side.insert(side.end(), {&cluster.get_leader().host, &get_successor(2).host});
  cluster.get_network().isolate(side);
  expect_finality_halt();
  heal_and_finish();
}

TEST_F(StakePartitionTest, StakeThatCannotSendDoesNotCount) {
  cluster.get_network().partition_one_way(list_validator_hosts({0}), list_producer_hosts());
  expect_finality_halt();
  heal_and_finish();
}

TEST_F(StakePartitionTest, StakeThatCannotReceiveDoesNotCount) {
  cluster.get_network().partition_one_way(list_producer_hosts(), list_validator_hosts({0}));
  expect_finality_halt();
  heal_and_finish();
}

TEST_F(StakePartitionTest, LeaderThatCannotReceiveIsReplaced) {
  ClusterMember& leader = cluster.get_leader();
  cluster.get_network().partition_one_way(cluster.get_simulator().get_hosts(), {&leader.host});
  wait_for_progress();
  EXPECT_NE(cluster.get_leader().get_id(), leader.get_id());
  heal_and_finish();
}

TEST_F(StakePartitionTest, LeaderThatCannotSendIsReplaced) {
  ClusterMember& leader = cluster.get_leader();
  cluster.get_network().partition_one_way({&leader.host}, cluster.get_simulator().get_hosts());
  wait_for_progress();
  EXPECT_NE(cluster.get_leader().get_id(), leader.get_id());
  heal_and_finish();
}

using ClockTest = LoadedClusterTest;

TEST_F(ClockTest, WallClockJumpsCauseNoViewChangeOrDelay) {
  const View view = cluster.get_view();
  for (const Duration offset : {Duration(24h * 365), Duration(-24h * 365), Duration(1s)}) {
    for (ClusterMember& member : cluster.get_members()) {
      member.host.settings.wall_clock_offset = member.host.get_index() % 2 == 0 ? offset : -offset;
    }
    wait_for_progress(1s);
  }
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);
}

// To a process, a pause is a jump of its monotonic clock: all of its timers expire at once.
TEST_F(ClockTest, FinalityResumesAfterEveryNodeWasPausedForTenMinutes) {
  cluster.stop_load();
  for (ClusterMember& member : cluster.get_members()) member.host.pause();
  cluster.run_for(600s);
  for (ClusterMember& member : cluster.get_members()) member.host.resume();
  wait_for_progress();
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
