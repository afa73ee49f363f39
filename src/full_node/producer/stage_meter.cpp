#include "producer/stage_meter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace proofledger {
namespace {

/// A rate is an average over at most this many target delays.
constexpr double history_factor = 3;
/// A delay is constant, and a rate unchanged, within this factor.
constexpr double noise_factor = 1.25;
/// The delay of fewer transactions in a lane depends on when their block happens to be due, and starts no saturation.
constexpr uint64_t backlog_count_min = 32;
/// Pacing at half of the capacity lowers a delay by this many seconds a second.
constexpr double drain_slope_max = 0.5;
/// The jitter is a moving average over this many completions.
constexpr int jitter_sample_count_max = 32;
/// A fall counts as at most twice the jitter plus this, so that the end of one stall or overload adds little.
constexpr StageMeter::Seconds outlier_margin = 100ms;
/// A stage with a lower base delay completes single blocks.
constexpr StageMeter::Seconds grouped_delay_min = 100ms;
/// For each completion, because a lane's few arrivals may span less than their group.
constexpr double group_wait_decay_factor = 0.75;

}  // namespace

StageMeter::Seconds StageMeter::get_history_length() const {
  return history_factor * target_delay_;
}

std::optional<double> StageMeter::find_capacity() const {
  return saturation_ ? std::optional(saturation_->capacity) : std::nullopt;
}

double StageMeter::measure_rate(Time start_time, Time end_time) const {
  const auto get_count = [this](Time time) {
    return std::prev(std::ranges::upper_bound(completions_.begin() + 1, completions_.end(), time, {}, &Step::time))
        ->count;
  };
  return static_cast<double>(get_count(end_time) - get_count(start_time)) /
         Seconds(end_time - start_time + 1us).count();
}

double StageMeter::measure_earlier_rate(TimePoint now) const {
  const Time end_time = now - std::min(queue_time_, target_delay_);
  // The queue lengthens the history, but the completions before its earlier start are gone.
  return measure_rate(std::clamp(completions_.front().time, end_time - get_history_length(), end_time), end_time);
}

void StageMeter::add_sample(TimePoint now, const Sample& sample) {
  if (sample.appended_count > appended_count_) arrivals_.push_back({now, appended_count_ = sample.appended_count});
  if (sample.is_limited) last_limit_time_ = now;
  const bool has_completions = sample.completed_count > completions_.back().count;
  if (has_completions) completions_.push_back({now, sample.completed_count});
  const bool has_backlog = appended_count_ > passed_count_ + backlog_count_min;
  const Seconds queue_time_min = sample.queue_time_target / 2;

  const Seconds oldest_delay = arrivals_.empty() ? 0s : now - arrivals_.front().time;
  if (const std::optional<Seconds> delay = remove_passed_arrivals(now, sample.pending_count)) {
    update_jitter(now, oldest_delay - sample.block_interval, *delay);
    update_base_delay(now, *delay, queue_time_min);
    group_wait_ = std::max(oldest_delay - *delay, group_wait_decay_factor * group_wait_);
    queue_time_ = *delay - *base_delay_;
    if (queue_time_ > queue_time_min)
      record_queue(now, queue_time_, has_backlog && queue_time_ > sample.saturating_queue_time);
  }
  const Seconds base_delay = base_delay_.value_or(sample.initial_base_delay);
  target_delay_ = base_delay + sample.queue_time_target;
  // An overload can hold up all transactions, so the oldest counts before it passes.
  if (!arrivals_.empty()) {
    const Seconds wait = now - arrivals_.front().time - base_delay;
    queue_time_ = std::max(queue_time_, wait - sample.block_interval);
    if (wait > sample.queue_time_target) record_queue(now, wait, has_backlog);
  }

  if (now - std::max(last_queue_time_, last_limit_time_) > get_history_length()) saturation_.reset();
  if (saturation_ && has_completions) update_capacity(now, queue_time_min);
  while (completions_.size() > 1 && completions_[1].time < now - get_history_length() - target_delay_)
    completions_.pop_front();
}

// The newest transaction has waited least for its block, which is no queue.
std::optional<StageMeter::Seconds> StageMeter::remove_passed_arrivals(Time now, uint64_t pending_count) {
  if (appended_count_ <= passed_count_ + pending_count) return std::nullopt;
  passed_count_ = appended_count_ - pending_count;
  const auto newest = std::ranges::lower_bound(arrivals_, passed_count_, {}, &Step::count);
  const Seconds delay = now - newest->time;
  arrivals_.erase(arrivals_.begin(), newest->count == passed_count_ ? std::next(newest) : newest);
  return delay;
}

