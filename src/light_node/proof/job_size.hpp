// The sizes and costs of proving jobs, on which producers and provers must agree.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "chain/genesis.hpp"

namespace proofledger {

/// What the real checks of a transfer or a merged child cost, whatever the profile says.
inline constexpr Duration proving_cost_min = 25us;
/// Most children of one merge step.
inline constexpr uint32_t merge_child_count_max = 16;
/// Bounds the part of a job that runs on one thread, and the growth of a witness that is split.
inline constexpr uint32_t job_segment_count_max = 16;
/// Most proofs that one job merges, in several steps.
inline constexpr uint32_t job_proof_count_max = 64;

inline Duration compute_transfer_cost(const ProofProfile& profile) {
  return std::max(Duration(profile.transfer_cpu_us), proving_cost_min);
}

inline Duration compute_merged_child_cost(const ProofProfile& profile) {
  return std::max(Duration(profile.merged_child_cpu_us), proving_cost_min);
}

/// Returns how many threads share each proof on a prover with `thread_count` threads, which it divides into equal
/// *slots*. Only slow proofs are shared: the fast ones are mostly sequential checks.
inline uint32_t compute_slot_width(const ProofProfile& profile, uint32_t thread_count) {
  constexpr Duration shared_child_cost_min = 1s;
  // The cores of the machine on which the costs of the profile "whir" were measured.
  constexpr uint32_t slot_width_max = 16;
  if (compute_merged_child_cost(profile) < shared_child_cost_min || thread_count == 0) return 1;
  return thread_count / ((thread_count + slot_width_max - 1) / slot_width_max);
}

/// Returns the most transactions in a segment. Segments are not preempted, so a prover refuses a longer one.
inline uint32_t compute_segment_size_max(const ProofProfile& profile) {
  // With a backlog of shorter segments, a producer would handle too many messages.
  constexpr Duration duration_min = 24ms;
  // A full segment costs this many merged children, which keeps merging under 5% of the proving of a backlog.
  constexpr int64_t segment_to_child_cost_ratio = 32;
  const Duration duration = std::max(duration_min, segment_to_child_cost_ratio * compute_merged_child_cost(profile));
  return static_cast<uint32_t>(std::clamp<int64_t>(duration / compute_transfer_cost(profile), 1, 4096));
}

}  // namespace proofledger
