#pragma once

#include "base/time.hpp"
#include "chain/genesis.hpp"
#include "prover/messages.hpp"

namespace proofledger {

/// Sizes and expected durations of proving work under one proof profile.
class CostModel {
 public:
  /// A `segment_size` or `merge_arity` of 0 is derived from the profile, which also caps `segment_size`.
  CostModel(const ProofProfile& profile, uint32_t segment_size, uint32_t merge_arity);

  /// Returns the most transactions in a segment. Segments are smaller if that occupies more threads.
  uint32_t get_segment_size() const { return segment_size_; }
  /// Returns the duration of the smallest segment that a lease may name.
  Duration get_segment_duration_min() const { return estimate_busy_time(clamp_segment_size(0), 1); }
  uint32_t get_merge_arity() const { return merge_arity_; }
  Duration get_merged_child_cost() const { return merged_child_cost_; }

  /// Returns the nearest size between a quarter of get_segment_size() and all of it.
  uint32_t clamp_segment_size(uint64_t size) const;
  /// Returns the permitted segment size that best spreads `transaction_count` transactions over `thread_count` threads.
  uint32_t select_segment_size(uint64_t transaction_count, uint64_t thread_count) const;
  /// Returns the permitted size of a segment that takes closest to `duration`, rounded up.
  uint32_t fit_segment_size(Duration duration) const;

  Duration estimate_job(const JobInput& input) const;
  /// Returns how long the segments of `transaction_count` transactions occupy all of `thread_count` threads.
  Duration estimate_busy_time(uint64_t transaction_count, uint32_t thread_count) const;
  /// Returns the time to prove `transaction_count` transactions and merge them, on `thread_count` threads that must
  /// also prove `queued_count` earlier ones.
  Duration estimate_range(uint64_t transaction_count, uint64_t queued_count, uint32_t thread_count) const;
  /// Returns the time to prove `transaction_count` transactions in segments of at most `segment_size` and merge them,
  /// with a thread for each segment.
  Duration estimate_tree(uint64_t transaction_count, uint64_t segment_size) const;
  /// Returns how many transactions must be outstanding to keep `thread_count` threads busy, if their leases spend
  /// `delay` outside the provers.
  uint64_t get_window_size(uint32_t thread_count, Duration delay = {}) const;

 private:
  Duration transfer_cost_;
  Duration merged_child_cost_;
  uint32_t segment_size_;
  uint32_t merge_arity_;
};

/// Turns an expected duration into a timeout. It follows the measured durations, so that provers which are all slow
/// are not taken for stragglers, and their work is not repeated.
class TimeoutEstimator {
 public:
  void record_duration(Duration expected, Duration measured);
  Duration get_timeout(Duration expected) const;

 private:
  /// Moving average of measured / expected.
  double slowdown_ = 1;
};

/// What a lessee adds to the time that its provers compute: round trips, witnesses, and waiting for a core.
class DelayEstimator {
 public:
  void record_delay(Duration delay, TimePoint now);
  Duration get_mean() const { return mean_; }
  /// A block waits for its slowest lessee, so an erratic one counts as slower than its mean.
  Duration get_bound() const { return mean_ + deviation_; }

 private:
  Duration mean_{};
  /// Only delays above the mean count.
  Duration deviation_{};
  TimePoint sample_time_;
};

}  // namespace proofledger
