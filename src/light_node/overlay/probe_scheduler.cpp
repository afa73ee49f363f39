#include "overlay/probe_scheduler.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// An idle ledger still finalizes a block every few seconds. Without one for this long, the upstreams may be hiding a
/// newer view behind the heartbeats of a deposed leader. A random delay of up to the same duration follows, because in
/// a halt all validators reach this timeout together.
constexpr Duration isolation_timeout = 20s;
constexpr Duration connection_timeout = 10s;
constexpr Duration sync_timeout = 2s;
/// Covers several requests of the HeaderRepairer.
constexpr Duration repair_timeout = 5s;
/// The pause after each producer was probed once for the missing headers.
constexpr Duration repair_cycle_interval = 30s;
/// One isolation probe in this many dials a producer.
constexpr uint64_t producer_probe_period = 3;

}  // namespace

ProbeScheduler::ProbeScheduler(const Runtime& runtime, const Topology& topology, const Links& links,
                               UpstreamSelector& upstreams, NodeId self, Duration relay_delay)
    : runtime_(runtime),
      topology_(topology),
      links_(links),
      upstreams_(upstreams),
      self_(self),
      relay_delay_(relay_delay),
      next_repair_time_(runtime.scheduler.get_time()),
      last_isolation_time_(next_repair_time_) {}

void ProbeScheduler::update_probe(const FollowerState& state) {
  const TimePoint now = runtime_.scheduler.get_time();
  if (probe_) update_deadline(state);
  repaired_count_ = state.repaired_count;
  if (now < std::max(state.finality_time, last_isolation_time_) + isolation_timeout) {
    next_isolation_time_.reset();
  } else if (!next_isolation_time_) {
    next_isolation_time_ = now + Duration(runtime_.random.draw_uint64() % isolation_timeout.count());
  }
  if (probe_ && now < probe_->deadline) return;
  const bool is_isolation_probe_due = next_isolation_time_ && now >= *next_isolation_time_;
  // The probe may be the only upstream that carries this Join's later attempts and its certificate.
  if (discovered_view_ != 0 && discovered_view_ <= state.pending_view && !is_isolation_probe_due) return;
  probe_.reset();
  discovered_view_ = 0;
  upstreams_.drop_probe();
  if (is_isolation_probe_due) {
    last_isolation_time_ = now;
    start_probe(draw_isolation_peer(), sync_timeout, state.pending_view);
  } else if (state.is_repair_stalled && now >= next_repair_time_) {
    start_probe(select_repair_peer(), repair_timeout, state.pending_view);
  }
}

void ProbeScheduler::update_deadline(const FollowerState& state) {
  const TimePoint now = runtime_.scheduler.get_time();
  const std::optional<NodeId> peer = upstreams_.get_probe();
  if (!peer || !links_.is_upstream(*peer)) return;
  const bool is_new_link = !std::exchange(probe_->has_connected, true);
  // The time to connect is a few round trips.
  if (is_new_link) probe_->response_timeout += now - probe_->start_time;
  if (is_new_link || state.repaired_count != repaired_count_) probe_->deadline = now + probe_->response_timeout;
  if (state.pending_view > probe_->initial_pending_view) discovered_view_ = state.pending_view;
}

void ProbeScheduler::start_probe(NodeId peer, Duration response_timeout, View pending_view) {
  if (upstreams_.is_selected(peer) || links_.is_upstream(peer)) return;
  const TimePoint now = runtime_.scheduler.get_time();
  probe_ = Probe{now, now + connection_timeout, response_timeout + relay_delay_, pending_view};
  upstreams_.dial_probe(peer);
}

// The producers take turns, because only an archive may have the headers.
NodeId ProbeScheduler::select_repair_peer() {
  const std::vector<NodeId> producers = topology_.list_producers();
  if (++repair_probe_count_ % producers.size() == 0) {
    next_repair_time_ = runtime_.scheduler.get_time() + repair_cycle_interval;
  }
  return producers[(self_.index + repair_probe_count_) % producers.size()];
}

NodeId ProbeScheduler::draw_isolation_peer() {
  const std::vector<uint32_t>& relays = topology_.get_relays();
  const uint64_t offset = runtime_.random.draw_uint64();
  if ((self_.index + ++isolation_probe_count_) % producer_probe_period != 0 && !relays.empty() &&
      !topology_.is_relay(self_)) {
    return make_validator_id(relays[offset % relays.size()]);
  }
  const std::vector<NodeId> producers = topology_.list_producers();
  return producers[offset % producers.size()];
}

}  // namespace proofledger
