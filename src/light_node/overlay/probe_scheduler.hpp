#pragma once

#include "overlay/upstream_selector.hpp"

namespace proofledger {

/// Decides when a validator has a *probe*: a temporary upstream for data that its own may lack. That is a later view,
/// while nothing finalizes, or headers that they have pruned.
class ProbeScheduler {
 public:
  struct FollowerState {
    TimePoint finality_time;
    /// The view of the pending Join, or 0.
    View pending_view = 0;
    /// True if the upstreams do not serve a header that the store lacks.
    bool is_repair_stalled = false;
    uint64_t repaired_count = 0;
  };

  ProbeScheduler(const Runtime& runtime, const Topology& topology, const Links& links, UpstreamSelector& upstreams,
                 NodeId self, Duration relay_delay);

  /// Starts, extends or ends the probe. Call it periodically.
  void update_probe(const FollowerState& state);

 private:
  struct Probe {
    TimePoint start_time;
    TimePoint deadline;
    /// Counts from the moment at which the link is up.
    Duration response_timeout{};
    View initial_pending_view = 0;
    bool has_connected = false;
  };

  void update_deadline(const FollowerState& state);
  void start_probe(NodeId peer, Duration response_timeout, View pending_view);
  NodeId select_repair_peer();
  NodeId draw_isolation_peer();

  Runtime runtime_;
  const Topology& topology_;
  const Links& links_;
  UpstreamSelector& upstreams_;
  NodeId self_;
  Duration relay_delay_;
  std::optional<Probe> probe_;
  /// The view of a Join that arrived during `probe_`, or 0.
  View discovered_view_ = 0;
  uint64_t repaired_count_ = 0;
  uint64_t repair_probe_count_ = 0;
  uint64_t isolation_probe_count_ = 0;
  TimePoint next_repair_time_;
  TimePoint last_isolation_time_;
  /// Set while nothing finalizes.
  std::optional<TimePoint> next_isolation_time_;
};

}  // namespace proofledger
