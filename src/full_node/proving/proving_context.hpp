#pragma once

#include "execution/pipeline.hpp"
#include "proving/proof_pool.hpp"
#include "proving/prover_pool.hpp"

namespace proofledger {

inline constexpr Duration rewind_wait_max = 600ms;

/// What the parts of the proving pipeline share.
struct ProvingContext {
  const HolderContext& holder;
  const CostModel& costs;
  Pipeline& pipeline;
  ProverPool& provers;
  ProofPool& proofs;
  /// Of the highest stored finality certificate. During a replay it is far above the pipeline's finalized height.
  Height final_height = 0;

  /// Returns the height up to which the executed blocks are final, and so need no proof.
  Height get_settled_height() const {
    return std::max(pipeline.get_finalized_height(), std::min(final_height, pipeline.get_executed_height()));
  }

  void record_step(std::string_view name, TimePoint start_time) const {
    provers.get_timer().record_step(name, start_time);
  }

  /// `height` is that of a block in the tail.
  const Block& get_block(Height height) const { return *pipeline.get_block(height).ordered->block; }

  /// Returns how much the weight of `range` exceeds its size. All costs of proving are in units of weight.
  uint16_t get_extra_weight(Height height, const ProofRange& range) const {
    if (has_unit_weights(height)) return 0;
    const auto transactions = std::span(get_block(height).transactions).subspan(range.begin, range.get_size());
    return static_cast<uint16_t>(sum_weights(transactions) - range.get_size());
  }
  uint32_t get_range_weight(Height height, const ProofRange& range) const {
    return range.get_size() + get_extra_weight(height, range);
  }

  /// Returns the shortest prefix of `range` that has `weight`, or all of it.
  ProofRange select_prefix(Height height, const ProofRange& range, uint64_t weight) const {
    if (has_unit_weights(height))
      return {range.begin, static_cast<uint32_t>(std::min<uint64_t>(range.end, range.begin + weight))};
    const std::vector<Transaction>& transactions = get_block(height).transactions;
    ProofRange prefix{range.begin, range.begin};
    for (uint64_t sum = 0; prefix.end < range.end && sum < weight; ++prefix.end)
      sum += get_weight(transactions[prefix.end]);
    return prefix;
  }

  bool has_unit_weights(Height height) const {
    return pipeline.get_block(height).ordered->weight <= get_block(height).transactions.size();
  }

  /// Producers commit all leased blocks, and a repeat moves its lessee's state tree back. Returns true if, with a lease
  /// of the block at `height`, that takes at most rewind_wait_max, or if segments take longer anyway.
  bool is_within_rewind_limit(Height height, Height proven_height) const {
    const uint64_t count = pipeline.count_transactions(height - 1) - pipeline.count_transactions(proven_height);
    // Followers judge the leader by this limit, so it must not depend on a local measurement.
    return RewindCostMeter::cost_min * static_cast<int64_t>(count) <= rewind_wait_max ||
           costs.estimate_segment(costs.get_segment_size()) > rewind_wait_max;
  }

  /// Returns true if `height` is executed and in the current epoch.
  bool is_provable(Height height) const {
    return height > holder.chain->base_header.height && height <= pipeline.get_executed_height();
  }
};

}  // namespace proofledger
