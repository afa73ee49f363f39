#pragma once

#include "proving/proving_context.hpp"

namespace proofledger {

/// Merges the range proofs of a block into the block's proof. If two ranges do not meet in the same checkpoint, it
/// computes the true one and drops the proofs that contradict it.
class BlockMerger {
 public:
  explicit BlockMerger(const ProvingContext& context) : context_(context) {}

  /// `pieces` cover the executed block in order. Does nothing while an earlier call for the block is in progress.
  void merge_block(const BlockKey& key, const std::vector<const Proof*>& pieces);
  /// Cancels the merges of blocks that were dropped, or are proven up to `proven_height`.
  void update(Height proven_height);

 private:
  void resolve_conflict(const BlockKey& key, uint32_t transaction_index);

  const ProvingContext& context_;
  std::map<BlockKey, TaskId> tasks_;
};

}  // namespace proofledger
