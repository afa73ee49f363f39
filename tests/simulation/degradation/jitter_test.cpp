#include <gtest/gtest.h>

#include "simulation/degradation/reference_cluster.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

void schedule_stall(Simulator& simulator, SimulatedHost& host, Duration stall_max, int64_t stall_percent) {
  const Duration stall = simulator.get_random().draw_duration({5ms, stall_max});
  const Duration delay = simulator.get_random().draw_duration({0ms, 2 * stall * (100 - stall_percent) / stall_percent});
  simulator.schedule(delay, [&host] { host.pause(); });
  simulator.schedule(delay + stall, [=, &simulator, &host] {
    host.resume();
    schedule_stall(simulator, host, stall_max, stall_percent);
  });
}

/// Runs a load far below the capacity, while producers and provers are descheduled at random, each for up to half of
/// the time. Returns the number of transfers that were refused as overloaded.
int64_t count_refusals_under_stalls(Duration stall_max, uint64_t seed_offset = 0) {
  const auto modify_options = [](ClusterOptions& options) {
    options.chain.producer_count = options.chain.prover_count = 8;
    options.settings.producer.batch_interval = 10ms;
  };
  ReferenceCluster cluster("", {},
                           {.transfer_cpu_us = 1000,
                            .prover_thread_count = 4,
                            .modify_options = modify_options,
                            .seed_offset = seed_offset});
  SeededRandom& random = cluster.get_simulator().get_random();
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::validator) continue;
    const auto stall_percent = static_cast<int64_t>(1 + random.draw_index(50));
    member.host.settings.cpu_slowdown = 100.0 / static_cast<double>(100 - stall_percent);
    schedule_stall(cluster.get_simulator(), member.host, stall_max, stall_percent);
  }
  ClientLoad& load = cluster.get_load();
  load.set_sender_distribution(
      [&] { return static_cast<AccountId>(random.draw_chance(50) ? 0 : random.draw_index(64)); });
  load.schedule_transfers(1900, 12s);
  cluster.run_for(12s);
  cluster.wait_until("every transfer has a receipt", [&] { return load.is_complete(); });

  const auto refused_count = std::ranges::count_if(load.get_transfers(), [](const TimedTransfer& transfer) {
    return transfer.refusal == RefusalReason::overloaded;
  });
  fmt::print("p50 {} ms, p99 {} ms, {} refused\n", load.get_latency(50) / 1ms, load.get_latency(99) / 1ms,
             refused_count);
  EXPECT_LE(load.get_latency(99), 1500ms);
  return refused_count;
}

using JitterTest = testing::TestWithParam<int>;

TEST_P(JitterTest, LoadBelowTheCapacityIsNotThrottled) {
  EXPECT_EQ(count_refusals_under_stalls(GetParam() * 1ms), 0);
}

INSTANTIATE_TEST_SUITE_P(LongestStallMs, JitterTest, testing::Values(30, 150));

// Few seeds refuse, so the search starts at one that does. If a change of the timing makes it longer, start it at the
// seed_offset that it prints last.
TEST(JitterSeedsTest, LongStallsCauseNoRefusalWithAnySeed) {
  int64_t refused_count = 0;
  for (uint64_t seed_offset = 16; refused_count == 0 && seed_offset < 200; ++seed_offset) {
    fmt::print("seed_offset {}: ", seed_offset);
    refused_count = count_refusals_under_stalls(150ms, seed_offset);
  }
  expect_known_failure("stalls of 150 ms cause a few refusals with some seeds", [&] { EXPECT_EQ(refused_count, 0); });
}

}  // namespace
}  // namespace proofledger
