#include "producer/admission_window.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace proofledger {
namespace {

constexpr double lane_window_min = 128;
/// The delay allows for the proof of one block, as this many transfers and merged children in sequence.
constexpr int sequential_proof_step_count = 64;
/// The capacity is the higher of the rates over one target delay and over this many.
constexpr int long_average_factor = 6;
/// Offsets the noise of the short average, which would otherwise enlarge the window.
constexpr double short_average_weight = 0.9;
constexpr Duration saturation_timeout = 5s;
/// Without saturation, the window is this multiple of what the provers can prove at best, which absorbs a view change.
constexpr double nominal_window_factor = 1.3;
/// How far any sender rank can exceed that.
constexpr double light_nominal_factor = 1.1;
/// The window by sender rank. Lower ranks get more, so that a light sender at one producer takes precedence over a
/// heavy one at another, and does not wait when the heavy ones have just filled the window.
constexpr std::array rank_factors{1.3, 1.3, 1.28, 1.24, 1.18, 1.12, 1.08, 1.05, 1.04, 1.03, 1.02, 1.01, 1.0};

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

AdmissionWindow::AdmissionWindow(const ProofProfile& profile, Duration queue_delay_max)
    : transfer_proving_time_(std::max<Duration>(Duration(profile.transfer_cpu_us), 1us)),
      queue_delay_max_(
          std::max(queue_delay_max,
                   sequential_proof_step_count * (transfer_proving_time_ + Duration(profile.merged_child_cpu_us)))) {}

void AdmissionWindow::add_sample(TimePoint now, const Sample& sample) {
  const Duration target_delay = base_delay_ + queue_delay_max_;
  const Duration history_length = long_average_factor * target_delay;
  const double size_min = lane_window_min * sample.lane_count;
  lane_.add_sample(now, sample.lane, history_length);
  if (tail_.add_sample(now, sample.tail, history_length)) {
    const bool has_lane_traffic = lane_.count_departures_since(now - tail_.get_delay() - target_delay) > 0;
    const Duration delay = tail_.get_delay() + (has_lane_traffic ? lane_.get_delay() : Duration::zero());
    update_base_delay(now, delay);
    const Duration threshold = now < saturation_end_time_ ? target_delay * 8 / 10 : target_delay * 13 / 10;
    if (delay > threshold) saturation_end_time_ = now + std::max(saturation_timeout, history_length);
  }
  tail_count_ = static_cast<double>(sample.tail.pending);
  const double nominal_count =
      static_cast<double>(sample.prover_thread_count) * static_cast<double>(target_delay / transfer_proving_time_);
  if (tail_count_ > std::min(2 * size_min, nominal_count / 4)) last_busy_time_ = now;

  const auto count_recent = [&](const StageMeter& meter) {
    return std::max(short_average_weight * static_cast<double>(meter.count_departures_since(now - target_delay)),
                    static_cast<double>(meter.count_departures_since(now - history_length)) / long_average_factor);
  };
  const double measured_size = count_recent(tail_);
  const double nominal_size = nominal_window_factor * nominal_count;
  size_ = std::max(size_min, now < saturation_end_time_ ? std::min(measured_size, nominal_size) : nominal_size);
  light_size_max_ = std::max(nominal_size * light_nominal_factor, size_min * rank_factors.front());
  lane_share_ = std::clamp(count_recent(lane_) / std::max(measured_size, 1.0), 1.0 / sample.lane_count, 1.0);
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

size_t AdmissionWindow::get_lane_limit(uint32_t sender_rank) const {
  const double factor = rank_factors[std::min<size_t>(sender_rank, rank_factors.size() - 1)];
  return static_cast<size_t>(
      std::ceil(std::max(std::min(size_ * factor, light_size_max_) - tail_count_, 0.0) * lane_share_));
}

}  // namespace proofledger
