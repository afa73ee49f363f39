#pragma once

#include "ordering/block_tree.hpp"

namespace proofledger {

/// Measures, for each leader, by how many bytes the abandoned blocks that were stored in its views exceed the blocks
/// that were finalized since. See journal/decisions/faults/abandoned-forks.md.
class ForkMeter {
 public:
  /// Charges the following blocks to `leader_index`. Clears its usage if each of the last `faulty_count_max` views
  /// finalized nothing, so that the limit cannot halt the chain. Consecutive faulty leaders cause one such view too
  /// few.
  void start_view(uint32_t leader_index, size_t faulty_count_max);
  void record_stored(const OrderedBlock& block);
  void record_finalized(const OrderedBlock& block);
  /// Checks the current leader. Counts its stored blocks that are not on the chain of `tree` as abandoned.
  bool exceeds_size(const BlockTree& tree, uint64_t size_max);

 private:
  struct LeaderUsage {
    /// The stored blocks that are neither finalized nor counted as abandoned, and the sum of their sizes.
    std::map<BlockKey, uint64_t> pending_sizes;
    uint64_t pending_size = 0;
    uint64_t abandoned_size = 0;
  };

  std::map<uint32_t, LeaderUsage> usage_by_leader_;
  /// Nothing before the first view.
  std::optional<uint32_t> leader_index_;
  /// The views that have started since the last finalized block.
  size_t stalled_view_count_ = 0;
};

}  // namespace proofledger
