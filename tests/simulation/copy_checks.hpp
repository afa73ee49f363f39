#pragma once

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Once blocks are pruned or sharded, producers may refuse the removal of a holder indefinitely. Cancels such a change
/// unless it applies within a few seconds. Any other change stays pending.
void cancel_refused_removal(SimulatedCluster& cluster);

/// Checks that the disks of the last epoch's holders have three copies of each block up to `last_height`.
void check_member_copies(SimulatedCluster& cluster, Height last_height);

/// Checks that a ready holder of the last epoch has the blocks up to `last_height` of all its shards.
void check_assigned_blocks(SimulatedCluster& cluster, ClusterMember& holder, Height last_height);

}  // namespace proofledger
