#pragma once

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Makes a producer's commit thread take time for each transaction, once for each height. A replay is free.
class CommitCost {
 public:
  /// Blocks that were ordered earlier are free. This object must outlive the last run of `cluster`.
  explicit CommitCost(SimulatedCluster& cluster);

  /// The time of each block varies by up to a quarter, in either direction.
  void limit_rate(ClusterMember& producer, uint32_t transactions_per_second);

 private:
  SimulatedCluster& cluster_;
  std::map<Height, uint32_t> transaction_counts_;
};

}  // namespace proofledger
