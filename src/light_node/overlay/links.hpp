#pragma once

#include <map>
#include <optional>
#include <set>

#include "overlay/rate_limiter.hpp"
#include "overlay/topology.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

/// A node's connected neighbours in the overlay.
///
///   upstreams    deliver ballots and certificates, and answer requests: the nodes that a validator dialled, or all
///                other producers
///   parents      receive what this node forwards for others: a relay's producers, or else the leader
///   subscribers  the validators and aggregators that this node pushes to
class Links {
 public:
  /// An upstream without an entry pushes.
  using UpstreamModes = std::map<NodeId, SubscriptionMode>;

  /// `fallback_count_max` bounds the subscribers that the topology assigns elsewhere.
  Links(const Runtime& runtime, const Topology& topology, NodeId self, size_t fallback_count_max);

  void add_upstream(NodeId peer) { upstreams_.insert(peer); }
  void remove_peer(NodeId peer);
  /// For a producer or aggregator. Only the leader's send_down() reaches producers and aggregators.
  void set_leader(NodeId leader) { leader_ = leader; }
  /// A slow producer forwards no heartbeats, so that its subscribers dial a fallback.
  void set_slow(bool is_slow) { is_slow_ = is_slow; }
  /// If `peer` is already a subscriber, only updates its mode.
  Status add_subscriber(NodeId peer, SubscriptionMode mode);
  /// Returns the connected upstreams whose mode has changed.
  std::vector<NodeId> set_upstream_modes(UpstreamModes modes);
  SubscriptionMode get_upstream_mode(NodeId peer) const;

  const std::set<NodeId>& get_upstreams() const { return upstreams_; }
  bool is_upstream(NodeId peer) const { return upstreams_.contains(peer); }
  /// Returns true if `peer` may send votes, challenges and requests.
  bool is_downstream(NodeId peer) const;
  /// Ascending.
  std::vector<NodeId> list_subscribers() const;
  size_t get_subscriber_count() const { return subscribers_.size(); }

  void send(NodeId peer, const SharedBytes& message) const;
  void send_down(const SharedBytes& message, NodeId source) const;
  /// As send_down(), but subscribers in SubscriptionMode::standby get `announcement`, after the others got `proposal`.
  /// They get nothing if it is null.
  void send_proposal_down(const SharedBytes& proposal, const SharedBytes& announcement, NodeId source) const;
  void send_heartbeat_down(const SharedBytes& heartbeat, NodeId source) const;
  void send_to_subscribers(const SharedBytes& message, NodeId source) const;
  void send_to_parents(const SharedBytes& message) const;
  void send_to_upstreams(const SharedBytes& message) const;

 private:
  bool is_served(NodeId subscriber) const { return subscriber.role != NodeRole::aggregator || leader_ == self_; }
  Status admit_fallback_subscriber(NodeId peer);

  Runtime runtime_;
  const Topology& topology_;
  NodeId self_;
  size_t fallback_count_max_;
  std::optional<NodeId> leader_;
  bool is_slow_ = false;
  std::set<NodeId> upstreams_;
  UpstreamModes upstream_modes_;
  std::map<NodeId, SubscriptionMode> subscribers_;
  /// Admission times of the subscribers that the topology assigns elsewhere.
  std::map<NodeId, TimePoint> fallback_subscribers_;
  RateLimiter fallback_limiter_;
};

}  // namespace proofledger
