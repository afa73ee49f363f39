#include <gtest/gtest.h>

#include "simulation/deployment_benchmark.hpp"

namespace proofledger {
namespace {

// A tenth more proving than in the profile `reference` makes a proof slightly slower than a vote round.
TEST(ProposalDeferralTest, ProofThatJustMissesAProposalWaitsForNoOther) {
  DeploymentBenchmarkOptions options{
      .validator_count = 40, .scale = 64, .transfers_per_second = 100'000, .warm_up_duration = 2s, .duration = 2s};
  options.proof_profile.transfer_cpu_us += options.proof_profile.transfer_cpu_us / 10;
  const DeploymentBenchmarkReport report = DeploymentBenchmark(options).run();
  EXPECT_EQ(report.view_change_count, 0);
  // A round and the release take about 120 ms, and the wait for another proposal would add 40.
  EXPECT_LT(report.stage_times.at("finalization"), 145ms);
}

}  // namespace
}  // namespace proofledger
