#pragma once

#include <deque>

#include "recovery/block_inventory.hpp"
#include "recovery/custody_checker.hpp"
#include "runtime/node.hpp"

namespace proofledger {

/// Periodically checks the other holders for a random final block, and counts its copies.
class CopyCounter {
 public:
  /// With an `interval` of zero it sends no checks.
  CopyCounter(const RecoveryContext& context, BlockInventory& inventory, JobQueue& queue, Duration interval);

  CustodyChecker& get_checker() { return checker_; }
  const CustodyChecker& get_checker() const { return checker_; }
  void add_status(NodeStatus& status) const;

 private:
  void sample_block();
  void handle_report(const CustodyChecker::Report& report, uint64_t claimed_count);

  const RecoveryContext& context_;
  BlockInventory& inventory_;
  CustodyChecker checker_;
  bool is_active_ = false;
  /// The indexed height one interval ago, which every healthy holder has reached by now.
  Height settled_height_ = 0;
  /// Of the latest samples, oldest first.
  std::deque<uint64_t> copy_counts_;
  /// How many of the first block_copy_count_min claimed copies the last sample did not prove.
  uint64_t shortfall_count_ = 0;
  uint64_t sample_count_ = 0;
};

}  // namespace proofledger
