// All durations are virtual, so the results do not depend on the machine.

#include <gtest/gtest.h>

#include "simulation/proving_benchmark.hpp"

namespace proofledger {
namespace {

/// 256 threads at 1 ms a transfer, and 4.2% more for merges.
constexpr uint32_t capacity_transfers_per_second = 245'000;

TEST(ProvingTest, SlowProverDoesNotDelayBlocksAtPeakLoad) {
  const auto report = run_proving_benchmark({.duration = 500ms, .fault = ProvingFault::slow_prover});
  EXPECT_LT(report.latency_p99_ms, 120);
}

// With shares that ignore the pace of provers, the median is 253 ms and the p99 351 ms.
TEST(ProvingTest, HostsThatStallGetSmallerShares) {
  const auto report = run_proving_benchmark(
      {.warm_up_duration = 1s, .duration = 1s, .hosts = {.stall_share_max = 0.5, .charges_witnesses = true}});
  EXPECT_LT(report.latency_p50_ms, 230);
  EXPECT_LT(report.latency_p99_ms, 320);
}

// The provers complete about 78,000 transfers a second.
TEST(ProvingTest, ProversThatShareTheirCoresKeepUpWithThreeQuartersOfTheirCapacity) {
  const auto report = run_proving_benchmark(
      {.transfers_per_second = 60'000, .warm_up_duration = 2s, .fault = ProvingFault::contended_provers});
  EXPECT_GT(report.goodput, 57'000);
  EXPECT_LT(report.latency_p99_ms, 600);
}

TEST(ProvingTest, FaultyWorkerDelaysOnlyTheBlocksThatItHasWorkOf) {
  using enum ProvingFault;
  for (const ProvingFault fault : {paused_prover, idle_lessee, slow_link, isolated_domain}) {
    const auto report = run_proving_benchmark({.scale = 16, .duration = 1600ms, .fault = fault});
    EXPECT_LT(report.latency_p99_ms, 400) << static_cast<int>(fault);
    EXPECT_LT(report.delayed_load_ms, 250) << static_cast<int>(fault);
  }
}

TEST(ProvingTest, BacklogKeepsAllProversBusyWhenTheLeaderDies) {
  const auto report =
      run_proving_benchmark({.scale = 16,
                             .transfers_per_second = 2 * capacity_transfers_per_second,
                             .fault = ProvingFault::killed_leader,
                             .producer = {.unproven_transfers_max = 400'000, .queue_delay_max = 10min}});
  EXPECT_GT(report.utilization_percent, 95);
  EXPECT_GT(report.leader_utilization_percent, 80);
  EXPECT_LT(report.repeated_core_seconds, 10);
}

// A tenth of the peak, with blocks and provers in proportion. On one thread, each segment alone would take 49 s.
ProvingBenchmarkReport run_real_prover_benchmark(bool has_relays) {
  return run_proving_benchmark({.scale = 256,
                                .transfers_per_second = 15'000,
                                .prover_count = 48,
                                .prover_thread_count = 16,
                                .warm_up_duration = 10s,
                                .sample_interval = 20ms,
                                .duration = 20s,
                                .profile_name = "whir",
                                .has_relays = has_relays,
                                .producer = {.segment_size = 4096, .block_size_max = 6144}});
}

TEST(ProvingTest, SharedProofsOfARealProverAreFinalWithin15Seconds) {
  EXPECT_LT(run_real_prover_benchmark(/*has_relays=*/false).finality_p99_ms, 15'000);
}

TEST(ProvingTest, ProofsThatArePacedForHomeLinksAreFinalWithin20Seconds) {
  const ProvingBenchmarkReport report = run_real_prover_benchmark(/*has_relays=*/true);
  EXPECT_LT(report.finality_p99_ms, 20'000);
  EXPECT_LT(report.validator_mbit_s, 0.6);
}

}  // namespace
}  // namespace proofledger
