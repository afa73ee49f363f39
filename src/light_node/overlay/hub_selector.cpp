#include "overlay/hub_selector.hpp"

#include <algorithm>

namespace proofledger {
namespace {

constexpr Duration ping_interval = 400ms;
/// The relays of a producer that has been silent for this long are not hubs.
constexpr Duration report_lifetime = 1s;
/// A new hub costs each validator of the supergroup a handshake.
constexpr int hub_gain_min_ms = 5;
constexpr size_t sample_count_min = 4;
constexpr size_t sample_count_max = 16;
constexpr size_t recent_sample_count = 3;
/// How long a pong can wait behind the copies of a proposal.
constexpr int queueing_delay_max_ms = 40;

}  // namespace

// The minimum leaves out queueing and retransmissions. A rise that queueing cannot explain counts early.
uint16_t HubSelector::Probe::estimate_round_trip_ms() const {
  if (samples_ms.size() < sample_count_min) return unknown_round_trip_ms;
  const uint16_t recent_ms = *std::min_element(samples_ms.begin(), samples_ms.begin() + recent_sample_count);
  const uint16_t lowest_ms = std::ranges::min(samples_ms);
  return recent_ms > lowest_ms + queueing_delay_max_ms ? recent_ms : lowest_ms;
}

HubSelector::HubSelector(Dependencies dependencies) : dependencies_(std::move(dependencies)) {
  const Topology& topology = dependencies_.topology;
  if (topology.get_supergroup_count() == 0) return;
  for (const uint32_t index : topology.get_relays()) {
    if (topology.get_relay_producer(index) == dependencies_.self) probes_.try_emplace(make_validator_id(index));
  }
}

void HubSelector::measure_round_trips() {
  const TimePoint now = dependencies_.runtime.scheduler.get_time();
  if (probes_.empty() || now < ping_time_ + ping_interval) return;
  ping_time_ = now;
  RoundTripReport report;
  for (auto& [relay, probe] : probes_) {
    report.relays.push_back({relay.index, probe.estimate_round_trip_ms()});
    if (probe.samples_ms.size() == sample_count_max) probe.samples_ms.pop_back();
    probe.samples_ms.push_front(unknown_round_trip_ms);
    const Ping ping{dependencies_.runtime.random.draw_uint64()};
    probe.nonce = ping.nonce;
    dependencies_.send_ping(relay, ping);
  }
  handle_report(dependencies_.self, report);
  dependencies_.send_to_producers(std::move(report));
}

void HubSelector::handle_pong(NodeId peer, const Pong& pong) {
  const auto probe = probes_.find(peer);
  if (probe == probes_.end() || probe->second.nonce != pong.nonce) return;
  probe->second.nonce.reset();
  const int64_t elapsed_ms = (dependencies_.runtime.scheduler.get_time() - ping_time_) / 1ms;
  probe->second.samples_ms.front() = static_cast<uint16_t>(std::min<int64_t>(elapsed_ms, unknown_round_trip_ms));
}

void HubSelector::handle_report(NodeId producer, const RoundTripReport& report) {
  const Topology& topology = dependencies_.topology;
  const TimePoint expiry_time = dependencies_.runtime.scheduler.get_time() + report_lifetime;
  for (const auto& [index, milliseconds] : report.relays) {
    if (std::ranges::binary_search(topology.get_relays(), index) && topology.get_relay_producer(index) == producer) {
      round_trips_[make_validator_id(index)] = {milliseconds, expiry_time};
    }
  }
}

uint16_t HubSelector::get_round_trip_ms(NodeId relay) const {
  const auto entry = round_trips_.find(relay);
  if (entry == round_trips_.end() || dependencies_.runtime.scheduler.get_time() >= entry->second.expiry_time) {
    return unknown_round_trip_ms;
  }
  return entry->second.milliseconds;
}

HubList HubSelector::select_hubs(const HubList& previous) const {
  const Topology& topology = dependencies_.topology;
  HubList hubs = previous;
  hubs.resize(topology.get_supergroup_count(), no_hub);
  for (uint32_t supergroup = 0; supergroup < hubs.size(); ++supergroup) {
    const std::vector<NodeId> candidates = topology.list_hub_candidates(supergroup);
    int best_cost_ms = unknown_round_trip_ms;
    for (size_t index = 0; index < candidates.size(); ++index) {
      int cost_ms = get_round_trip_ms(candidates[index]);
      if (cost_ms == unknown_round_trip_ms) continue;
      if (supergroup < previous.size() && previous[supergroup] == index) cost_ms -= hub_gain_min_ms;
      if (cost_ms >= best_cost_ms) continue;
      best_cost_ms = cost_ms;
      hubs[supergroup] = static_cast<uint8_t>(index);
    }
  }
  return hubs;
}

}  // namespace proofledger
