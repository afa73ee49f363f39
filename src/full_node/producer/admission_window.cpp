#include "producer/admission_window.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace proofledger {
namespace {

constexpr double lane_window_min = 96;
/// The delay allows for the proof of one block, as this many transfers and merged children in sequence.
constexpr int sequential_proof_step_count = 64;
/// The capacity is an average over at most this many target delays.
constexpr int history_factor = 6;
/// A saturation lasts while blocks wait for this part of queue_delay_max.
constexpr double queue_delay_fraction_min = 0.3;
/// The target for the mean wait, as a part of queue_delay_max. A longer queue lowers the capacity of slow links.
constexpr double queue_delay_fraction_target = 0.7;
/// A saturation ends after this many target delays without that wait. A shorter time ends it in the lulls of an
/// overload.
constexpr int target_wait_interval_max = 3;
/// The window exceeds the capacity by the factor exp((t / growth_time)^2), t target delays after the last queue. That
/// is 6% after one, and no limit in effect after ten.
constexpr double growth_time = 4;
constexpr double growth_exponent_max = 40;
/// The rate changes by this part of the backlog's distance from its target. A higher gain causes bursts.
constexpr double backlog_gain = 0.4;
/// Light senders may exceed the rate of the others by this part of the window.
constexpr double light_rate_fraction = 0.1;
/// A saturation began with a stall if the departures had fallen below this part of their earlier rate.
constexpr double stall_rate_fraction = 0.75;
/// For this many target delays after a stall, the earlier load is admitted, with a margin for resends. All senders then
/// share the delay of a view change, instead of the heaviest bearing it alone.
constexpr double grace_time = 10;
constexpr double grace_rate_factor = 1.15;
/// That ends early if the backlog exceeds this many target delays of that load.
constexpr double grace_backlog_max = 4;
/// A lane may be ahead of its pace or behind it by the admissions of this part of a target delay.
constexpr double burst_fraction = 0.125;
/// Without a recent queue, this part of the window needs no pacing, so that a burst or a deep tail enters at once.
constexpr double unpaced_fraction = 0.5;
/// The demand of another lane is taken to be this multiple of its recent rate, so that it can grow to an equal share.
constexpr double lane_demand_factor = 1.25;
/// Between these rates, in transactions a second, the stages of ever larger blocks add up to large_block_delay_max.
/// Taking that for a queue would hold the rate far below the capacity. See
/// journal/decisions/ordering/throughput-ceiling.md.
constexpr double large_block_rate_min = 330'000;
constexpr double large_block_rate_max = 600'000;
constexpr Duration large_block_delay_max = 400ms;
/// Likewise at lower rates, where a block's proof starts to need all failure domains. See
/// journal/decisions/faults/domain-failover.md.
constexpr double spread_block_rate_min = 30'000;
constexpr double spread_block_rate_max = 150'000;
constexpr Duration spread_block_delay_max = 130ms;
/// It falls by this part of the elapsed time. If it followed the rate, each throttling would cause the next.
constexpr double large_block_delay_decay = 0.01;
/// A delay is constant while it stays within this factor of its first sample.
constexpr double constant_delay_ratio_max = 1.25;
/// It is confirmed to be no queue once the rate of departures has risen by this factor without a longer delay.
constexpr double confirming_rate_factor = 1.25;

}  // namespace

bool StageMeter::add_sample(TimePoint now, const Counts& counts, Duration history_length) {
  if (counts.arrived > arrived_count_) arrivals_.push_back({now, arrived_count_ = counts.arrived});
  while (!departures_.empty() && departures_.front().time < now - history_length) departures_.pop_front();
  if (counts.arrived <= departed_count_ + counts.pending) return false;
  departures_.push_back({now, departed_count_});
  departed_count_ = counts.arrived - counts.pending;
  delay_ = std::chrono::duration_cast<Duration>(now - arrivals_.front().time);
  while (!arrivals_.empty() && arrivals_.front().total_count <= departed_count_) arrivals_.pop_front();
  return true;
}

uint64_t StageMeter::count_departures_since(TimePoint time) const {
  const auto first = std::ranges::upper_bound(departures_, time, {}, &Step::time);
  return first == departures_.end() ? 0 : departed_count_ - first->total_count;
}

AdmissionWindow::AdmissionWindow(const ProofProfile& profile, Duration queue_delay_max, uint32_t lane_index)
    : transfer_proving_time_(std::max<Duration>(Duration(profile.transfer_cpu_us), 1us)),
      queue_delay_max_(std::max(queue_delay_max, sequential_proof_step_count *
                                                     (transfer_proving_time_ + Duration(profile.merged_child_cpu_us)))),
      lane_index_(lane_index) {}