// Behind a saturated resource, the delay falls only while the queue drains, and the rate stays constant. After a stall,
// the delay falls because the stage completes more than its mean rate.
void StageMeter::update_jitter(Time now, Seconds oldest_delay, Seconds newest_delay) {
  const Seconds elapsed_time = now - std::exchange(jitter_update_time_, now);
  const uint64_t count = completions_.back().count - std::exchange(jitter_update_count_, completions_.back().count);
  const double mean_rate = std::max(measure_rate(now - get_history_length(), now), 1.0);
  completion_lead_ =
      std::max(completion_lead_ + Seconds(static_cast<double>(count) / mean_rate) - elapsed_time, Seconds(0));
  peak_delay_ = std::max(peak_delay_ - drain_slope_max * elapsed_time, oldest_delay);
  completion_lead_ = std::min(completion_lead_, std::max(peak_delay_ - newest_delay, Seconds(0)));
  const Seconds fall = std::min(completion_lead_, 2 * jitter_ + outlier_margin);
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, jitter_sample_count_max);
  jitter_ += (fall - jitter_) / jitter_sample_count_;
}

void StageMeter::record_queue(Time now, Seconds queue_time, bool starts_saturation) {
  last_queue_time_ = now;
  if (starts_saturation && !saturation_) saturation_ = {now - queue_time, measure_rate(now - queue_time, now)};
}

void StageMeter::update_capacity(Time now, Seconds queue_time_min) {
  const Time start_time = std::max(saturation_->start_time, now - get_history_length());
  // The time before the first completion may be a stall, or the service time of larger blocks.
  const Time first_time = std::ranges::lower_bound(completions_, start_time, {}, &Step::time)->time;
  const double rate = first_time == now ? measure_rate(start_time, now)
                                        : measure_rate(first_time, std::max(now, first_time + queue_time_min));
  saturation_->capacity = queue_time_ > queue_time_min ? rate : std::max(rate, saturation_->capacity);
}

// A queue grows or drains unless admission holds its length, and then its wait is proportional to that length. So a
// constant delay is no queue if nothing was held back, or if it outlasts half of the backlog. A load at exactly the
// capacity looks the same, as does a capacity that falls with the backlog, but then the rate cannot rise again.
void StageMeter::update_base_delay(Time now, Seconds delay, Seconds queue_time_min) {
  if (!base_delay_) saturation_.reset();
  base_delay_ = std::min(base_delay_.value_or(delay), delay);
  const Seconds duration_min = get_history_length() / 2;
  const double rate = measure_rate(now - duration_min, now);
  if (unconfirmed_raise_ && rate > unconfirmed_raise_->confirming_rate) unconfirmed_raise_.reset();
  // A transaction that just misses a group waits for two.
  const bool is_grouped = *base_delay_ > grouped_delay_min && group_wait_ > *base_delay_ / 2;
  if (delay <= (is_grouped ? 2 : 1) * *base_delay_ + queue_time_min) return plateau_.reset();
  if (const auto raise = std::exchange(unconfirmed_raise_, std::nullopt)) {
    base_delay_ = std::min(*base_delay_, raise->previous_base_delay);
    revert_time_ = now;
  }
  if (!plateau_ || delay > noise_factor * plateau_->first_delay || noise_factor * delay < plateau_->first_delay)
    plateau_ = {.first_delay = delay, .delay_min = delay, .start_time = now, .explained_time = now};
  Plateau& plateau = *plateau_;
  plateau.delay_min = std::min(plateau.delay_min, delay);
  plateau.rate_max = std::max(plateau.rate_max, rate);
  if (2 * rate >= plateau.rate_max) plateau.explained_time = std::max(plateau.explained_time, last_limit_time_);
  // Pacing would have brought a queue to its target by the third group.
  const bool ignores_pacing =
      group_wait_ > delay / 2 && plateau.delay_min > 2 * target_delay_ && now - plateau.start_time > 1.5 * delay;
  if (now - plateau.explained_time < duration_min && !ignores_pacing) return;
  unconfirmed_raise_ = {*base_delay_, noise_factor * rate};
  base_delay_ = plateau.delay_min;
  plateau_.reset();
  saturation_.reset();
}

}  // namespace proofledger
