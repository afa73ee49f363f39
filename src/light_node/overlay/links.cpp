#include "overlay/links.hpp"

#include <algorithm>
#include <ranges>

namespace proofledger {
namespace {

constexpr Duration fallback_admission_interval = 10ms;
constexpr int fallback_admission_burst = 32;
/// A full node evicts a fallback subscriber that has stayed this long, so that faulty validators cannot hold every
/// slot.
constexpr Duration fallback_eviction_age = 10s;

}  // namespace

Links::Links(const Runtime& runtime, const Topology& topology, NodeId self, size_t fallback_count_max)
    : runtime_(runtime),
      topology_(topology),
      self_(self),
      fallback_count_max_(fallback_count_max),
      fallback_limiter_(fallback_admission_interval, fallback_admission_burst) {}

void Links::remove_peer(NodeId peer) {
  upstreams_.erase(peer);
  subscribers_.erase(peer);
  fallback_subscribers_.erase(peer);
}

std::vector<NodeId> Links::set_upstream_modes(UpstreamModes modes) {
  std::vector<NodeId> changed_peers;
  for (const NodeId peer : upstreams_) {
    if (modes[peer] != get_upstream_mode(peer)) changed_peers.push_back(peer);
  }
  upstream_modes_ = std::move(modes);
  return changed_peers;
}

SubscriptionMode Links::get_upstream_mode(NodeId peer) const {
  const auto entry = upstream_modes_.find(peer);
  return entry == upstream_modes_.end() ? SubscriptionMode::push : entry->second;
}

Status Links::add_subscriber(NodeId peer, SubscriptionMode mode) {
  if (self_.role == NodeRole::validator && !topology_.is_relay(self_)) {
    return make_error("not_a_relay", "{} is not a relay", format_node_id(self_));
  }
  if (mode == SubscriptionMode::none) {
    subscribers_.erase(peer);
    fallback_subscribers_.erase(peer);
    return {};
  }
  const bool is_assigned = self_.role == NodeRole::aggregator || peer.role == NodeRole::aggregator ||
                           std::ranges::count(topology_.get_home_upstreams(peer.index), self_) != 0;
  if (!is_assigned && !subscribers_.contains(peer)) PROOFLEDGER_RETURN_IF_ERROR(admit_fallback_subscriber(peer));
  subscribers_[peer] = mode;
  return {};
}

Status Links::admit_fallback_subscriber(NodeId peer) {
  const TimePoint now = runtime_.scheduler.get_time();
  const auto oldest =
      std::ranges::min_element(fallback_subscribers_, {}, [](const auto& entry) { return entry.second; });
  const bool is_full = fallback_subscribers_.size() >= fallback_count_max_;
  if ((is_full && (fallback_subscribers_.empty() || now < oldest->second + fallback_eviction_age)) ||
      !fallback_limiter_.try_admit(now)) {
    return make_error("overlay_full", "{} has {} fallback subscribers and admits no more now", format_node_id(self_),
                      fallback_subscribers_.size());
  }
  if (is_full) {
    const NodeId evicted = oldest->first;
    remove_peer(evicted);
    runtime_.transport.disconnect(evicted);
  }
  fallback_subscribers_[peer] = now;
  return {};
}

bool Links::is_downstream(NodeId peer) const {
  return subscribers_.contains(peer) || (self_.role == NodeRole::producer && peer.role == NodeRole::producer);
}

std::vector<NodeId> Links::list_subscribers() const {
  const auto peers = std::views::keys(subscribers_);
  return {peers.begin(), peers.end()};
}

void Links::send(NodeId peer, const SharedBytes& message) const {
  runtime_.transport.send(peer, Channel::consensus, message);
}

void Links::send_down(const SharedBytes& message, NodeId source) const {
  if (leader_ == self_) send_to_upstreams(message);
  send_to_subscribers(message, source);
}

void Links::send_proposal_down(const SharedBytes& proposal, const SharedBytes& announcement, NodeId source) const {
  if (leader_ == self_) send_to_upstreams(proposal);
  // Forwarders are first, because their copies have another hop to go.
  const auto is_forwarder = [this](NodeId peer) {
    return peer.role == NodeRole::aggregator || topology_.is_relay(peer);
  };
  for (const bool forwards : {true, false}) {
    for (const auto& [peer, mode] : subscribers_) {
      if (peer != source && mode == SubscriptionMode::push && is_forwarder(peer) == forwards && is_served(peer))
        send(peer, proposal);
    }
  }
  if (!announcement) return;
  for (const auto& [peer, mode] : subscribers_) {
    if (peer != source && mode == SubscriptionMode::standby) send(peer, announcement);
  }
}

void Links::send_heartbeat_down(const SharedBytes& heartbeat, NodeId source) const {
  if (!is_slow_ || leader_ == self_) send_down(heartbeat, source);
}

void Links::send_to_subscribers(const SharedBytes& message, NodeId source) const {
  for (const auto& [peer, mode] : subscribers_) {
    if (peer != source && is_served(peer)) send(peer, message);
  }
}

void Links::send_to_parents(const SharedBytes& message) const {
  for (const NodeId peer : upstreams_) {
    if (self_.role == NodeRole::validator ? peer.role == NodeRole::producer : peer == leader_) send(peer, message);
  }
}

void Links::send_to_upstreams(const SharedBytes& message) const {
  for (const NodeId peer : upstreams_) send(peer, message);
}

}  // namespace proofledger