void AdmissionWindow::record_executed_batch(uint32_t lane_index, uint32_t transaction_count) {
  // A faulty leader can order a batch with any lane_index.
  if (lane_index < executed_counts_.size()) executed_counts_[lane_index] += transaction_count;
}

void AdmissionWindow::add_sample(TimePoint now, const Sample& sample) {
  if (backlog_.add_sample(now, sample.backlog, history_factor * get_target_delay())) {
    update_base_delay(now, backlog_.get_delay() + sample.link_delay);
    detect_constant_delay(now, backlog_.get_delay() + sample.link_delay);
    update_capacity(now, backlog_.get_delay() + sample.link_delay);
  } else if (const auto arrival_time = backlog_.find_oldest_arrival_time();
             arrival_time && (!saturation_ || *arrival_time > saturation_->last_queue_time)) {
    // An overload can hold up all blocks, so the first late one counts before it leaves.
    const auto delay = std::chrono::duration_cast<Duration>(now - *arrival_time) + sample.link_delay;
    if (delay > get_target_delay()) update_capacity(now, delay);
  }
  const double size_min = lane_window_min * sample.lane_count;
  const double nominal_size =
      static_cast<double>(sample.prover_thread_count) / normalize_duration(transfer_proving_time_);
  const auto pending_count = static_cast<double>(sample.backlog.pending);
  if (pending_count > std::min(2 * size_min, nominal_size / 4)) last_busy_time_ = now;

  size_ = std::max(nominal_size, size_min);
  if (saturation_) {
    const double exponent = std::pow(normalize_duration(now - saturation_->last_queue_time) / growth_time, 2);
    size_ = std::min(size_, std::max(capacity_, size_min) * std::exp(std::min(exponent, growth_exponent_max)));
    const double saturated_time = normalize_duration(now - saturation_->first_late_time);
    if (saturated_time > grace_time || pending_count > grace_backlog_max * earlier_rate_) earlier_rate_ = 0;
  }
  advance_limits(normalize_duration(now - std::exchange(sample_time_, now)), sample);
}

void AdmissionWindow::advance_limits(double elapsed_time, const Sample& sample) {
  const double decay_factor = std::exp(-elapsed_time);
  for (double& count : std::span(executed_counts_).first(sample.lane_count))
    count = std::max(count * decay_factor, 1.0);
  const double executed_rate =
      std::reduce(executed_counts_.begin(), executed_counts_.begin() + sample.lane_count) * normalize_duration(1s);
  const auto interpolate_delay = [&](double rate_min, double rate_max, Duration delay_max) {
    return std::clamp((executed_rate - rate_min) / (rate_max - rate_min), 0.0, 1.0) * delay_max;
  };
  const auto decayed_delay = large_block_delay_ - large_block_delay_decay * elapsed_time * get_target_delay();
  large_block_delay_ = std::chrono::round<Duration>(
      std::max({decayed_delay, interpolate_delay(large_block_rate_min, large_block_rate_max, large_block_delay_max),
                interpolate_delay(spread_block_rate_min, spread_block_rate_max, spread_block_delay_max)}));
  const double lane_share = compute_lane_share(sample.lane_count);
  // Batches on the links count too. A lane that waits longer than the others counts as if they all did.
  const double unseen_count =
      std::max(capacity_ * normalize_duration(sample.link_delay),
               static_cast<double>(sample.lane_pooled_count) / lane_share - static_cast<double>(sample.pooled_count));
  const double backlog_count = static_cast<double>(sample.backlog.pending) + unseen_count;
  const double mean_delay_target =
      normalize_duration(get_service_delay() + queue_delay_fraction_target * queue_delay_max_);
  const double heavy_rate = size_ + backlog_gain * (mean_delay_target * size_ - backlog_count);
  const bool is_paced = saturation_ && normalize_duration(sample_time_ - saturation_->last_queue_time) < history_factor;
  const double unpaced_count = is_paced ? 0 : (unpaced_fraction * size_ - backlog_count) * lane_share;
  const auto advance_limit = [&](double& limit, double total_rate) {
    const double rate = std::max(total_rate, grace_rate_factor * earlier_rate_) * lane_share;
    const auto count = static_cast<double>(sample.appended_count);
    limit = std::clamp(limit + rate * elapsed_time, count - rate * burst_fraction, count + rate * burst_fraction);
    if (unpaced_count > 0) limit = std::max(limit, count + unpaced_count);
  };
  advance_limit(heavy_limit_, heavy_rate);
  advance_limit(light_limit_, heavy_rate + light_rate_fraction * size_);
}

uint64_t AdmissionWindow::get_appended_limit(bool is_light) const {
  return static_cast<uint64_t>(std::ceil(std::max(is_light ? light_limit_ : heavy_limit_, 0.0)));
}

