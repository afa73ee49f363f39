#include "overlay/upstream_selector.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration silence_timeout_min = 2s;
constexpr Duration disconnection_timeout = 300ms;
/// Time that a fallback gets to connect and deliver. It grows by as much after each cycle over relays and a producer.
constexpr Duration attempt_duration = 700ms;
constexpr uint32_t cycle_count_max = 4;
constexpr uint32_t attempts_per_cycle = 3;
/// Once the attempts have stopped growing, the producer of every second cycle gets this long to connect. The other
/// attempts stay short, so that dead peers delay the search little.
constexpr Duration slow_connection_timeout = 12s;
/// Upstreams that drop votes still look healthy, so only a trial without the fallback shows that they have recovered.
/// A brief overload looks the same, so the first trial comes early, and each later one after four times as long.
constexpr Duration hold_duration_min = 20s;
constexpr Duration hold_duration_max = 20min;
/// Home upstreams must deliver for this long before the fallback is dropped, or one that stalls at intervals would make
/// the validator search for a fallback each time.
constexpr Duration failback_delay = 2s;
/// The same after a view change: the fallback may have been what completed it.
constexpr Duration view_failback_delay = 5s;
/// A fallback that has worked for this long has ended its search, so the next search reaches a producer as early.
constexpr Duration search_reset_delay = 10s;

}  // namespace

UpstreamSelector::UpstreamSelector(const Runtime& runtime, const ChainContext& chain, const Topology& topology,
                                   Links& links, uint32_t validator_index, Duration relay_delay)
    : runtime_(runtime),
      chain_(chain),
      topology_(topology),
      links_(links),
      self_(make_validator_id(validator_index)),
      home_upstreams_(topology.get_home_upstreams(validator_index)),
      silence_timeout_(silence_timeout_min + relay_delay),
      heartbeat_time_(runtime.scheduler.get_time()),
      home_heartbeat_time_(heartbeat_time_ - silence_timeout_),
      connected_time_(heartbeat_time_ + attempt_duration),
      next_move_time_(heartbeat_time_),
      hold_end_(heartbeat_time_) {
  for (const NodeId peer : home_upstreams_) runtime_.transport.connect(peer);
}

void UpstreamSelector::inherit_state(const UpstreamSelector& previous) {
  const auto is_usable = [&](const std::optional<NodeId>& peer) {
    return peer && chain_.is_member(*peer) && !is_home(*peer) && can_carry_votes(*peer) &&
           (peer->role == NodeRole::producer || topology_.is_relay(*peer));
  };
  hold_end_ = previous.hold_end_;
  hold_duration_ = previous.hold_duration_;
  failback_time_ = previous.failback_time_;
  if (is_usable(previous.held_fallback_)) held_fallback_ = previous.held_fallback_;
  if (previous.probe_ && !is_home(*previous.probe_)) runtime_.transport.disconnect(*previous.probe_);
  if (!is_usable(previous.fallback_)) return;
  fallback_ = previous.fallback_;
  runtime_.transport.connect(*fallback_);
}

bool UpstreamSelector::is_home(NodeId peer) const {
  return std::ranges::count(home_upstreams_, peer) != 0;
}

// A relay hears the leader through the group's other relay too, but only a producer takes its aggregates. An
// aggregator carries neither challenges nor surveys, which a view change may need.
bool UpstreamSelector::can_carry_votes(NodeId peer) const {
  if (peer.role == NodeRole::aggregator && is_view_changing_) return false;
  return peer.role == NodeRole::producer || !topology_.is_relay(self_);
}

void UpstreamSelector::note_heartbeat(NodeId peer, TimePoint time) {
  if (!can_carry_votes(peer) || peer == probe_) return;
  heartbeat_time_ = std::max(heartbeat_time_, time);
  if (is_home(peer)) home_heartbeat_time_ = std::max(home_heartbeat_time_, time);
}

void UpstreamSelector::note_omission() {
  const TimePoint now = runtime_.scheduler.get_time();
  if (now >= hold_end_) {
    const bool has_trial_failed = now < hold_end_ + hold_duration_;
    hold_duration_ = has_trial_failed ? std::min(4 * hold_duration_, hold_duration_max) : hold_duration_min;
  }
  hold_end_ = now + hold_duration_;
  move_fallback();
}

void UpstreamSelector::note_slow_upstream(NodeId peer, Duration duration) {
  const TimePoint now = runtime_.scheduler.get_time();
  slow_end_times_[peer] = now + duration;
  const bool has_fast_upstream = std::ranges::any_of(links_.get_upstreams(), [&](NodeId upstream) {
    const auto slow = slow_end_times_.find(upstream);
    return can_carry_votes(upstream) && upstream != probe_ && (slow == slow_end_times_.end() || now >= slow->second);
  });
  if (has_fast_upstream) return;
  failback_time_ = std::max(failback_time_, now + failback_delay);
  move_fallback();
}

