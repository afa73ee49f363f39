#pragma once

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Draws faults within the protocol's assumptions. Any number of nodes may crash, pause, lose power or be partitioned.
/// Only a fixed set of untrusted nodes, with under a third of the stake and under a third of the leader candidates, may
/// lie, have twins or lose data.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, uint64_t seed);

  /// Starts one fault, and schedules its end.
  void inject_fault();
  /// Submits a random membership change, unless the previous one is not final yet. A fault may hit its hand-over.
  void change_membership();
  /// Ends all faults, stops the twins and starts every member. Running Byzantine nodes may stay so.
  void stop_faults();

 private:
  using Injection = void (FaultInjector::*)();

  void select_untrusted_members();
  /// Prefers the leader, then running aggregators.
  ClusterMember& draw_member();
  /// Returns null if every member is trusted.
  ClusterMember* draw_untrusted_member();
  /// Runs `callback` after a random duration, or in stop_faults() if that is earlier.
  void schedule_recovery(Callback callback);
  void run_recovery(uint64_t recovery_id);
  void schedule_restart(ClusterMember& member);
  /// Restarts up to `attempt_count` leaders until `producer` leads, since most behaviors act only in a leader.
  void rotate_leader_to(const ClusterMember& producer, size_t attempt_count);

  void crash_node();
  void cut_power();
  void cut_power_of_many_nodes();
  void pause_node();
  void slow_down_node();
  void shift_wall_clock();
  void break_links();
  void partition_network();
  void arm_disk_fault();
  void fill_disk();
  void damage_disk();
  void start_byzantine_behavior();
  void start_twin();

  // consensus_faults.cpp
  /// Neither runs `callback` after stop_faults().
  void schedule_after_message(MessageFilter filter, Callback callback);
  void schedule_after_vote(const ClusterMember& validator, Callback callback);
  void cut_power_after_votes();
  void restore_disks_after_votes();
  void isolate_leader_mid_round();
  void delay_consensus_step();
  void start_all_twins();
  /// Draws a new partition at each of the next `remaining_count` rounds or views above `last_rank`.
  void redraw_partition_after_ballot(Rank last_rank, uint64_t remaining_count);
  /// Splits producers and validators into two sides, with twins on opposite ones.
  void partition_twins();

  SimulatedCluster& cluster_;
  SeededRandom random_;
  /// Excludes twins.
  std::vector<ClusterMember*> members_;
  std::vector<ClusterMember*> untrusted_members_;
  /// Those of start_all_twins(). They run until the faults stop.
  std::vector<ClusterMember*> twins_;
  /// Each seed enables a subset, so that rare combinations are not drowned out by the other faults.
  std::vector<Injection> injections_;
  std::map<NodeId, DiskBackup> backups_;
  std::map<uint64_t, Callback> recoveries_;
  uint64_t next_recovery_id_ = 0;
  bool has_stopped_ = false;
};

}  // namespace proofledger
