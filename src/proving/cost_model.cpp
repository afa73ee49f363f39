#include "proving/cost_model.hpp"

#include <algorithm>
#include <utility>

#include "proof/job_size.hpp"

namespace proofledger {
namespace {

/// Halving a smaller segment would save no more time than the additional merges take.
constexpr uint32_t segment_size_divisor_max = 4;
/// Network, execution and witness time that comes on top of proving.
constexpr Duration dispatch_duration = 40ms;
/// Bounds the leases that a producer takes with it when it fails.
constexpr Duration window_delay_max = 400ms;
/// A level of merges costs a round trip, so a cheap merge takes as many children as fit in about that time.
constexpr Duration merge_duration_target = 8ms;
constexpr int64_t merge_arity_min = 4;
constexpr Duration delay_step_max = 100ms;
constexpr Duration delay_averaging_time = 500ms;

}  // namespace

CostModel::CostModel(const ProofProfile& profile, uint32_t segment_size, uint32_t merge_arity)
    : transfer_cost_(compute_transfer_cost(profile)),
      merged_child_cost_(compute_merged_child_cost(profile)),
      segment_size_(std::min(segment_size == 0 ? UINT32_MAX : segment_size, compute_segment_size_max(profile))),
      merge_arity_(merge_arity) {
  if (merge_arity_ == 0) {
    merge_arity_ = static_cast<uint32_t>(
        std::clamp<int64_t>(merge_duration_target / merged_child_cost_, merge_arity_min, merge_child_count_max));
  }
}

uint32_t CostModel::clamp_segment_size(uint64_t size) const {
  const uint32_t size_min = std::max(segment_size_ / segment_size_divisor_max, 1U);
  return static_cast<uint32_t>(std::clamp<uint64_t>(size, size_min, segment_size_));
}

uint32_t CostModel::select_segment_size(uint64_t transaction_count, uint64_t thread_count) const {
  const uint64_t divisor = std::max<uint64_t>(thread_count, 1);
  return clamp_segment_size((transaction_count + divisor - 1) / divisor);
}

uint32_t CostModel::fit_segment_size(Duration duration) const {
  return clamp_segment_size((std::max(duration, Duration()) + transfer_cost_ - 1us) / transfer_cost_);
}

Duration CostModel::estimate_job(const JobInput& input) const {
  if (const auto* merge = std::get_if<MergeInput>(&input)) return merged_child_cost_ * std::ssize(merge->children);
  return transfer_cost_ * std::max<int64_t>(std::ssize(std::get<SegmentWitness>(input).transactions), 1);
}

Duration CostModel::estimate_busy_time(uint64_t transaction_count, uint32_t thread_count) const {
  return transfer_cost_ * static_cast<int64_t>(transaction_count) / std::max(thread_count, 1U);
}

Duration CostModel::estimate_range(uint64_t transaction_count, uint64_t queued_count, uint32_t thread_count) const {
  const uint64_t segment_size = select_segment_size(transaction_count, thread_count);
  const uint64_t serial_count = (queued_count + transaction_count) / std::max(thread_count, 1U);
  return dispatch_duration + estimate_busy_time(serial_count, 1) + estimate_tree(transaction_count, segment_size);
}

Duration CostModel::estimate_tree(uint64_t transaction_count, uint64_t segment_size) const {
  Duration duration = estimate_busy_time(std::min(transaction_count, segment_size), 1);
  for (uint64_t merged_count = segment_size; merged_count < transaction_count; merged_count *= merge_arity_) {
    duration += merged_child_cost_ * merge_arity_;
  }
  return duration;
}

uint64_t CostModel::get_window_size(uint32_t thread_count, Duration delay) const {
  const uint64_t lease_size = uint64_t{thread_count} * segment_size_;
  const Duration duration =
      estimate_range(lease_size, 0, thread_count) + std::clamp(delay - dispatch_duration, Duration(), window_delay_max);
  return lease_size + thread_count * static_cast<uint64_t>(duration / transfer_cost_);
}

void TimeoutEstimator::record_duration(Duration expected, Duration measured) {
  // One sample has bounded weight, so that one paused or lying node cannot inflate all timeouts.
  const double sample =
      std::min(static_cast<double>(measured.count()) / static_cast<double>(expected.count()), 4 * slowdown_);
  slowdown_ = std::max(1.0, slowdown_ + (sample - slowdown_) / 8);
}

Duration TimeoutEstimator::get_timeout(Duration expected) const {
  return 100ms + std::chrono::duration_cast<Duration>(expected * (2.5 * slowdown_));
}

void DelayEstimator::record_delay(Duration delay, TimePoint now) {
  // A producer that gets only probes is measured rarely, and would stay unused for long after one pause if each sample
  // had the same weight.
  const double age_weight =
      std::chrono::duration<double>(now - std::exchange(sample_time_, now)) / delay_averaging_time;
  const double weight = std::clamp(age_weight, 1.0 / 8, 3.0 / 4);
  const Duration error = std::clamp(delay, Duration(), 2 * mean_ + delay_step_max) - mean_;
  mean_ += std::chrono::duration_cast<Duration>(error * weight);
  // One sample says little about the spread, so it may lower the deviation quickly, but raise it only slowly.
  const Duration deviation_error = 2 * std::max(error, Duration()) - deviation_;
  deviation_ += std::chrono::duration_cast<Duration>(deviation_error * (deviation_error < 0s ? weight : 1.0 / 8));
}

}  // namespace proofledger
