#include "overlay/hub_link.hpp"

namespace proofledger {
namespace {

/// Two heartbeats.
constexpr Duration producer_timeout = 1200ms;
/// A producer whose heartbeats arrive this much later than another upstream's is not a shorter path.
constexpr Duration heartbeat_lag_max = 20ms;

}  // namespace

void HubLink::inherit_state(const HubLink& previous) {
  if (!previous.hub_ || !previous.peer_ || !chain_.is_member(*previous.peer_) ||
      !topology_.is_hub_candidate(*previous.hub_, self_)) {
    return;
  }
  hub_ = previous.hub_;
  peer_ = previous.peer_;
  producer_deadline_ = runtime_.scheduler.get_time() + 2 * producer_timeout;
  attempt_count_ = previous.attempt_count_;
  runtime_.transport.connect(*peer_);
}

void HubLink::update_link(const HubList& hubs, std::optional<uint32_t> leader_index) {
  hub_ = topology_.find_hub(hubs, self_.index);
  const std::optional<NodeId> previous =
      std::exchange(peer_, is_hub() && leader_index ? select_producer(*leader_index) : get_hub());
  if (previous != peer_) {
    producer_deadline_ = runtime_.scheduler.get_time() + 2 * producer_timeout;
    if (previous && !upstreams_.is_selected(*previous)) {
      links_.remove_peer(*previous);
      runtime_.transport.disconnect(*previous);
    }
  }
  // The peer may have been dropped as a fallback since the last call.
  if (peer_) runtime_.transport.connect(*peer_);
}

void HubLink::note_heartbeat(NodeId peer, TimePoint time) {
  const TimePoint now = runtime_.scheduler.get_time();
  if (peer == peer_ && now <= time + heartbeat_lag_max) producer_deadline_ = now + producer_timeout;
}

std::optional<NodeId> HubLink::select_producer(uint32_t leader_index) {
  const auto is_in_other_domain = [&](NodeId producer) {
    const std::vector<ProducerMember>& members = chain_.membership.producers;
    return members[producer.index].failure_domain != members[leader_index].failure_domain;
  };
  if (!is_in_other_domain(topology_.get_relay_producer(self_.index))) return std::nullopt;
  if (peer_ && peer_->role == NodeRole::producer && runtime_.scheduler.get_time() >= producer_deadline_) {
    ++attempt_count_;
  }
  std::vector<NodeId> producers = topology_.list_producers();
  std::erase_if(producers, is_in_other_domain);
  return producers[(topology_.get_supergroup(self_.index) + attempt_count_) % producers.size()];
}

}  // namespace proofledger
