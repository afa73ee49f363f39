#include "producer/admission_credits.hpp"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace proofledger {
namespace {

/// The delay allows for the proof of one block, as this many transfers and merged children in sequence.
constexpr int sequential_proof_step_count = 64;
/// A lane may always have this many unproven transactions.
constexpr double lane_window_min = 96;
/// The demand of another lane is taken to be this multiple of its recent rate, so that it can grow to an equal share.
constexpr double lane_demand_factor = 1.25;
/// The pacing gain of each round.
constexpr std::array gain_cycle{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
constexpr double window_gain = 2;
constexpr int rate_round_count = 10;
/// An older base delay is replaced, after a round at half of the window.
constexpr Duration base_delay_lifetime = 10s;

}  // namespace

AdmissionCredits::AdmissionCredits(const ProofProfile& profile, Duration queue_delay_max, uint32_t lane_index)
    : transfer_proving_time_(std::max<Duration>(Duration(profile.transfer_cpu_us), 1us)),
      queue_delay_max_(std::max<Seconds>(
          queue_delay_max,
          sequential_proof_step_count * (transfer_proving_time_ + Duration(profile.merged_child_cpu_us)))),
      lane_index_(lane_index) {}

void AdmissionCredits::record_executed_batch(uint32_t lane_index, uint32_t transaction_count) {
  // A faulty leader can order a batch with any lane_index.
  if (lane_index < executed_counts_.size()) executed_counts_[lane_index] += transaction_count;
}

void AdmissionCredits::update_estimates(TimePoint now, const Sample& sample) {
  const StageCounts& counts = sample.stages[proving];
  if (sample.appended_count > appended_count_) arrivals_.push_back({now, appended_count_ = sample.appended_count});
  std::optional<Seconds> delay;
  for (; !arrivals_.empty() && arrivals_.front().count + counts.pending_count <= appended_count_; arrivals_.pop_front())
    delay = now - arrivals_.front().time;
  if (delay) {
    delay_ = *delay;
    if (!base_delay_ || delay_ <= *base_delay_ || now - base_delay_time_ > base_delay_lifetime + 2 * delay_) {
      base_delay_ = delay_;
      base_delay_time_ = now;
    }
  }
  const Seconds round_duration = std::max<Seconds>(delay_, 2 * sample.block_interval);
  if (counts.completed_count <= round_start_.count || now - round_start_.time < round_duration) return;
  const double rate =
      static_cast<double>(counts.completed_count - round_start_.count) / Seconds(now - round_start_.time).count();
  round_start_ = {now, counts.completed_count};
  ++round_count_;
  while (!rate_maxima_.empty() && rate_maxima_.back().rate <= rate) rate_maxima_.pop_back();
  rate_maxima_.push_back({now, rate});
  while (now - rate_maxima_.front().time > rate_round_count * round_duration) rate_maxima_.pop_front();
}

void AdmissionCredits::add_sample(TimePoint now, const Sample& sample) {
  const Seconds elapsed_time = now - std::exchange(sample_time_, now);
  if (sample.appended_count >= appended_limit_) last_limit_time_ = now;
  update_estimates(now, sample);
  for (double& count : std::span(executed_counts_).first(sample.lane_count))
    count = std::max(count * std::exp(-elapsed_time / queue_delay_max_), 1.0);
  const double lane_share = compute_lane_share(sample.lane_count);
  const Seconds base_delay = base_delay_.value_or(3 * sample.round_trip + queue_delay_max_) + sample.block_interval;
  const Seconds delay_max = window_gain * base_delay;
  const auto appended_count = static_cast<double>(appended_count_);
  if (!paced_limit_ && !arrivals_.empty() && now - arrivals_.front().time > delay_max + sample.block_interval) {
    paced_limit_ = appended_count;
    last_limit_time_ = now;
  }
  if (now - last_limit_time_ > rate_round_count * base_delay) paced_limit_.reset();

  double window_size =
      static_cast<double>(sample.prover_thread_count) * ((base_delay + queue_delay_max_) / transfer_proving_time_);
  double limit = INFINITY;
  if (paced_limit_) {
    const double capacity = rate_maxima_.empty() ? 0 : rate_maxima_.front().rate;
    const bool probes_base_delay = now - base_delay_time_ > base_delay_lifetime;
    window_size = std::min(window_size, capacity * delay_max.count() / (probes_base_delay ? 2 : 1));
    const double rate = gain_cycle[round_count_ % gain_cycle.size()] *
                        std::max(capacity * lane_share, lane_window_min / delay_max.count());
    paced_limit_ = std::min(*paced_limit_ + rate * elapsed_time.count(),
                            appended_count + 3 * rate * Seconds(sample.block_interval).count());
    limit = *paced_limit_;
  }
  window_size_ = static_cast<uint64_t>(window_size);
  const double free_count =
      std::max(window_size * lane_share, lane_window_min) - static_cast<double>(sample.stages[proving].pending_count);
  appended_limit_ = static_cast<uint64_t>(std::min(limit, appended_count + std::max(free_count, 0.0)));
}

double AdmissionCredits::compute_lane_share(uint32_t lane_count) const {
  double competing_lane_count = 1;
  for (uint32_t index = 0; index < lane_count; ++index) {
    if (index == lane_index_) continue;
    competing_lane_count += std::min(lane_demand_factor * executed_counts_[index] / executed_counts_[lane_index_], 1.0);
  }
  return 1 / competing_lane_count;
}

}  // namespace proofledger
