// A timeout that an earlier fault has raised must not delay the recovery from the next fault.

#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

class LongStallTest : public LoadedClusterTest {
 protected:
  /// Restarts half of the stake, and returns the latency of the next transfer.
  int64_t measure_restart_latency_ms() {
    for (const uint32_t index : {0, 1}) get_validator(index).restart();
    const TimePoint start_time = cluster.get_simulator().get_time();
    wait_for_progress(200s);
    return (cluster.get_simulator().get_time() - start_time) / 1ms;
  }
};

TEST_F(LongStallTest, OutageDoesNotProlongTheNextRestart) {
  constexpr int64_t latency_ms_max = 5000;
  cluster.stop_load();
  for (const uint32_t index : {0, 1}) get_validator(index).host.crash();
  cluster.run_for(70s);
  EXPECT_LE(measure_restart_latency_ms(), latency_ms_max);
  EXPECT_LE(measure_restart_latency_ms(), latency_ms_max);
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
