#include "producer/degradation_monitor.hpp"

#include <algorithm>

#include "availability/answer_quorums.hpp"

namespace proofledger {
namespace {

/// The time constant of the moving average. Its product with the default leader_delay_max_, 0.06 square seconds, is the
/// integral of a leader's delay that costs the transfers about as much as a view change does.
constexpr Duration averaging_duration = 4s;
constexpr int leader_delay_divisor = 40;
constexpr int serving_delay_divisor = 3;
/// The average is limited to this multiple of leader_delay_max_, so that it is below that 5.5 s after any fault.
constexpr int average_delay_factor_max = 4;
/// The average is at least this fraction of the current delay, so 105 ms end a view at once by default. With the
/// allowance and the probes' interval, that takes a pause as long as the one that counts as silence.
constexpr int peak_delay_divisor = 7;
constexpr Duration grace_duration = 500ms;
/// A slow link or CPU interrupts a producer for less time.
constexpr Duration outage_duration_min = 1s;
/// Covers a client's next poll, and the receipts of what it has submitted until then.
constexpr Duration client_drain_duration = 2s;
/// A leader with the first utilization of its commit thread yields to producers with at most the second.
constexpr uint8_t saturated_commit_percent = 90;
constexpr uint8_t unsaturated_commit_percent = 50;

}  // namespace

DegradationMonitor::DegradationMonitor(const HolderContext& context, Duration leader_timeout)
    : context_(context),
      leader_delay_max_(leader_timeout / leader_delay_divisor),
      serving_delay_max_(leader_timeout / serving_delay_divisor),
      producers_(producer_count_max) {}

Duration DegradationMonitor::compute_median_delay(uint32_t producer_index) const {
  if (context_.get_time() < producers_[producer_index].grace_end_time) return 0s;
  const std::vector<uint32_t>& candidates = context_.chain->leader_candidates;
  std::vector<uint16_t> delays_ms;
  for (const uint32_t reporter_index : candidates) {
    const std::vector<uint16_t>& report = context_.peers.get_status(reporter_index).excess_delays_ms;
    if (reporter_index != producer_index && producer_index < report.size() && report[producer_index] != 0) {
      delays_ms.push_back(report[producer_index]);
    }
  }
  std::ranges::sort(delays_ms, std::greater());
  const size_t reporter_count_min = std::max<size_t>(candidates.size() / 2, 2);
  return delays_ms.size() < reporter_count_min ? 0ms : delays_ms[reporter_count_min - 1] * 1ms;
}

void DegradationMonitor::update() {
  const TimePoint now = context_.get_time();
  // A throttled producer has fewer ticks. The reports say nothing about a longer pause.
  const Duration interval = std::min<Duration>(now - std::exchange(update_time_, now), holder_status_interval);
  for (const uint32_t index : context_.chain->leader_candidates) {
    ProducerState& producer = producers_[index];
    if (!context_.peers.has_current_state(index)) {
      producer = {.grace_end_time = now + grace_duration};
    }
    const Duration delay = compute_median_delay(index);
    producer.average_delay += (delay - producer.average_delay) * interval.count() / averaging_duration.count();
    // A queue that grows quickly must not wait for the average.
    producer.average_delay = std::max(producer.average_delay, delay / peak_delay_divisor);
    producer.average_delay = std::min(producer.average_delay, average_delay_factor_max * leader_delay_max_);
  }
  preference_ = compute_preference();
  // A producer can be fast only because it has no clients, so it stays degraded while it is among the slow ones.
  const Duration delay = compute_median_delay(context_.self_index);
  const bool is_slow = std::ranges::count(preference_.slow_indexes, context_.self_index) != 0;
  const bool is_cut_off = is_isolated();
  if (!is_cut_off && now - std::exchange(connected_time_, now) >= outage_duration_min) resume_time_ = now;
  // The delay of an outage says nothing about the speed after it. Earlier reports may be from before the outage.
  const bool has_resumed = resume_time_ && now >= *resume_time_ + grace_duration && delay == 0s;
  if (has_resumed) resume_time_.reset();
  // A transfer passes its producer several times, so even half of serving_delay_max_ is too much if it lasts.
  const bool is_delay_lasting = is_slow && get_average_delay() == average_delay_factor_max * leader_delay_max_;
  const bool is_late = is_cut_off || delay > serving_delay_max_ / (is_delay_lasting ? 2 : 1) ||
                       (is_lagging() && is_slow && !has_resumed);
  lag_start_time_ = is_late ? std::optional(lag_start_time_.value_or(now)) : std::nullopt;
  const bool is_progressing = update_backlog_progress();
  const bool is_degraded =
      is_late && (is_degraded_ || is_cut_off || !is_progressing || now >= *lag_start_time_ + client_drain_duration);
  if (std::exchange(is_degraded_, is_degraded) == is_degraded) return;
  context_.runtime.logger.warn("{}: the other producers {}",
                               is_degraded ? "degraded, sending clients elsewhere" : "no longer degraded",
                               is_cut_off ? "are silent" : fmt::format("report an excess delay of {} ms", delay / 1ms));
}

bool DegradationMonitor::update_backlog_progress() {
  const HolderStatus& status = context_.peers.get_status(context_.self_index);
  if (std::exchange(finalized_height_, status.history.finalized_height) != status.history.finalized_height)
    finalization_time_ = context_.get_time();
  return status.local_backlog > 0 &&
         context_.get_time() <= finalization_time_ + serving_delay_max_ + holder_status_interval;
}

bool DegradationMonitor::is_isolated() const {
  const Membership& membership = context_.chain->membership;
  size_t silent_count = 0;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (!membership.producers[index].is_vacant() && context_.peers.get_silence(index) > serving_delay_max_)
      ++silent_count;
  }
  const AnswerQuorums quorums = compute_answer_quorums(membership);
  return silent_count >= quorums.release_count && quorums.holder_count - silent_count < quorums.release_count;
}

