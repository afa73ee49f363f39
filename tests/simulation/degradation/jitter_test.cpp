#include <gtest/gtest.h>

#include "simulation/degradation/reference_cluster.hpp"

namespace proofledger {
namespace {

/// Producers and provers are descheduled at random, each for up to half of the time. The parameter is the longest
/// stall in milliseconds.
class JitterTest : public testing::TestWithParam<int> {
 protected:
  void schedule_stall(SimulatedHost& host, int64_t stall_percent) {
    Simulator& simulator = cluster.get_simulator();
    const Duration stall = simulator.get_random().draw_duration({5ms, GetParam() * 1ms});
    const Duration delay =
        simulator.get_random().draw_duration({0ms, 2 * stall * (100 - stall_percent) / stall_percent});
    simulator.schedule(delay, [&host] { host.pause(); });
    simulator.schedule(delay + stall, [=, this, &host] {
      host.resume();
      schedule_stall(host, stall_percent);
    });
  }

  ReferenceCluster cluster{
      "", {}, {.transfer_cpu_us = 1000, .prover_thread_count = 4, .modify_options = [](ClusterOptions& options) {
                 options.chain.producer_count = options.chain.prover_count = 8;
                 options.settings.producer.batch_interval = 10ms;
               }}};
};

TEST_P(JitterTest, LoadBelowTheCapacityIsNotThrottled) {
  SeededRandom& random = cluster.get_simulator().get_random();
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::validator) continue;
    const auto stall_percent = static_cast<int64_t>(1 + random.draw_index(50));
    member.host.settings.cpu_slowdown = 100.0 / static_cast<double>(100 - stall_percent);
    schedule_stall(member.host, stall_percent);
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
  EXPECT_EQ(refused_count, 0);
  EXPECT_LE(load.get_latency(99), 1500ms);
}

INSTANTIATE_TEST_SUITE_P(LongestStallMs, JitterTest, testing::Values(30, 150));

}  // namespace
}  // namespace proofledger
