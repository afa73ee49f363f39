#pragma once

#include <deque>

#include "recovery/recovery_context.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Reports what the heartbeats of all live holders, this one included, say about the copies of final blocks.
class HolderMonitor {
 public:
  explicit HolderMonitor(const RecoveryContext& context);

  /// Returns true if `delta` removes the last live copy of a final block, or one of its last block_copy_count_min while
  /// a holder that stays is offline or lacks history. Only members serve blocks to each other, so those copies would be
  /// lost. A block that a holder has pruned must keep `pruned_copy_count_min` copies, counting one new archive.
  bool removes_needed_copies(const MembershipDelta& delta, uint32_t pruned_copy_count_min) const;
  void add_status(NodeStatus& status) const;

 private:
  void add_copy_counts(NodeStatus& status) const;

  const RecoveryContext& context_;
  /// The own finalized height in each of the last seconds, oldest first.
  std::deque<Height> sampled_heights_;
};

}  // namespace proofledger
