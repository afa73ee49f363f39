#include <gtest/gtest.h>

#include "simulation/simulated_cluster.hpp"

namespace proofledger {
namespace {

// The remaining prover has a queue of seconds, behind which every repeated lease waits.
TEST(PausedProversTest, OneStarvedProverOfFourCausesNoViewChange) {
  for (const uint64_t seed : {6, 7}) {
    ClusterOptions options{.seed = seed, .chain = {.proof_profile = find_proof_profile("reference").value()}};
    options.settings.prover.thread_count = 1;
    options.settings.producer.segment_size = 32;
    options.settings.producer.queue_delay_max = 10min;
    SimulatedCluster cluster(options);
    cluster.wait_until_ready();
    cluster.start_load({.transactions_per_second = 920});
    cluster.run_for(1s);
    for (uint32_t index = 0; index < 4; ++index) {
      SimulatedHost& prover = cluster.get_member(make_prover_id(index)).host;
      prover.settings.cpu_slowdown = 5;
      prover.settings.job_duration = {1ms, 20ms};
      cluster.get_member(make_producer_id(index)).host.settings.job_duration = {1ms, 20ms};
      if (index > 0) prover.pause();
    }
    cluster.run_for(8s);
    EXPECT_EQ(cluster.get_view(), 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace proofledger
