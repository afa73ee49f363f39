#pragma once

#include <optional>

#include "overlay/links.hpp"

namespace proofledger {

/// Chooses which of a validator's two home upstreams only announces proposals. The other one, the primary, pushes them.
/// The two swap roles while the primary is repeatedly late.
class StandbySelector {
 public:
  StandbySelector(Scheduler& scheduler, const Topology& topology, const Links& links, uint32_t validator_index);

  /// Notes that `peer` was the first to deliver an authentic proposal.
  void note_first_delivery(NodeId peer);
  /// Returns nothing unless both home upstreams are connected, and in small clusters without relays.
  std::optional<NodeId> select_standby() const;

 private:
  Scheduler& scheduler_;
  const Links& links_;
  NodeId default_primary_;
  NodeId default_standby_;
  bool is_enabled_ = false;
  /// When a proposal last had to be fetched from the standby.
  TimePoint late_time_ = TimePoint::min();
  TimePoint swap_end_ = TimePoint::min();
};

}  // namespace proofledger
