#include "producer/tail_limit.hpp"

#include <algorithm>

#include "proof/job_size.hpp"

namespace proofledger {
namespace {

/// Bytes of memory for one committed transfer: its transaction, results, outcome and previous account versions.
constexpr uint64_t memory_size_per_transaction = 896;
/// The time to finality as a multiple of the cost of a merged child: a full segment, and eight merges of four children.
constexpr int64_t finality_to_child_cost_ratio = 64;

/// Caps each count at the highest one outside the top third, so that faulty producers cannot inflate the sum.
uint64_t sum_thread_counts(std::vector<uint32_t> thread_counts) {
  std::ranges::sort(thread_counts, std::greater());
  uint64_t sum = 0;
  for (const uint32_t count : thread_counts) sum += std::min(count, thread_counts[(thread_counts.size() - 1) / 3]);
  return sum;
}

}  // namespace

uint64_t compute_tail_size_max(const ProducerSettings& settings, const ProofProfile& profile,
                               std::vector<uint32_t> prover_thread_counts) {
  if (settings.unproven_transfers_max != 0) return settings.unproven_transfers_max;
  const uint64_t size_per_thread =
      finality_to_child_cost_ratio * compute_merged_child_cost(profile) / compute_transfer_cost(profile);
  const uint64_t required_size = size_per_thread * sum_thread_counts(std::move(prover_thread_counts));
  const uint64_t size_max = (uint64_t{settings.tail_memory_max_mib} << 20) / memory_size_per_transaction;
  return std::min(std::max(required_size, settings.derived_tail_size_min), size_max);
}

}  // namespace proofledger
