#include <gmock/gmock.h>

#include "simulation/degradation/reference_cluster.hpp"

namespace proofledger {
namespace {

constexpr uint32_t producer_count = 16;

ClusterMember& get_producer(SimulatedCluster& cluster, uint32_t index) {
  return cluster.get_member(make_producer_id(index));
}

size_t count_degraded_producers(SimulatedCluster& cluster) {
  return std::ranges::count_if(cluster.get_chain().leader_candidates, [&](uint32_t index) {
    return get_producer(cluster, index).get_number("degraded") != 0;
  });
}

void expect_no_replacement(const std::function<void(ReferenceCluster&, SimulatedHost&)>& slow_down_host) {
  ReferenceCluster cluster;
  const auto slow_down_all = [&] {
    for (uint32_t index = 0; index < producer_count; ++index)
      slow_down_host(cluster, get_producer(cluster, index).host);
  };
  cluster.run_load(slow_down_all, 6s);
  EXPECT_EQ(cluster.get_view(), 1);
  EXPECT_EQ(count_degraded_producers(cluster), 0);
}

TEST(LeaderReplacementTest, NoneIfAllProducersAreThrottled) {
  expect_no_replacement([](ReferenceCluster& cluster, SimulatedHost& host) {
    Simulator& simulator = cluster.get_simulator();
    simulator.schedule(simulator.get_random().draw_duration({0ms, 100ms}),
                       [&cluster, &host] { cluster.throttle_host(host, 90ms, 100ms); });
  });
}

TEST(LeaderReplacementTest, NoneIfAllDisksAreSlow) {
  expect_no_replacement([](ReferenceCluster&, SimulatedHost& host) { host.settings.sync_duration = {200ms, 400ms}; });
}

TEST(LeaderReplacementTest, NoneIfAllLinksAreOverloaded) {
  expect_no_replacement(
      [](ReferenceCluster& cluster, SimulatedHost& host) { cluster.get_bottleneck().limit_downlink(host, 90); });
}

TEST(LeaderReplacementTest, NoneIfProvingIsSlow) {
  expect_no_replacement([](ReferenceCluster& cluster, SimulatedHost& host) {
    cluster.get_member(make_prover_id(host.get_id().index)).host.settings.cpu_slowdown = 4;
  });
}

TEST(LeaderReplacementTest, LiarsAndSlowObserversDoNotReplaceTheLeader) {
  const std::vector<uint32_t> liar_indexes{1, 2, 5, 9, 13};
  ReferenceCluster cluster("accuse-leader", liar_indexes);
  const auto inject_faults = [&] {
    for (const uint32_t index : liar_indexes) ReferenceCluster::trigger_fault(get_producer(cluster, index).host);
    for (const uint32_t index : {6, 7}) cluster.get_bottleneck().limit_downlink(get_producer(cluster, index).host, 50);
  };
  cluster.run_load(inject_faults, 3s);
  EXPECT_EQ(cluster.get_view(), 1);
  EXPECT_EQ(get_producer(cluster, 0).get_number("excess_delay_ms"), 0);
}

TEST(LeaderReplacementTest, SilentLeaderAndSuccessorAreDetectedInHalfTheLeaderTimeout) {
  ReferenceCluster cluster;
  for (const uint32_t index : {0, 1}) get_producer(cluster, index).host.pause();
  cluster.run_for(300ms);
  EXPECT_EQ(get_producer(cluster, 2).get_number("view"), 3);
}

TEST(LeaderReplacementTest, SuccessorFinalizesTheOpenProposalsBeforeItsViewStartsAndDropsNoBlock) {
  ReferenceCluster cluster;
  const ClusterMember& successor = get_producer(cluster, 1);
  const auto replace_leader = [&] {
    get_producer(cluster, 0).host.pause();
    const Height paused_height = get_producer(cluster, 0).get_header_store()->get_last_header().height;
    cluster.wait_until("view 2 starts", [&] { return successor.get_number("views_started_total") == 2; });
    EXPECT_GT(successor.get_header_store()->get_last_header().height, paused_height);
  };
  cluster.run_load(replace_leader, 1s);
  EXPECT_EQ(successor.get_number("dropped_blocks_total"), 0);
  EXPECT_EQ(get_producer(cluster, 2).get_number("dropped_blocks_total"), 0);
}

TEST(LeaderReplacementTest, NoneIfAllProducersPauseTogether) {
  ReferenceCluster cluster;
  for (uint32_t index = 0; index < producer_count; ++index) get_producer(cluster, index).host.pause();
  cluster.run_for(400ms);
  for (uint32_t index = producer_count; index-- > 0;) {
    get_producer(cluster, index).host.resume();
    cluster.run_for(1ms);
  }
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_view(), 1);
}

TEST(LeaderReplacementTest, SlowSuccessorIsSkipped) {
  ReferenceCluster cluster;
  const auto inject_faults = [&] {
    for (const uint32_t index : {0, 1}) cluster.get_bottleneck().limit_downlink(get_producer(cluster, index).host, 50);
  };
  cluster.run_load(inject_faults, 3s);
  EXPECT_EQ(cluster.get_view(), 3);
  EXPECT_EQ(get_producer(cluster, 2).get_number("views_started_total"), 2);
}

TEST(LeaderReplacementTest, ColluderOfAWithholderIsSkipped) {
  ReferenceCluster cluster("collude-withholding", {0, 1});
  const auto inject_faults = [&] {
    for (const uint32_t index : {0, 1}) ReferenceCluster::trigger_fault(get_producer(cluster, index).host);
  };
  cluster.run_load(inject_faults, 2s);
  EXPECT_EQ(cluster.get_view(), 3);
  EXPECT_EQ(get_producer(cluster, 2).get_number("views_started_total"), 2);
}

TEST(DegradedProducerTest, UnderAThirdAreDegradedWhenAllTakeTurnsInBeingSlow) {
  ReferenceCluster cluster;
  size_t degraded_count_max = 0;
  for (uint32_t domain = 0; domain < ReferenceCluster::failure_domain_count; ++domain) {
    const auto set_job_duration = [&](DurationRange duration) {
      for (uint32_t index = domain; index < producer_count; index += ReferenceCluster::failure_domain_count) {
        get_producer(cluster, index).host.settings.job_duration = duration;
      }
    };
    cluster.run_for(600ms);
    set_job_duration({30ms, 30ms});
    cluster.run_for(800ms);
    set_job_duration(HostSettings().job_duration);
    degraded_count_max = std::max(degraded_count_max, count_degraded_producers(cluster));
  }
  EXPECT_THAT(degraded_count_max, testing::AnyOf(4, 5));
  cluster.wait_until_ready(7s);
}

}  // namespace
}  // namespace proofledger