void UpstreamSelector::update_fallback(bool is_view_changing) {
  is_view_changing_ = is_view_changing;
  const TimePoint now = runtime_.scheduler.get_time();
  if (now >= std::max(hold_end_ + hold_duration_, failback_time_ + hold_duration_min)) held_fallback_.reset();
  update_attempt_deadline();
  bool is_home_connected = false;
  for (const NodeId peer : links_.get_upstreams()) {
    if (!can_carry_votes(peer) || peer == probe_) continue;
    connected_time_ = now;
    is_home_connected = is_home_connected || is_home(peer);
  }
  if (fallback_ && (is_view_changing || !is_home_connected || now >= home_heartbeat_time_ + silence_timeout_ / 2)) {
    failback_time_ = std::max(failback_time_, now + (is_view_changing ? view_failback_delay : failback_delay));
  }
  if (now >= heartbeat_time_ + silence_timeout_ || now >= connected_time_ + disconnection_timeout) {
    // Upstreams that leave a Join out look silent, because the heartbeats of its view do not count without it.
    if (held_fallback_) note_omission();
    move_fallback();
  } else if (now >= std::max(hold_end_, failback_time_)) {
    if (fallback_) held_fallback_ = fallback_;
    drop_fallback();
    attempt_count_ = 0;
  }
}

void UpstreamSelector::update_attempt_deadline() {
  if (!dial_time_ || !fallback_ || !links_.is_upstream(*fallback_)) return;
  const TimePoint dial_time = *std::exchange(dial_time_, std::nullopt);
  connection_duration_ = std::min(runtime_.scheduler.get_time() - dial_time, slow_connection_timeout);
  // The subscription takes fewer round trips than the connection did.
  next_move_time_ = dial_time + std::max(attempt_timeout_, 2 * connection_duration_);
}

void UpstreamSelector::move_fallback() {
  const TimePoint now = runtime_.scheduler.get_time();
  if (now < next_move_time_) return;
  if (fallback_ && now >= next_move_time_ + search_reset_delay) attempt_count_ = 0;
  attempt_timeout_ = attempt_duration * std::min(attempt_count_ / attempts_per_cycle + 1, cycle_count_max);
  if (!held_fallback_) ++attempt_count_;
  const bool is_slow_attempt =
      attempt_count_ >= cycle_count_max * attempts_per_cycle && attempt_count_ % (2 * attempts_per_cycle) == 0;
  next_move_time_ =
      now + (is_slow_attempt ? slow_connection_timeout
                             : std::clamp(2 * connection_duration_, attempt_timeout_, slow_connection_timeout));
  const NodeId peer = held_fallback_ ? *held_fallback_ : draw_fallback();
  held_fallback_.reset();
  if (peer == fallback_ || is_home(peer)) return;
  drop_fallback();
  runtime_.logger.debug("dialling {} as fallback upstream", format_node_id(peer));
  if (peer == probe_) probe_.reset();
  fallback_ = peer;
  dial_time_ = now;
  ++fallback_count_;
  runtime_.transport.connect(peer);
}

void UpstreamSelector::drop_fallback() {
  if (!fallback_) return;
  links_.remove_peer(*fallback_);
  runtime_.transport.disconnect(*std::exchange(fallback_, std::nullopt));
}

void UpstreamSelector::dial_probe(NodeId peer) {
  runtime_.logger.debug("dialling {} as probe", format_node_id(peer));
  probe_ = peer;
  runtime_.transport.connect(peer);
}

void UpstreamSelector::drop_probe() {
  if (!probe_) return;
  links_.remove_peer(*probe_);
  runtime_.transport.disconnect(*std::exchange(probe_, std::nullopt));
}

NodeId UpstreamSelector::draw_fallback() {
  std::vector<NodeId> candidates;
  const auto add_candidate = [&](NodeId peer) {
    if (!is_selected(peer) || peer == probe_) candidates.push_back(peer);
  };
  // Finality can wait for this search, so the producer of the first cycle follows the first failed relay.
  const bool is_producer_attempt =
      attempt_count_ == 2 || (attempt_count_ % attempts_per_cycle == 0 && attempt_count_ != attempts_per_cycle);
  if (!topology_.is_relay(self_) && !is_producer_attempt) {
    for (const uint32_t index : topology_.get_relays()) add_candidate(make_validator_id(index));
  }
  if (candidates.empty()) {
    std::ranges::for_each(topology_.list_producers(), add_candidate);
  }
  if (candidates.empty()) return fallback_.value_or(home_upstreams_.front());
  return candidates[runtime_.random.draw_uint64() % candidates.size()];
}

}  // namespace proofledger
