#pragma once

#include "ledger/segment.hpp"

namespace proofledger {

/// Like split_witness(), for parts of `segment_sizes` transactions. These are positive, and add up to those of
/// `witness`.
Result<std::vector<SegmentWitness>> split_witness_by_sizes(const ChainContext& chain, const SegmentWitness& witness,
                                                           std::span<const uint32_t> segment_sizes);

/// Returns `segment_count` sizes that differ by at most 1 and add up to `transaction_count`.
std::vector<uint32_t> divide_evenly(size_t transaction_count, uint32_t segment_count);

}  // namespace proofledger