// Nothing finalizes before the leader has committed it, so the other producers measure no excess delay.
bool DegradationMonitor::is_commit_bottleneck() const {
  const PeerTable& peers = context_.peers;
  if (peers.get_status(context_.self_index).commit_busy_percent < saturated_commit_percent) return false;
  const std::vector<uint32_t>& candidates = context_.chain->leader_candidates;
  const size_t faster_count = std::ranges::count_if(candidates, [&](uint32_t index) {
    return peers.is_serving(index) && peers.has_current_state(index) &&
           peers.get_status(index).commit_busy_percent <= unsaturated_commit_percent;
  });
  return 3 * faster_count >= 2 * candidates.size();
}

LeaderPreference DegradationMonitor::compute_preference() const {
  std::vector<std::pair<Duration, uint32_t>> ranking;
  for (const uint32_t index : context_.chain->leader_candidates) {
    ranking.emplace_back(producers_[index].average_delay, index);
  }
  std::ranges::sort(ranking, std::greater());
  // If all producers take turns in being slow, a view change gains nothing.
  const Duration common_delay = 2 * ranking[(ranking.size() - 1) / 3].first;
  LeaderPreference preference;
  preference.is_unable_to_lead = is_commit_bottleneck();
  for (const auto& [delay, index] : ranking) {
    // The lower limit keeps the lead from a producer whose delay has the same cause, but has grown less so far.
    if (delay > common_delay + leader_delay_max_ / 4) preference.skipped_indexes.push_back(index);
    if (delay > common_delay + leader_delay_max_) preference.slow_indexes.push_back(index);
    if (context_.peers.is_serving(index) && context_.peers.has_current_state(index))
      preference.predicted_latencies[index] = predict_latency(index);
  }
  return preference;
}

Duration DegradationMonitor::predict_latency(uint32_t leader_index) const {
  const std::vector<uint32_t>& candidates = context_.chain->leader_candidates;
  std::vector<Duration> round_trips{0s};
  for (const uint32_t index : candidates) {
    if (index != leader_index && context_.peers.is_live(index))
      round_trips.push_back(context_.peers.get_reported_round_trip(index, leader_index));
  }
  std::ranges::sort(round_trips);
  const size_t quorum_count = std::min(candidates.size() - (candidates.size() - 1) / 3, round_trips.size());
  return 2 * round_trips[quorum_count - 1] + round_trips[round_trips.size() / 2];
}

}  // namespace proofledger