double AdmissionWindow::compute_lane_share(uint32_t lane_count) const {
  double competing_lane_count = 1;
  for (uint32_t index = 0; index < lane_count; ++index) {
    if (index == lane_index_) continue;
    competing_lane_count += std::min(lane_demand_factor * executed_counts_[index] / executed_counts_[lane_index_], 1.0);
  }
  return 1 / competing_lane_count;
}

// A rate of departures is the capacity only while there is a queue. Otherwise a step from idle would meet a slow start.
void AdmissionWindow::update_capacity(TimePoint now, Duration delay) {
  if (delay <= get_service_delay() + queue_delay_fraction_min * queue_delay_max_) return;
  // A load below the capacity can stay above queue_delay_fraction_min, but only an overload keeps reaching the target.
  if (delay > get_service_delay() + queue_delay_fraction_target * queue_delay_max_) last_target_wait_time_ = now;
  if (last_target_wait_time_ < now - target_wait_interval_max * get_target_delay()) return;
  const TimePoint history_start_time = now - history_factor * get_target_delay();
  if (!saturation_ || saturation_->last_queue_time < history_start_time) {
    if (delay <= get_target_delay() || last_busy_time_ < now - delay) return;
    saturation_ = {.start_time = now - (delay - get_service_delay()), .first_late_time = now};
    const auto later_count = static_cast<double>(backlog_.count_departures_since(saturation_->start_time));
    const TimePoint earlier_time = saturation_->start_time - 2 * get_target_delay();
    const double earlier_rate = (static_cast<double>(backlog_.count_departures_since(earlier_time)) - later_count) / 2;
    const double later_rate = later_count / normalize_duration(now - saturation_->start_time);
    earlier_rate_ = later_rate < stall_rate_fraction * earlier_rate ? earlier_rate : 0;
  }
  saturation_->last_queue_time = now;
  const auto measure_rate = [&](TimePoint start_time, Duration stall_duration) {
    return static_cast<double>(backlog_.count_departures_since(start_time)) /
           normalize_duration(std::max<Duration>(now - start_time - stall_duration, queue_delay_max_));
  };
  // Either the load rose, and the earlier rate is too low, or the first block was late through a stall.
  const TimePoint start_time = std::max(saturation_->start_time, history_start_time);
  const Duration stall_duration = std::max(saturation_->first_late_time, start_time) - start_time;
  capacity_ = std::max(measure_rate(start_time, 0s), measure_rate(history_start_time, stall_duration));
}

// A queue would raise its own limit if it counted, and so would one stall.
void AdmissionWindow::update_base_delay(TimePoint now, Duration delay) {
  base_delay_ = std::min(base_delay_, delay);
  if (last_busy_time_ >= now - delay) return light_period_.reset();
  if (!light_period_) light_period_ = {now, delay};
  light_period_->delay_min = std::min(light_period_->delay_min, delay);
  if (now - light_period_->start_time < queue_delay_max_) return;
  base_delay_ = light_period_->delay_min;
  light_period_.reset();
}

// The wait in a queue is proportional to the backlog ahead. A delay that outlasts half of that backlog is no such wait,
// unless the capacity fell at the same pace. In that case the rate cannot rise again.
void AdmissionWindow::detect_constant_delay(TimePoint now, Duration delay) {
  const uint64_t backlog_count = backlog_.count_departures_since(now - delay);
  const double rate = static_cast<double>(backlog_count) / std::chrono::duration<double>(delay + 1us).count();
  if (unconfirmed_raise_ && rate > unconfirmed_raise_->confirming_rate) unconfirmed_raise_.reset();
  if (delay <= get_service_delay() + queue_delay_fraction_target * queue_delay_max_) return late_period_.reset();
  if (unconfirmed_raise_) {
    set_base_delay(std::min(base_delay_, unconfirmed_raise_->previous_base_delay));
    unconfirmed_raise_.reset();
  }
  if (!late_period_ || delay > constant_delay_ratio_max * late_period_->first_delay ||
      constant_delay_ratio_max * delay < late_period_->first_delay) {
    late_period_ = {.first_delay = delay, .delay_min = delay};
  }
  LatePeriod& period = *late_period_;
  period.delay_min = std::min(period.delay_min, delay);
  period.backlog_count_max = std::max(period.backlog_count_max, backlog_count);
  if (2 * backlog_count >= period.backlog_count_max) period.last_long_backlog_time = now;
  if (now - period.last_long_backlog_time < queue_delay_max_) return;
  unconfirmed_raise_ = {base_delay_, confirming_rate_factor * rate};
  set_base_delay(std::max(base_delay_, period.delay_min - large_block_delay_));
  late_period_.reset();
}

void AdmissionWindow::set_base_delay(Duration delay) {
  const Duration previous_target_delay = get_target_delay();
  base_delay_ = delay;
  // Its unit of time is the target delay.
  capacity_ /= normalize_duration(previous_target_delay);
}

}  // namespace proofledger
