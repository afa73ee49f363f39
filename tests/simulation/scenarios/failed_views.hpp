#pragma once

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Ends the current view, and each of the next two before it has a quorum certificate.
inline void fail_views(SimulatedCluster& cluster) {
  for (int count = 0; count < 3; ++count) {
    const View view = cluster.get_view();
    ClusterMember& leader = cluster.get_leader();
    leader.host.pause();
    for (int step = 0; step < 100'000 && cluster.get_view() == view; ++step) cluster.run_for(100us);
    leader.host.resume();
    ASSERT_GT(cluster.get_view(), view);
  }
}

}  // namespace proofledger
