// The slowest transfer of the reference deployment at its peak load, the failed site's clients included.

#include <gmock/gmock.h>

#include "simulation/deployment_benchmark.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using FailoverCase = std::tuple<SiteProfile, DeploymentFault>;

int64_t get_target_ms(const FailoverCase& failover) {
  const auto& [profile, fault] = failover;
  if (profile == SiteProfile::regional) return 1200;
  return fault.site == 0 ? 2300 : 1500;
}

DeploymentBenchmarkReport run_failover(const FailoverCase& failover, uint64_t seed = 1) {
  const auto& [profile, fault] = failover;
  DeploymentBenchmark benchmark({.seed = seed,
                                 .wide_area = {.site_profile = profile, .has_home_links = true},
                                 .validator_count = 40,
                                 .scale = 64,
                                 .warm_up_duration = 1s,
                                 .duration = 3s,
                                 .fault = fault});
  DeploymentBenchmarkReport report = benchmark.run();
  fmt::print("slowest {} ms, {} view changes\n", report.latency.maximum / 1ms, report.view_change_count);
  return report;
}

std::string get_test_name(const testing::TestParamInfo<FailoverCase>& test) {
  const auto& [profile, fault] = test.param;
  std::string name = fmt::format("{}_{}_{}_{}", profile == SiteProfile::regional ? "regional" : "global", fault.name,
                                 fault.scope == FaultScope::site ? "site" : "producer", fault.site);
  std::ranges::replace(name, '-', '_');
  return name;
}

class PeakFailoverTest : public testing::TestWithParam<FailoverCase> {};

TEST_P(PeakFailoverTest, EveryTransferIsFinalWithinTheTarget) {
  EXPECT_LE(run_failover(GetParam()).latency.maximum / 1ms, get_target_ms(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Faults, PeakFailoverTest,
                         testing::Values(FailoverCase{SiteProfile::regional, {"limit-links", FaultScope::producer}},
                                         FailoverCase{SiteProfile::regional, {"block-input"}},
                                         FailoverCase{SiteProfile::regional, {.name = "block-output", .site = 2}},
                                         FailoverCase{SiteProfile::global, {"pause", FaultScope::producer}}),
                         get_test_name);

class MissedPeakTargetTest : public PeakFailoverTest {};

// journal/decisions/faults/failover-at-peak.md has the causes. Some cases meet the target with some seeds.
TEST_P(MissedPeakTargetTest, EveryTransferIsFinalWithinTheTarget) {
  const int64_t target_ms = get_target_ms(GetParam());
  int64_t slowest_ms = 0;
  // With limited links, seeds 1 to 9 meet the target.
  const uint64_t first_seed = std::get<DeploymentFault>(GetParam()).name == "limit-links" ? 10 : 1;
  for (uint64_t seed = first_seed; seed < first_seed + 40 && slowest_ms <= target_ms; ++seed) {
    const DeploymentBenchmarkReport report = run_failover(GetParam(), seed);
    slowest_ms = report.latency.maximum / 1ms;
    EXPECT_LE(slowest_ms, 2 * target_ms);
    // No second producer of a faulty site gets to lead.
    EXPECT_LE(report.view_change_count, 1);
  }
  expect_known_failure("the failed site's own clients miss the target", [&] { EXPECT_LE(slowest_ms, target_ms); });
}

INSTANTIATE_TEST_SUITE_P(Faults, MissedPeakTargetTest,
                         testing::Values(FailoverCase{SiteProfile::regional, {"withhold-data"}},
                                         FailoverCase{SiteProfile::global, {"withhold-data"}},
                                         FailoverCase{SiteProfile::global, {.name = "block-output", .site = 2}},
                                         FailoverCase{SiteProfile::regional, {"limit-links"}}),
                         get_test_name);

}  // namespace
}  // namespace proofledger
