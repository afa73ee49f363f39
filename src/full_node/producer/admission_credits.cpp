#include "producer/admission_credits.hpp"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace proofledger {
namespace {

/// The parts of queue_delay_max that transactions may wait for links and threads, for disks, and for provers. Every
/// later message, votes included, waits for the same links and threads again, so their part is the smallest.
constexpr double link_queue_fraction = 0.1;
constexpr double disk_queue_fraction = 0.4;
constexpr double proving_queue_fraction = 0.625;
/// A saturated resource completes its work steadily, with at most this jitter. More comes from stalled hosts, whose
/// delays pacing does not shorten, so a stage's target grows by a multiple of the excess. See
/// journal/decisions/ordering/admission-jitter.md.
constexpr Duration saturated_jitter_max = 10ms;
constexpr double jitter_factor = 10;
/// The delay allows for the proof of one block, as this many transfers and merged children in sequence.
constexpr int sequential_proof_step_count = 64;
/// A lane may always have this many unproven transactions.
constexpr double lane_window_min = 96;
/// The provers' nominal rate says nothing about threads and disks. So beyond this many full blocks, the unproven
/// transactions of all lanes are at most a multiple of those that were proven within the last target delay.
constexpr double initial_window_block_count = 4;
constexpr double window_growth_factor = 2;
/// The demand of another lane is taken to be this multiple of its recent rate, so that it can grow to an equal share.
constexpr double lane_demand_factor = 1.25;
/// Unused credits expire after this many block intervals. A busy producer takes its transactions in bursts.
constexpr double burst_interval_count = 3;
/// A view change or a stall looks like a capacity of 0. So the earlier load, with a margin for resends, stays admitted
/// for this multiple of queue_delay_max, and for as long as the stages then complete more.
constexpr double stall_delay_factor = 6;
constexpr double earlier_rate_factor = 1.1;
/// The clients of a failed lane resend at once what they submitted within this multiple of queue_delay_max.
constexpr double resend_delay_factor = 3;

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

void AdmissionCredits::add_sample(TimePoint now, const Sample& sample) {
  const Seconds elapsed_time = now - std::exchange(sample_time_, now);
  update_meters(now, sample);
  update_averages(elapsed_time, sample);
  const double lane_share = compute_lane_share(sample.lane_count, sample.failed_lanes);
  const double nominal_capacity = static_cast<double>(sample.prover_thread_count) / transfer_proving_time_.count();
  const double proving_capacity = std::min(meters_[proving].find_capacity().value_or(INFINITY), nominal_capacity);
  const std::optional<double> custody_capacity = meters_[custody].find_capacity();
  const double capacity = std::min(custody_capacity.value_or(INFINITY), proving_capacity);
  const double growth_window_size = std::max(initial_window_block_count * static_cast<double>(sample.block_size_max),
                                             window_growth_factor * meters_[proving].count_recent_completions(now));
  const double window_size = std::min(capacity * meters_[proving].get_target_delay().count(), growth_window_size);
  window_size_ = static_cast<uint64_t>(window_size);

  if (!custody_capacity && !meters_[proving].find_capacity()) {
    // Without this limit, a file would be executed whole before its first block was late.
    const auto lane_window_size = static_cast<uint64_t>(std::max(window_size * lane_share, lane_window_min));
    appended_limit_ =
        appended_count_ + lane_window_size - std::min(sample.stages[proving].pending_count, lane_window_size);
    return pacing_.reset();
  }
  if (!pacing_) start_pacing(now);
  double rate = compute_stage_rate(now, proving, proving_capacity * lane_share, sample);
  if (custody_capacity) rate = std::min(rate, compute_stage_rate(now, custody, *custody_capacity * lane_share, sample));
  const bool is_draining_stall = capacity > pacing_->earlier_rate && rate < pacing_->earlier_rate * lane_share;
  if (now - pacing_->start_time > stall_delay_factor * queue_delay_max_ && !is_draining_stall)
    pacing_->earlier_rate = 0;
  rate = std::max(rate, pacing_->earlier_rate * lane_share);
  const double resend_count = pacing_->earlier_rate * (lane_share - compute_lane_share(sample.lane_count, {})) *
                              resend_delay_factor * queue_delay_max_.count();
  pacing_->limit += std::max(resend_count - pacing_->resend_count, 0.0);
  pacing_->resend_count = pacing_->earlier_rate == 0 ? 0 : std::max(resend_count, pacing_->resend_count);
  const Seconds burst_time = burst_interval_count * sample.block_interval + jitter_allowances_[custody];
  const double burst_count = std::max(rate * burst_time.count(), 1.0) + pacing_->resend_count;
  pacing_->limit =
      std::min(pacing_->limit + rate * elapsed_time.count(), static_cast<double>(appended_count_) + burst_count);
  appended_limit_ = static_cast<uint64_t>(pacing_->limit);
}

void AdmissionCredits::update_meters(TimePoint now, const Sample& sample) {
  // A retransmission on each of two hops, or a change to a distant leader, adds round trips but is no queue.
  const Seconds link_time =
      std::max<Seconds>(link_queue_fraction * queue_delay_max_, 2 * sample.round_trip) + sample.block_interval;
  // Half of the delay of a busy disk is the wait for its previous write.
  const Seconds busy_disk_time = std::min<Seconds>(sample.disk_delay / 2, disk_queue_fraction * queue_delay_max_);
  // With slow syncs, on any holder that custody needs, that wait is no queue however long it is. A transaction that
  // just misses a write waits for two.
  const Seconds group_wait = meters_[custody].get_group_wait();
  const Seconds disk_time = std::max(busy_disk_time, group_wait > link_time ? 2 * group_wait : Seconds(0));
  const Seconds proving_time = proving_queue_fraction * queue_delay_max_;
  for (const Stage stage : {custody, proving}) {
    // A busy disk completes several blocks with each write.
    const Seconds excess_jitter = meters_[stage].get_jitter() - saturated_jitter_max - disk_time / 2;
    jitter_allowances_[stage] = std::clamp(jitter_factor * excess_jitter, Seconds(0), queue_delay_max_);
  }
  const auto add_stage_sample = [&](Stage stage, Seconds target, Seconds saturating_time, Seconds initial_base_delay) {
    if (sample.is_catching_up) meters_[stage].skip_completions(now, sample.stages[stage].completed_count);
    meters_[stage].add_sample(now, {.appended_count = sample.appended_count,
                                    .pending_count = sample.stages[stage].pending_count,
                                    .completed_count = sample.stages[stage].completed_count,
                                    .is_limited = sample.appended_count >= appended_limit_,
                                    .block_interval = sample.block_interval,
                                    .queue_time_target = target,
                                    .saturating_queue_time = saturating_time,
                                    .initial_base_delay = initial_base_delay});
  };
  // Ordering, custody and a lease take a round trip each.
  const Seconds path_delay = 3 * sample.round_trip;
  const Seconds custody_target = link_time + disk_time + jitter_allowances_[custody];
  add_stage_sample(custody, custody_target, custody_target / 2, path_delay + proving_time);
  // Proofs of larger blocks take longer, and the provers' nominal capacity covers the time until the target is reached.
  // This stage includes the other, whose base delay rises first.
  const Seconds base_delay_rise =
      std::max(meters_[custody].get_base_delay() - meters_[proving].get_base_delay(), Seconds(0));
  const Seconds proving_target =
      link_time + proving_time + jitter_allowances_[proving] + meters_[custody].get_queue_time() + base_delay_rise;
  add_stage_sample(proving, proving_target, proving_target, path_delay);
}

void AdmissionCredits::update_averages(Seconds elapsed_time, const Sample& sample) {
  const double decay_factor = std::exp(-elapsed_time / queue_delay_max_);
  for (double& count : std::span(executed_counts_).first(sample.lane_count))
    count = std::max(count * decay_factor, 1.0);
  const Seconds time_constant = meters_[custody].get_target_delay();
  const uint64_t count = sample.appended_count - std::exchange(appended_count_, sample.appended_count);
  recent_rate_ =
      recent_rate_ * std::exp(-elapsed_time / time_constant) + static_cast<double>(count) / time_constant.count();
}

double AdmissionCredits::compute_lane_share(uint32_t lane_count, const LaneSet& excluded_lanes) const {
  double competing_lane_count = 1;
  for (uint32_t index = 0; index < lane_count; ++index) {
    if (index == lane_index_ || excluded_lanes[index]) continue;
    competing_lane_count += std::min(lane_demand_factor * executed_counts_[index] / executed_counts_[lane_index_], 1.0);
  }
  return 1 / competing_lane_count;
}

double AdmissionCredits::compute_stage_rate(TimePoint now, Stage stage, double lane_capacity,
                                            const Sample& sample) const {
  const StageMeter& meter = meters_[stage];
  lane_capacity = std::max(lane_capacity, lane_window_min / meters_[proving].get_target_delay().count());
  // By Little's law, the target is met at a backlog of lane_capacity times the target delay. This rate corrects the
  // difference within that delay.
  const double rate =
      2 * lane_capacity - static_cast<double>(sample.stages[stage].pending_count) / meter.get_target_delay().count();
  // The first measurements of a capacity are too low, and one that no queue confirms may be outdated.
  const bool is_outdated = meter.find_capacity() && meter.has_drained(now);
  return std::max(rate, is_outdated ? 2 * recent_rate_ : recent_rate_ / 2);
}

void AdmissionCredits::start_pacing(TimePoint now) {
  const bool was_overloaded =
      std::ranges::any_of(meters_, [&](const StageMeter& meter) { return meter.has_reverted_base_delay(now); });
  // A stall starts the pacing, and the requests that it has held up arrive just afterwards.
  const double burst_count = recent_rate_ * std::ranges::max(jitter_allowances_).count();
  pacing_ = {.start_time = now,
             .earlier_rate = was_overloaded ? 0 : earlier_rate_factor * meters_[proving].measure_earlier_rate(now),
             .limit = static_cast<double>(appended_count_) + burst_count};
}

}  // namespace proofledger
