#include "overlay/aggregator_selector.hpp"

#include <algorithm>

namespace proofledger {
namespace {

/// Also the timeout of a ping, and of the first answer after a dial.
constexpr Duration ping_interval = 2s;
/// A pong can wait behind a proposal, so the minimum of this many samples counts.
constexpr size_t sample_count_max = 4;
constexpr Duration switch_gain_min = 5ms;
/// An aggregator is suspended once this many consecutive proposals have arrived only from other upstreams.
constexpr uint32_t miss_count_max = 8;
constexpr Duration suspension_duration = 30s;
/// The required deliveries quadruple with each fetch, so an aggregator that withholds at intervals delays under 1% of
/// the proposals. They return to the minimum after the maximum without a fetch.
constexpr uint64_t required_delivery_count_min = 4;
constexpr uint64_t required_delivery_count_max = 1024;

}  // namespace

AggregatorSelector::AggregatorSelector(const Runtime& runtime, const ChainContext& chain, uint32_t validator_index,
                                       std::function<void(NodeId, Ping)> send_ping)
    : runtime_(runtime), send_ping_(std::move(send_ping)), required_delivery_count_(required_delivery_count_min) {
  const std::vector<AggregatorMember>& members = chain.membership.aggregators;
  for (uint32_t index = 0; index < members.size(); ++index) {
    if (!members[index].is_vacant()) domains_[members[index].failure_domain].push_back(make_aggregator_id(index));
  }
  for (auto& [failure_domain, aggregators] : domains_) {
    std::ranges::rotate(aggregators, aggregators.begin() + validator_index % std::ssize(aggregators));
    for (const NodeId aggregator : aggregators) candidates_[aggregator] = {};
  }
  update_selection();
}

void AggregatorSelector::set_connected(NodeId aggregator, bool is_connected) {
  const auto entry = candidates_.find(aggregator);
  if (entry == candidates_.end()) return;
  Candidate& candidate = entry->second;
  candidate = {
      .dial_time = candidate.dial_time, .is_connected = is_connected, .suspension_end = candidate.suspension_end};
}

void AggregatorSelector::handle_pong(NodeId aggregator, const Pong& pong) {
  const auto entry = candidates_.find(aggregator);
  if (entry == candidates_.end() || entry->second.nonce != pong.nonce) return;
  Candidate& candidate = entry->second;
  candidate.nonce.reset();
  if (candidate.round_trips.size() == sample_count_max) candidate.round_trips.pop_front();
  candidate.round_trips.push_back(runtime_.scheduler.get_time() - candidate.ping_time);
}

void AggregatorSelector::set_faulty_aggregators(std::vector<uint32_t> aggregator_indexes) {
  faulty_indexes_ = std::move(aggregator_indexes);
}

void AggregatorSelector::note_delivery(NodeId peer, bool is_fetched) {
  if (!selected_) return;
  if (peer == selected_) {
    miss_count_ = 0;
    if (++delivery_count_ >= required_delivery_count_max) required_delivery_count_ = required_delivery_count_min;
    return;
  }
  if (is_fetched && is_reliable()) {
    required_delivery_count_ = std::min(4 * required_delivery_count_, required_delivery_count_max);
    delivery_count_ = 0;
  }
  if (++miss_count_ >= miss_count_max)
    candidates_.at(*selected_).suspension_end = runtime_.scheduler.get_time() + suspension_duration;
}

// Another upstream can be as near to the leader as the aggregator, so a copy counts although it is not the first.
void AggregatorSelector::note_later_copy(NodeId peer) {
  if (peer == selected_ && miss_count_ != 0) note_delivery(peer, false);
}

bool AggregatorSelector::is_usable(NodeId aggregator) const {
  const Candidate& candidate = candidates_.at(aggregator);
  return !candidate.round_trips.empty() && runtime_.scheduler.get_time() >= candidate.suspension_end &&
         std::ranges::count(faulty_indexes_, aggregator.index) == 0;
}

void AggregatorSelector::update_link(NodeId aggregator, bool is_needed) {
  const TimePoint now = runtime_.scheduler.get_time();
  Candidate& candidate = candidates_.at(aggregator);
  if (!is_needed) {
    if (!candidate.dial_time) return;
    candidate = {.suspension_end = candidate.suspension_end};
    return runtime_.transport.disconnect(aggregator);
  }
  if (!candidate.dial_time) {
    candidate.dial_time = now;
    runtime_.transport.connect(aggregator);
  }
  if (!candidate.is_connected || now < candidate.ping_time + ping_interval) return;
  if (candidate.nonce) candidate.round_trips.clear();
  candidate.ping_time = now;
  candidate.nonce = runtime_.random.draw_uint64();
  send_ping_(aggregator, {*candidate.nonce});
}

std::optional<NodeId> AggregatorSelector::update_domain(const std::vector<NodeId>& aggregators) {
  std::optional<NodeId> usable;
  bool is_needed = true;
  for (const NodeId aggregator : aggregators) {
    update_link(aggregator, is_needed);
    if (!is_needed) continue;
    if (is_usable(aggregator)) usable = aggregator;
    is_needed = !usable && runtime_.scheduler.get_time() >= *candidates_.at(aggregator).dial_time + ping_interval;
  }
  return usable;
}

void AggregatorSelector::update_selection() {
  std::optional<std::pair<Duration, NodeId>> nearest;
  for (const auto& [failure_domain, aggregators] : domains_) {
    const std::optional<NodeId> aggregator = update_domain(aggregators);
    if (!aggregator) continue;
    const Duration round_trip = std::ranges::min(candidates_.at(*aggregator).round_trips);
    const std::pair choice(aggregator == selected_ ? round_trip - switch_gain_min : round_trip, *aggregator);
    nearest = std::min(nearest.value_or(choice), choice);
  }
  const std::optional<NodeId> aggregator = nearest ? std::optional(nearest->second) : std::nullopt;
  if (std::exchange(selected_, aggregator) == aggregator) return;
  delivery_count_ = 0;
  miss_count_ = 0;
}

}  // namespace proofledger
