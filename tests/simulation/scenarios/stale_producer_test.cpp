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

class StaleMinorityTest : public LoadedClusterTest {
 protected:
  StaleMinorityTest() : LoadedClusterTest({.chain = {.producer_count = 7}}) {}
};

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
