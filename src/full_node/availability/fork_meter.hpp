#pragma once

#include "ordering/block_tree.hpp"

namespace proofledger {

/// Measures by how many bytes the stored blocks that were abandoned exceed the blocks that were finalized since. See
/// journal/abandoned-forks.md.
class ForkMeter {
 public:
  void record_stored(const OrderedBlock& block);
  void record_finalized(const OrderedBlock& block);
  /// Counts the stored blocks that are not on the chain of `tree` as abandoned.
  bool exceeds_size(const BlockTree& tree, uint64_t size_max);

 private:
  /// The stored blocks that are neither finalized nor counted as abandoned, and the sum of their sizes.
  std::map<BlockKey, uint64_t> pending_sizes_;
  uint64_t pending_size_ = 0;
  uint64_t abandoned_size_ = 0;
};

}  // namespace proofledger
