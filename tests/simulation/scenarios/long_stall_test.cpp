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

class OverloadedProverTest : public LoadedClusterTest {
 protected:
  OverloadedProverTest()
      : LoadedClusterTest({.chain = {.producer_count = 7,
                                     .prover_count = 1,
                                     .proof_profile = find_proof_profile("reference").value()},
                           .settings = {.producer = {.segment_size = 1}, .prover = {.thread_count = 1}}}) {}
};

TEST_F(OverloadedProverTest, JobFloodDoesNotProlongTheViewOfALeaderThatOmitsLeases) {
  cluster.get_member(make_producer_id(3)).restart("flood-jobs");
  cluster.run_for(10s);
  wait_for_progress();
  ASSERT_EQ(cluster.get_view(), 1);
  const ClusterMember& liar = install_faulty_leader("omit-leases");
  const TimePoint start_time = cluster.get_simulator().get_time();
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.wait_until("the leader is replaced", [&] { return &cluster.get_leader() != &liar; }, 15s);
  cluster.wait_until("the transfer has a receipt", [&] { return submission.record.has_value(); }, 15s);
  RecordProperty("latency_ms", std::to_string((cluster.get_simulator().get_time() - start_time) / 1ms));
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
