#pragma once

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Once blocks are pruned, producers may refuse the removal of a holder indefinitely. Cancels such a change unless it
/// applies within a few seconds. Any other change stays pending.
void cancel_refused_removal(SimulatedCluster& cluster);

/// Checks that the disks of the last epoch's holders have three copies of each block up to `last_height`.
void check_member_copies(SimulatedCluster& cluster, Height last_height);

}  // namespace proofledger
