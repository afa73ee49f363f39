#pragma once

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// The shipped replica on its host. A client host with HostSettings::dials_replicas reaches it as the producer `index`.
/// It must be destroyed before `cluster`.
class SimulatedReplica {
 public:
  /// Starts the node, and replaces it whenever the daemon would. Fails a check if its last header differs from the
  /// chain's, unless `has_foreign_disk` is set.
  SimulatedReplica(SimulatedCluster& cluster, uint32_t index);
  SimulatedReplica(const SimulatedReplica&) = delete;
  SimulatedReplica& operator=(const SimulatedReplica&) = delete;
  ~SimulatedReplica();

  void start_if_stopped();
  DiskBackup back_up_disk() const;
  /// Both restart the node.
  void restore_disk(const DiskBackup& backup);
  void flip_disk_bit();
  /// Crashes, pauses, isolates or damages the node, at random. stop_faults() and a healed network end that.
  void inject_fault(SeededRandom& random);
  void stop_faults();

  /// Waits until the node is ready at the cluster's current height, and checks its headers.
  void wait_until_current(Duration timeout = 60s);
  NodeStatus get_status() const { return host.get_node<Node>().get_status(); }
  uint64_t get_number(const std::string& name) const { return get_status().numbers[name]; }
  const HeaderStore& get_header_store() const { return host.get_node<LedgerNode>().get_header_store(); }

  SimulatedHost& host;
  bool has_foreign_disk = false;

 private:
  void schedule_check();
  void check_last_header();

  SimulatedCluster& cluster_;
  /// By the number of the chain's directory.
  std::map<uint64_t, MemoryOutcomeIndex> outcome_indexes_;
  DiskBackup earlier_disk_;
  /// Tells a scheduled check that this object exists.
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
};

}  // namespace proofledger
