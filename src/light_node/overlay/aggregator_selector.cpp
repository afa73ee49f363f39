#include "overlay/aggregator_selector.hpp"

#include <algorithm>

#include "overlay/sum_sampler.hpp"

namespace proofledger {
namespace {

/// Also the timeout of a ping, and of the first answer after a dial.
constexpr Duration ping_interval = 2s;
/// A pong can wait behind a proposal, so the minimum of this many samples counts.
constexpr size_t sample_count_max = 4;
/// A domain is as near as the nearest one if its round trip is at most this much longer, or twice that while selected.
constexpr Duration distance_margin = 4ms;
/// An aggregator is suspended once this many consecutive proposals, over at least this time, have arrived only from
/// other upstreams.
constexpr uint32_t miss_count_max = 3;
constexpr Duration miss_duration_max = 300ms;
/// So it is once two consecutive samples, or lastingly over a third of them, lack this validator's vote or have it
/// late.
constexpr uint32_t drop_score_step = 2;
constexpr uint32_t drop_score_max = 4;
/// A vote is late if it takes this much longer than expected, and than the median vote. An honest aggregator holds the
/// votes for a certified ballot for up to 100 ms.
constexpr Duration vote_delay_margin = 160ms;
/// The ballots of over 3 s.
constexpr size_t sent_vote_count_max = 64;
/// A suspension that follows the last one within its duration is four times as long.
constexpr Duration suspension_duration_min = 30s;
constexpr Duration suspension_duration_max = 32min;
/// The required deliveries quadruple with each fetch, so an aggregator that withholds at intervals delays under 1% of
/// the proposals. They return to the minimum after the maximum without a fetch.
constexpr uint64_t required_delivery_count_min = 4;
constexpr uint64_t required_delivery_count_max = 1024;

}  // namespace

AggregatorSelector::AggregatorSelector(const Runtime& runtime, const ChainContext& chain, uint32_t validator_index,
                                       std::function<void(NodeId, Ping)> send_ping)
    : runtime_(runtime),
      validator_index_(validator_index),
      send_ping_(std::move(send_ping)),
      required_delivery_count_(required_delivery_count_min) {
  const std::vector<AggregatorMember>& members = chain.membership.aggregators;
  for (uint32_t index = 0; index < members.size(); ++index) {
    if (!members[index].is_vacant())
      domains_[members[index].failure_domain].aggregators.push_back(make_aggregator_id(index));
  }
  for (auto& [failure_domain, domain] : domains_) {
    domain.rank = runtime.random.draw_uint64();
    std::vector<NodeId>& aggregators = domain.aggregators;
    std::ranges::rotate(aggregators, aggregators.begin() + validator_index % std::ssize(aggregators));
    for (const NodeId aggregator : aggregators) candidates_[aggregator] = {};
  }
  update_selection();
}

void AggregatorSelector::set_connected(NodeId aggregator, bool is_connected) {
  const auto entry = candidates_.find(aggregator);
  if (entry == candidates_.end()) return;
  entry->second = {.dial_time = entry->second.dial_time, .is_connected = is_connected};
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
  const TimePoint now = runtime_.scheduler.get_time();
  if (miss_count_++ == 0) first_miss_time_ = now;
  if (miss_count_ >= miss_count_max && now >= first_miss_time_ + miss_duration_max)
    suspend_selected("delivers no proposals");
}

void AggregatorSelector::note_vote(const Hash& digest, std::optional<TimePoint> proposal_time) {
  if (sent_votes_.size() == sent_vote_count_max) sent_votes_.pop_front();
  sent_votes_.push_back({.digest = digest});
  if (proposal_time) sent_votes_.back().local_delay = runtime_.scheduler.get_time() - *proposal_time;
}

std::optional<Duration> AggregatorSelector::find_domain_round_trip(uint32_t failure_domain) const {
  const auto domain = domains_.find(failure_domain);
  if (domain == domains_.end()) return std::nullopt;
  std::optional<Duration> minimum;
  for (const NodeId aggregator : domain->second.aggregators) {
    for (const Duration round_trip : candidates_.at(aggregator).round_trips)
      minimum = std::min(minimum.value_or(round_trip), round_trip);
  }
  return minimum;
}

// A stall of the leader delays the median vote too, and so blames no aggregator.
void AggregatorSelector::handle_sample(const SumSample& sample, uint32_t leader_domain, Duration transfer_duration) {
  const auto vote = std::ranges::find(sent_votes_, sample.digest, &SentVote::digest);
  if (vote == sent_votes_.end()) return;
  const std::optional<Duration> delay = find_vote_delay(sample, validator_index_);
  const std::optional<Duration> round_trip = find_domain_round_trip(leader_domain);
  const bool is_late = delay && round_trip && vote->local_delay &&
                       *delay > *round_trip + *vote->local_delay + transfer_duration + vote_delay_margin &&
                       *delay > compute_median_delay(sample) + vote_delay_margin;
  drop_score_ = delay && !is_late ? std::max(drop_score_, 1U) - 1 : drop_score_ + drop_score_step;
  if (drop_score_ >= drop_score_max) suspend_selected(is_late ? "delays votes" : "does not pass votes on");
}

void AggregatorSelector::suspend_selected(std::string_view reason) {
  const TimePoint now = runtime_.scheduler.get_time();
  Suspension& suspension = suspensions_[selected_.value()];
  const bool is_repeated = now < suspension.end_time + suspension.duration;
  suspension.duration =
      std::clamp(is_repeated ? 4 * suspension.duration : 0s, suspension_duration_min, suspension_duration_max);
  suspension.end_time = now + suspension.duration;
  runtime_.logger.warn("leaving {} for {} s: it {}", format_node_id(*selected_), suspension.duration / 1s, reason);
}

// Another upstream can be as near to the leader as the aggregator, so a copy counts although it is not the first.
void AggregatorSelector::note_later_copy(NodeId peer) {
  if (peer == selected_ && miss_count_ != 0) note_delivery(peer, false);
}

bool AggregatorSelector::is_usable(NodeId aggregator) const {
  const auto suspension = suspensions_.find(aggregator);
  return !candidates_.at(aggregator).round_trips.empty() &&
         (suspension == suspensions_.end() || runtime_.scheduler.get_time() >= suspension->second.end_time) &&
         std::ranges::count(faulty_indexes_, aggregator.index) == 0;
}

void AggregatorSelector::update_link(NodeId aggregator, bool is_needed) {
  const TimePoint now = runtime_.scheduler.get_time();
  Candidate& candidate = candidates_.at(aggregator);
  if (!is_needed) {
    if (!candidate.dial_time) return;
    candidate = {};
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
  // By rank.
  std::map<uint64_t, std::pair<NodeId, Duration>> choices;
  Duration round_trip_min = Duration::max();
  for (const auto& [failure_domain, domain] : domains_) {
    const std::optional<NodeId> aggregator = update_domain(domain.aggregators);
    if (!aggregator) continue;
    const Duration round_trip = std::ranges::min(candidates_.at(*aggregator).round_trips);
    choices.try_emplace(domain.rank, *aggregator, round_trip);
    round_trip_min = std::min(round_trip_min, round_trip);
  }
  const auto choice = std::ranges::find_if(choices, [&](const auto& entry) {
    const auto& [aggregator, round_trip] = entry.second;
    return round_trip <= round_trip_min + (aggregator == selected_ ? 2 : 1) * distance_margin;
  });
  const std::optional<NodeId> aggregator = choice != choices.end() ? std::optional(choice->second.first) : std::nullopt;
  if (std::exchange(selected_, aggregator) == aggregator) return;
  delivery_count_ = 0;
  miss_count_ = 0;
  sent_votes_.clear();
  drop_score_ = 0;
}

}  // namespace proofledger
