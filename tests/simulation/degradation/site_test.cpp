#include <gmock/gmock.h>

#include "simulation/deployment_benchmark.hpp"

namespace proofledger {
namespace {

DeploymentBenchmarkOptions make_global_options(double loss_probability = 0) {
  return {.wide_area = {.site_profile = SiteProfile::global,
                        .site_loss_probability = loss_probability,
                        .has_home_links = true},
          .validator_count = 40,
          .scale = 64,
          .warm_up_duration = 2s,
          .duration = 4s};
}

/// Sixteen producers in sites that are 70 ms apart, and 250 ms from `remote_site`.
class RemoteSiteCluster : public SimulatedCluster {
 public:
  explicit RemoteSiteCluster(uint32_t remote_site, const NodeSettings& settings = {})
      : SimulatedCluster(
            {.chain = {.producer_count = 16, .prover_count = 16, .validator_count = 8}, .settings = settings}) {
    for (const SimulatedHost* first : get_simulator().get_hosts()) {
      for (const SimulatedHost* second : get_simulator().get_hosts()) {
        if (first->settings.site >= second->settings.site) continue;
        const bool is_remote = first->settings.site == remote_site || second->settings.site == remote_site;
        const Duration latency = is_remote ? 125ms : 35ms;
        get_network().set_link_settings(*first, *second, {.latency = {latency, latency + 1ms}});
      }
    }
    wait_until_ready();
    start_load({.transactions_per_second = 50});
  }

  uint64_t sum_producer_numbers(const std::string& name) {
    uint64_t sum = 0;
    for (const uint32_t index : get_chain().leader_candidates)
      sum += get_member(make_producer_id(index)).get_number(name);
    return sum;
  }
};

TEST(SiteTest, DistantHealthySiteKeepsServing) {
  RemoteSiteCluster cluster(3);
  for (int step = 0; step < 60; ++step) {
    cluster.run_for(100ms);
    ASSERT_EQ(cluster.sum_producer_numbers("degraded"), 0);
  }
  EXPECT_EQ(cluster.sum_producer_numbers("excess_delay_ms"), 0);
  EXPECT_EQ(cluster.get_view(), 1);
  cluster.finish();
}

TEST(SiteTest, SlowProducerInADistantSiteIsDegradedAlone) {
  RemoteSiteCluster cluster(3);
  ClusterMember& producer = cluster.get_member(make_producer_id(3));
  cluster.run_for(1s);
  producer.host.settings.sync_duration = {2s, 2s};
  cluster.wait_until("the producer is degraded", [&] { return producer.get_number("degraded") != 0; }, 3s);
  EXPECT_EQ(cluster.sum_producer_numbers("degraded"), 1);
}

TEST(SiteTest, RemoteLeaderIsReplacedOnce) {
  // The first leader's handshakes take 750 ms.
  RemoteSiteCluster cluster(0, {.consensus = {.leader_timeout = 1s}});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_view(), 1);
  cluster.wait_until("the leader is replaced", [&] { return cluster.get_view() == 2; }, 8s);
  cluster.run_for(13s);
  EXPECT_EQ(cluster.get_view(), 2);
  cluster.finish();
}

TEST(SiteTest, GlobalLaunchKeepsTheFirstViewAndHedgesUnderOnePercent) {
  DeploymentBenchmark benchmark(make_global_options());
  EXPECT_LT(benchmark.run().resend_count, 6 * 150'000 / 100);
  EXPECT_EQ(benchmark.get_view(), 1);
}

TEST(SiteTest, SuccessorOfACrashedLeaderIsInTheCentralSite) {
  DeploymentBenchmark benchmark(make_global_options());
  benchmark.run([&] { benchmark.get_leader().host.crash(); });
  EXPECT_EQ(benchmark.get_leader().get_id(), make_producer_id(4));
}

TEST(SiteTest, PacketLossBetweenSitesDegradesNoProducerAndEndsNoView) {
  DeploymentBenchmark benchmark(make_global_options(0.001));
  const DeploymentBenchmarkReport report = benchmark.run();
  EXPECT_FALSE(report.refusal_counts.contains("not_ready"));
  EXPECT_EQ(benchmark.get_view(), 1);
}

}  // namespace
}  // namespace proofledger
