#pragma once

#include <gmock/gmock.h>

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// A ready cluster that has been under load for two seconds.
class LoadedClusterTest : public testing::Test {
 protected:
  explicit LoadedClusterTest(const ClusterOptions& options = {}) : cluster(options) {
    cluster.wait_until_ready();
    cluster.start_load({.transactions_per_second = 200});
    cluster.run_for(2s);
  }

  /// Waits until blocks that were ordered after this call are final.
  void wait_for_progress(Duration timeout = 10s) {
    const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
    cluster.wait_until("a new transfer has a receipt", [&] { return submission.record.has_value(); }, timeout);
  }

  /// Returns the highest latency of transfers that are submitted one after another for `duration`.
  Duration measure_latency_max(Duration duration) {
    Simulator& simulator = cluster.get_simulator();
    Duration latency_max{};
    for (const TimePoint end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      const TimePoint start_time = simulator.get_time();
      wait_for_progress(60s);
      latency_max = std::max(latency_max, simulator.get_time() - start_time);
    }
    return latency_max;
  }

  /// `name` is "crash", "pause" or that of a fault.
  static void apply_behavior(ClusterMember& member, const std::string& name) {
    if (name == "crash") return member.host.crash();
    if (name == "pause") return member.host.pause();
    member.restart(name);
  }

  /// Gives the fault to the leader of the next view, and restarts the current leader so that this view starts.
  ClusterMember& install_faulty_leader(std::string_view fault_name) {
    ClusterMember& successor = get_successor();
    successor.restart(fault_name);
    cluster.wait_until_ready();
    cluster.get_leader().restart();
    cluster.wait_until("the faulty producer leads", [&] { return &cluster.get_leader() == &successor; });
    return successor;
  }

  void apply_change(MembershipDelta delta) {
    const Submission& submission = cluster.change_membership(std::move(delta));
    cluster.wait_until("the change has a receipt", [&] { return submission.record.has_value(); });
    ASSERT_EQ(submission.record->outcome, Outcome::applied);
    cluster.wait_for_last_epoch();
  }

  ClusterMember& get_validator(uint32_t index) { return cluster.get_member(make_validator_id(index)); }

  /// Returns the producer that leads `view_offset` views after the current one.
  ClusterMember& get_successor(View view_offset = 1) {
    return cluster.get_member(make_producer_id(cluster.get_chain().get_leader(cluster.get_view() + view_offset)));
  }

  /// Lets the rounds in flight end, and then requires that nothing finalizes for `duration`.
  void expect_finality_halt(Duration duration = 10s) {
    cluster.run_for(1s);
    const Height height = cluster.get_finalized_height();
    cluster.run_for(duration);
    EXPECT_EQ(cluster.get_finalized_height(), height);
  }

  SimulatedCluster cluster;
};

}  // namespace proofledger
