#include <gmock/gmock.h>

#include "simulation/deployment_benchmark.hpp"

namespace proofledger {
namespace {

TEST(DistanceTest, IdleProducersThatAreFarApartRefuseNothing) {
  SimulatedCluster cluster({.chain = {.producer_count = 5, .prover_count = 5},
                            .settings = {.prover = {.thread_count = 4}},
                            .links = {.latency = {100ms, 101ms}},
                            .client_count = 0});
  ClientLoad load(cluster.get_simulator(), cluster.get_chain(), 1, {.submission_timeout = 1h});
  cluster.wait_until_ready();
  load.schedule_transfers(20'000, 6s);
  cluster.wait_until("every transfer has a receipt", [&] { return load.is_complete(); }, 1h);
  const uint64_t refusal_count = load.sum_statistics().refusal_counts[static_cast<size_t>(RefusalReason::overloaded)];
  fmt::print("p50 {} ms, p99 {} ms, {} refusals\n", load.get_latency(50) / 1ms, load.get_latency(99) / 1ms,
             refusal_count);
  EXPECT_EQ(refusal_count, 0);
  EXPECT_LE(load.get_latency(99), 2s);
}

TEST(DistanceTest, ReferenceDeploymentSustainsThePeakUnderBothSiteProfiles) {
  for (const auto& [profile, p99_min, p99_max] :
       {std::tuple(SiteProfile::regional, 120ms, 700ms), std::tuple(SiteProfile::global, 440ms, 1800ms)}) {
    DeploymentBenchmark benchmark({.wide_area = {.site_profile = profile, .has_home_links = true},
                                   .validator_count = 20,
                                   .scale = 64,
                                   .warm_up_duration = 2s,
                                   .duration = 2s});
    const DeploymentBenchmarkReport report = benchmark.run();
    EXPECT_THAT(report.latency.p99, testing::AllOf(testing::Ge(p99_min), testing::Le(p99_max)));
    EXPECT_NEAR(report.finalized_per_second, 150'000, 20'000);
    EXPECT_FALSE(report.refusal_counts.contains("overloaded"));
    EXPECT_GT(report.stage_times.at("proving"), 0ms);
    EXPECT_GT(report.traffic.at("relay").mean.sent_bits_per_second,
              report.traffic.at("validator").maximum.sent_bits_per_second);
  }
}

}  // namespace
}  // namespace proofledger
