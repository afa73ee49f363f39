#pragma once

#include <optional>

#include "overlay/upstream_selector.hpp"

namespace proofledger {

/// The one additional link that hubs cause for a validator; see HubSelector. A hub dials a producer in the leader's
/// failure domain, which saves a hop between domains. Every other validator dials its hub, and only sends votes there.
class HubLink {
 public:
  HubLink(const Runtime& runtime, const ChainContext& chain, const Topology& topology,
          const UpstreamSelector& upstreams, Links& links, NodeId self)
      : runtime_(runtime), chain_(chain), topology_(topology), upstreams_(upstreams), links_(links), self_(self) {}

  /// Keeps the link of the previous epoch, if its hub can still serve this validator.
  void inherit_state(const HubLink& previous);
  /// Call it with each heartbeat. `hubs` is untrusted. Without `leader_index`, a hub dials no producer.
  void update_link(const HubList& hubs, std::optional<uint32_t> leader_index);
  /// Notes that `peer` delivered a heartbeat, which first reached this validator at `time`.
  void note_heartbeat(NodeId peer, TimePoint time);

  bool is_hub() const { return hub_ == self_; }
  /// Returns the hub, unless it is this validator.
  std::optional<NodeId> get_hub() const { return is_hub() ? std::nullopt : hub_; }
  /// For a hub: returns the producer that is dialled or connected.
  std::optional<NodeId> get_producer() const { return is_hub() ? peer_ : std::nullopt; }

 private:
  std::optional<NodeId> select_producer(uint32_t leader_index);

  Runtime runtime_;
  const ChainContext& chain_;
  const Topology& topology_;
  const UpstreamSelector& upstreams_;
  Links& links_;
  NodeId self_;
  std::optional<NodeId> hub_;
  /// The other end of the link.
  std::optional<NodeId> peer_;
  /// When a hub tries the next producer, unless peer_ delivers a heartbeat in time.
  TimePoint producer_deadline_;
  uint32_t attempt_count_ = 0;
};

}  // namespace proofledger
