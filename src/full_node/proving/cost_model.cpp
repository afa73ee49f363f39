#include "proving/cost_model.hpp"

#include <algorithm>

#include "proof/job_size.hpp"

namespace proofledger {
namespace {

/// Halving a smaller segment would save no more time than the additional merges take.
constexpr uint32_t segment_size_divisor_max = 4;
constexpr int64_t segment_to_child_cost_ratio_min = 8;
/// Network, execution and witness time that comes on top of proving.
constexpr Duration dispatch_duration = 40ms;
/// Bounds the leases that a producer takes with it when it fails.
constexpr Duration window_delay_max = 400ms;
/// A level of merges costs a round trip, so a cheap merge takes as many children as fit in about that time.
constexpr Duration merge_duration_target = 8ms;
constexpr int64_t merge_arity_min = 4;

int64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return static_cast<int64_t>((dividend + divisor - 1) / divisor);
}

}  // namespace

CostModel::CostModel(const ProofProfile& profile, uint32_t segment_size, uint32_t merge_arity)
    : profile_(profile),
      transfer_cost_(compute_transfer_cost(profile)),
      merged_child_cost_(compute_merged_child_cost(profile)),
      segment_size_(std::min(segment_size == 0 ? UINT32_MAX : segment_size, compute_segment_size_max(profile))),
      segment_size_min_(static_cast<uint32_t>(
          std::clamp<int64_t>(segment_to_child_cost_ratio_min * Duration(profile.merged_child_cpu_us) / transfer_cost_,
                              std::max(segment_size_ / segment_size_divisor_max, 1U), segment_size_))),
      merge_arity_(merge_arity) {
  if (merge_arity_ == 0) {
    merge_arity_ = static_cast<uint32_t>(
        std::clamp<int64_t>(merge_duration_target / merged_child_cost_, merge_arity_min, merge_child_count_max));
  }
}

void CostModel::set_prover_thread_count(uint32_t thread_count) {
  slot_width_ = compute_slot_width(profile_, thread_count);
  prover_slot_count_ = count_slots(thread_count);
}

bool CostModel::is_witness_bound() const {
  constexpr int64_t typical_slot_count = 8;
  return transfer_cost_ < typical_slot_count * witness_cost;
}

uint32_t CostModel::count_lease_slots_min(uint32_t thread_count) const {
  const uint32_t slot_count = count_slots(thread_count);
  return is_witness_bound() ? std::min(slot_count, static_cast<uint32_t>(transfer_cost_ / witness_cost)) : slot_count;
}

uint32_t CostModel::get_job_proof_count_max() const {
  const bool is_slow = merged_child_cost_ > dispatch_duration;
  return is_slow ? std::min(merge_arity_ * prover_slot_count_, job_proof_count_max) : job_proof_count_max;
}

uint32_t CostModel::clamp_segment_size(uint64_t size) const {
  return static_cast<uint32_t>(std::clamp<uint64_t>(size, segment_size_min_, segment_size_));
}

uint32_t CostModel::select_segment_size(uint64_t transaction_count, uint32_t thread_count) const {
  return clamp_segment_size(divide_rounding_up(transaction_count, count_slots(thread_count)));
}

uint32_t CostModel::fit_segment_size(Duration duration) const {
  return clamp_segment_size((std::max(duration, Duration()) * slot_width_ + transfer_cost_ - 1us) / transfer_cost_);
}

uint32_t CostModel::count_segments(uint64_t transaction_count, uint32_t segment_size) const {
  return static_cast<uint32_t>(
      std::max<int64_t>(divide_rounding_up(transaction_count, clamp_segment_size(segment_size)), 1));
}

WorkEstimate CostModel::estimate_work(const WorkSize& size, uint32_t thread_count) const {
  thread_count = std::max(thread_count, 1U);
  const uint32_t slot_count = count_slots(thread_count);
  WorkEstimate estimate{.busy_time = estimate_busy_time(size.transaction_count, thread_count),
                        .duration = transfer_cost_ * divide_rounding_up(size.transaction_count, size.leaf_count) *
                                    divide_rounding_up(size.leaf_count, slot_count),
                        .is_merge = size.transaction_count == 0};
  for (int64_t child_count = size.leaf_count; child_count > 1;) {
    const int64_t parent_count = divide_rounding_up(child_count, merge_arity_);
    estimate.busy_time += merged_child_cost_ * child_count / thread_count;
    estimate.duration += merged_child_cost_ * divide_rounding_up(child_count, parent_count) *
                         divide_rounding_up(parent_count, slot_count);
    child_count = parent_count;
  }
  estimate.duration /= std::min(thread_count, slot_width_);
  return estimate;
}

Duration CostModel::estimate_busy_time(uint64_t transaction_count, uint32_t thread_count) const {
  return transfer_cost_ * static_cast<int64_t>(transaction_count) / std::max(thread_count, 1U);
}

Duration CostModel::estimate_range(uint64_t transaction_count, uint64_t queued_count, uint32_t thread_count) const {
  const uint32_t segment_count =
      count_segments(transaction_count, select_segment_size(transaction_count, thread_count));
  const uint64_t serial_count = (queued_count + transaction_count) / std::max(thread_count, 1U);
  return dispatch_duration + estimate_busy_time(serial_count, 1) +
         estimate_work({transaction_count, segment_count}, segment_count * slot_width_).duration;
}

uint64_t CostModel::get_window_size(uint32_t thread_count, Duration delay) const {
  const uint64_t lease_size = uint64_t{count_slots(thread_count)} * segment_size_;
  const Duration duration =
      estimate_range(lease_size, 0, thread_count) + std::clamp(delay - dispatch_duration, Duration(), window_delay_max);
  return lease_size + thread_count * static_cast<uint64_t>(duration / transfer_cost_);
}

}  // namespace proofledger
