#pragma once

#include "availability/messages.hpp"
#include "simulation/simulated_cluster.hpp"

namespace proofledger {

/// Runs until `holder` is in epoch 1 or removed. Forged grants make it assemble the hand-over before any other holder
/// has synced the certificate, as a lying holder can. Returns false after 10 s.
inline bool run_until_early_handover(SimulatedCluster& cluster, const ClusterMember& holder) {
  const Bytes grant = encode(OrderingMessage(ReleaseGrant{.synced_height = UINT64_MAX}));
  const auto forge_grants = [&] {
    if (holder.get_number("epoch") == 1 || !holder.is_admitted()) return true;
    for (uint32_t index = 0; index < cluster.get_chain().membership.producers.size(); ++index) {
      if (index == holder.get_id().index) continue;
      std::ignore = holder.host.get_node<Node>().on_message(make_producer_id(index), Channel::ordering, grant);
    }
    return false;
  };
  return cluster.get_simulator().run_until(forge_grants, 10s);
}

}  // namespace proofledger
