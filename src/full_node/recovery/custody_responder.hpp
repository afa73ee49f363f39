#pragma once

#include "recovery/block_inventory.hpp"
#include "recovery/recovery_context.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Answers other holders' custody checks from the disk, and has the blocks that it lacks for one repaired.
class CustodyResponder {
 public:
  CustodyResponder(const RecoveryContext& context, BlockInventory& inventory);

  /// Drops the check if the holder has too many outstanding. Fails with "challenge_invalid".
  Status handle_check(uint32_t sender_index, CustodyCheck check);
  void add_status(NodeStatus& status) const;

 private:
  const RecoveryContext& context_;
  BlockInventory& inventory_;
  JobQueue& queue_;
  /// For each holder, the number of its checks in queue_.
  std::vector<uint32_t> check_counts_;
  uint64_t unanswerable_count_ = 0;
};

}  // namespace proofledger
