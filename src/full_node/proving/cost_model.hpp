#pragma once

#include "base/time.hpp"
#include "chain/genesis.hpp"
#include "prover/messages.hpp"

namespace proofledger {

/// About what a lessee needs to build the witness of a transaction and send it, and what a prover needs to split it.
/// Neither is shared between threads.
inline constexpr Duration witness_cost = 8us;

/// From this cost of a merged child on, merging proofs as they arrive is worth its round trips.
inline constexpr Duration early_child_cost_min = 1ms;
/// Up to this cost of a merged child, a merge delays the segments of its prover by little.
inline constexpr Duration short_child_cost_max = 8ms;

/// Work that ends in one proof.
struct WorkSize {
  /// 0 for a merge.
  uint64_t transaction_count = 0;
  /// The number of segments, or of proofs to merge.
  uint32_t leaf_count = 1;
};

struct WorkEstimate {
  /// How long the work occupies all threads of its worker.
  Duration busy_time{};
  /// From its start on idle threads to its proof.
  Duration duration{};
  /// A merge does not wait for the segments before it.
  bool is_merge = false;
};

/// Sizes and expected durations of proving work under one proof profile.
class CostModel {
 public:
  /// A `segment_size` or `merge_arity` of 0 is derived from the profile, which also caps `segment_size`.
  CostModel(const ProofProfile& profile, uint32_t segment_size, uint32_t merge_arity);

  /// Sets the threads of a typical prover, from which follows how many share one proof.
  void set_prover_thread_count(uint32_t thread_count);
  /// Returns how many proofs `thread_count` threads make concurrently; at least 1.
  uint32_t count_slots(uint32_t thread_count) const { return std::max(thread_count / slot_width_, 1U); }
  /// Returns true if the split of a job for a typical prover would take about as long as its proof. Each segment is
  /// then a job of its own.
  bool is_witness_bound() const;
  /// Returns the fewest slots of `thread_count` threads that a lease should fill before another lessee gets work: all,
  /// or as many as have their witnesses sent in the time of one segment.
  uint32_t count_lease_slots_min(uint32_t thread_count) const;

  /// Returns the most transactions in a segment. Segments are smaller if that occupies more threads.
  uint32_t get_segment_size() const { return segment_size_; }
  Duration estimate_segment(uint32_t segment_size) const { return estimate_busy_time(segment_size, slot_width_); }
  /// Returns the duration of the smallest segment that a lease may name.
  Duration get_segment_duration_min() const { return estimate_segment(clamp_segment_size(0)); }
  uint32_t get_merge_arity() const { return merge_arity_; }
  /// Returns the most proofs that one prover should merge. Slow merges get one wave of its slots, because a round trip
  /// costs less than a second wave.
  uint32_t get_job_proof_count_max() const;
  Duration get_merged_child_cost() const { return merged_child_cost_; }
  /// Returns true if one prover can merge the proofs of a block as they arrive. A cheaper merge takes less time than
  /// the further messages, and slower ones need the provers of all producers.
  bool has_short_merges() const {
    return merged_child_cost_ >= early_child_cost_min && merged_child_cost_ <= short_child_cost_max;
  }

  /// Returns the nearest size up to get_segment_size() that is worth its merges.
  uint32_t clamp_segment_size(uint64_t size) const;
  /// Returns the permitted segment size that best spreads `transaction_count` transactions over `thread_count` threads.
  uint32_t select_segment_size(uint64_t transaction_count, uint32_t thread_count) const;
  /// Returns the permitted size of a segment that takes closest to `duration`, rounded up.
  uint32_t fit_segment_size(Duration duration) const;
  /// Returns the number of segments of `transaction_count` transactions, whose size is nearest to `segment_size`.
  uint32_t count_segments(uint64_t transaction_count, uint32_t segment_size) const;

  WorkEstimate estimate_work(const WorkSize& size, uint32_t thread_count) const;
  /// Returns how long the segments of `transaction_count` transactions occupy all of `thread_count` threads.
  Duration estimate_busy_time(uint64_t transaction_count, uint32_t thread_count) const;
  /// Returns the time to prove `transaction_count` transactions and merge them, on `thread_count` threads that must
  /// also prove `queued_count` earlier ones.
  Duration estimate_range(uint64_t transaction_count, uint64_t queued_count, uint32_t thread_count) const;
  /// Returns how many transactions must be outstanding to keep `thread_count` threads busy, if their leases spend
  /// `delay` outside the provers.
  uint64_t get_window_size(uint32_t thread_count, Duration delay = {}) const;

 private:
  ProofProfile profile_;
  uint32_t slot_width_ = 1;
  uint32_t prover_slot_count_ = 1;
  Duration transfer_cost_;
  Duration merged_child_cost_;
  uint32_t segment_size_;
  uint32_t segment_size_min_;
  uint32_t merge_arity_;
};

}  // namespace proofledger
