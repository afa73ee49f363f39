#pragma once

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Returns directly after the start of the next view, before its first proposal.
inline void wait_for_next_view(SimulatedCluster& cluster) {
  const View view = cluster.get_view();
  for (int step = 0; step < 100'000 && cluster.get_view() <= view; ++step) cluster.run_for(100us);
  ASSERT_GT(cluster.get_view(), view);
}

/// Stops the validators until the current view ends, so that only the holders process its proposals.
inline void fail_view_without_votes(SimulatedCluster& cluster) {
  const ClusterMember& holder = cluster.get_member(make_producer_id(0));
  const View view = cluster.get_view();
  HostList validators;
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::validator) validators.push_back(&member.host);
  }
  for (SimulatedHost* host : validators) host->pause();
  cluster.wait_until("the view ends", [&] { return holder.get_number("view") > view; }, 30s);
  for (SimulatedHost* host : validators) host->restart();
}

/// Pauses the leader until the next view starts.
inline void fail_view_without_leader(SimulatedCluster& cluster) {
  const ClusterMember& leader = cluster.get_leader();
  leader.host.pause();
  wait_for_next_view(cluster);
  leader.host.resume();
}

/// Ends the current view, and each of the next two before its leader has sent a proposal.
inline void pause_successive_leaders(SimulatedCluster& cluster) {
  for (int count = 0; count < 3; ++count) fail_view_without_leader(cluster);
}

/// Ends the current view, and each of the next two before it has a quorum certificate.
inline void fail_views(SimulatedCluster& cluster) {
  fail_view_without_leader(cluster);
  for (int count = 0; count < 2; ++count) {
    fail_view_without_votes(cluster);
    wait_for_next_view(cluster);
  }
}

}  // namespace proofledger
