#include "producer/tail_limit.hpp"

#include <algorithm>

#include "ordering/resource_weight.hpp"
#include "proof/job_size.hpp"

namespace proofledger {
namespace {

/// The time to finality as a multiple of the cost of a merged child: a full segment, and eight merges of four children.
constexpr int64_t finality_to_child_cost_ratio = 64;

/// Caps each count at the highest one outside the top third, so that faulty producers cannot inflate the sum.
uint64_t sum_thread_counts(std::vector<uint32_t> thread_counts) {
  std::ranges::sort(thread_counts, std::greater());
  uint64_t sum = 0;
  for (const uint32_t count : thread_counts) sum += std::min(count, thread_counts[(thread_counts.size() - 1) / 3]);
  return sum;
}

/// Returns the number of transactions that keeps the provers busy.
uint64_t compute_required_size(const ProofProfile& profile, std::vector<uint32_t> prover_thread_counts) {
  const uint64_t size_per_thread =
      finality_to_child_cost_ratio * compute_merged_child_cost(profile) / compute_transfer_cost(profile);
  return size_per_thread * sum_thread_counts(std::move(prover_thread_counts));
}

uint64_t clamp_derived_limit(const ProducerSettings& settings, uint64_t limit) {
  return std::min(std::max(limit, settings.derived_tail_size_min),
                  (uint64_t{settings.tail_memory_max_mib} << 20) / memory_size_per_weight);
}

}  // namespace

uint64_t compute_tail_size_max(const ProducerSettings& settings, const ProofProfile& profile,
                               std::vector<uint32_t> prover_thread_counts) {
  if (settings.unproven_transfers_max != 0) return settings.unproven_transfers_max;
  return clamp_derived_limit(settings, compute_required_size(profile, std::move(prover_thread_counts)));
}

uint64_t compute_tail_weight_max(const ProducerSettings& settings, const ProofProfile& profile,
                                 std::vector<uint32_t> prover_thread_counts) {
  if (settings.unproven_transfers_max != 0)
    return std::max(settings.unproven_transfers_max, clamp_derived_limit(settings, UINT64_MAX));
  // The provers also stay busy with random keys.
  return clamp_derived_limit(settings,
                             (1 + id_slot_weight) * compute_required_size(profile, std::move(prover_thread_counts)));
}

}  // namespace proofledger
