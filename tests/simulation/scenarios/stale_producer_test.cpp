#include "simulation/scenarios/early_handover.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

using StaleProducerTest = LoadedClusterTest;

TEST_F(StaleProducerTest, IsolatedProducerIsNotReadyUntilItHasCaughtUp) {
  ClusterMember& producer = get_successor(2);
  cluster.get_network().isolate({&producer.host});
  cluster.run_for(2100ms);
  EXPECT_FALSE(producer.get_status().is_ready);
  EXPECT_TRUE(cluster.get_leader().get_status().is_ready);
  const Height height = cluster.get_finalized_height();
  cluster.run_for(1s);
  cluster.get_network().heal();
  cluster.wait_until("the producer is ready", [&] { return producer.get_status().is_ready; });
  EXPECT_GE(producer.get_number("finalized_height"), height);
  cluster.finish();
}

TEST_F(StaleProducerTest, MessagesThatWaitedDuringAPauseDoNotMakeAProducerReady) {
  ClusterMember& producer = get_successor(2);
  producer.host.pause();
  cluster.run_for(3s);
  cluster.get_network().isolate({&producer.host});
  producer.host.resume();
  EXPECT_FALSE(cluster.get_simulator().run_until([&] { return producer.get_status().is_ready; }, 1s));
  cluster.get_network().heal();
  cluster.finish();
}

/// Adds a holder while two of four are slow to store the hand-over, and checks that those two are not ready after 3 s.
/// Returns true if the leader is ready then.
bool run_slow_handover(uint64_t seed, bool restarts_new_holder) {
  SimulatedCluster cluster({.seed = seed, .chain = {.governance_key_count = 1}, .links = {.latency = {10ms, 10ms}}});
  cluster.wait_until_ready();
  ClusterMember& leader = cluster.get_member(make_producer_id(0));
  const std::array slow_producers{&cluster.get_member(make_producer_id(2)), &cluster.get_member(make_producer_id(3))};
  cluster.change_membership({.producers = {{4, cluster.get_plan().create_producer(4)}}});
  EXPECT_TRUE(run_until_early_handover(cluster, leader));
  // Delays the jobs that store the final header and the hand-over. Probes are still answered.
  for (ClusterMember* producer : slow_producers) producer->host.settings.job_duration = {5s, 5s};
  // The leader needs the new holder, which asks a random producer for the hand-over first.
  ClusterMember& new_holder = cluster.get_member(make_producer_id(4));
  for (Duration elapsed{}; elapsed < 3s; elapsed += 200ms) {
    cluster.run_for(200ms);
    if (restarts_new_holder && !new_holder.is_admitted()) new_holder.restart();
  }
  const bool is_leader_ready = leader.get_status().is_ready;
  EXPECT_TRUE(is_leader_ready || !new_holder.is_admitted());
  for (ClusterMember* producer : slow_producers) {
    EXPECT_EQ(producer->get_number("epoch"), 0);
    EXPECT_FALSE(producer->get_status().is_ready);
    producer->host.settings.job_duration = HostSettings().job_duration;
  }
  cluster.finish();
  return is_leader_ready;
}

TEST(StaleEpochTest, HalfOfThePreviousHoldersDoNotConfirmEachOther) {
  EXPECT_TRUE(run_slow_handover(1, true));
}

TEST(StaleEpochTest, SlowBootstrapPeerDoesNotDelayANewHolder) {
  // The seed selects the bootstrap peer.
  for (uint64_t seed = 1; seed <= 16; ++seed) EXPECT_TRUE(run_slow_handover(seed, false)) << seed;
}

class StaleMinorityTest : public LoadedClusterTest {
 protected:
  StaleMinorityTest() : LoadedClusterTest({.chain = {.producer_count = 7}}) {}
};

/// The four silent holders are no release quorum, so only the missing confirmations end the readiness.
TEST_F(StaleMinorityTest, ThreeIsolatedProducersDoNotConfirmEachOther) {
  ClusterMember& producer = get_successor(2);
  cluster.get_network().isolate({&producer.host, &get_successor(3).host, &get_successor(4).host});
  cluster.run_for(2100ms);
  EXPECT_FALSE(producer.get_status().is_ready);
  cluster.get_network().heal();
  cluster.finish();
}

TEST_F(StaleMinorityTest, TwoIsolatedProducersDoNotConfirmEachOther) {
  ClusterMember& producer = get_successor(2);
  cluster.get_network().isolate({&producer.host, &get_successor(3).host});
  cluster.run_for(2100ms);
  EXPECT_FALSE(producer.get_status().is_ready);
  wait_for_progress();
  cluster.get_network().heal();
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
