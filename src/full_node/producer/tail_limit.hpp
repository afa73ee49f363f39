#pragma once

#include <vector>

#include "chain/genesis.hpp"
#include "producer/settings.hpp"

namespace proofledger {

/// Returns the most transactions that the tail may hold. `prover_thread_counts` has the thread count that each leader
/// candidate reports; without any, the result is the lowest limit under `settings`. See
/// journal/decisions/proving/tail-limit.md.
uint64_t compute_tail_size_max(const ProducerSettings& settings, const ProofProfile& profile = {},
                               std::vector<uint32_t> prover_thread_counts = {});
/// Likewise, the highest resource weight. It is at least compute_tail_size_max().
uint64_t compute_tail_weight_max(const ProducerSettings& settings, const ProofProfile& profile = {},
                                 std::vector<uint32_t> prover_thread_counts = {});

}  // namespace proofledger
