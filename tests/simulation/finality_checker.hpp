#pragma once

#include <map>

#include "chain/block_descriptor.hpp"
#include "chain/genesis.hpp"
#include "simulator/simulator.hpp"

namespace proofledger {

/// Checks that no block relies on finality that does not exist yet.
class FinalityChecker {
 public:
  explicit FinalityChecker(const Genesis& genesis);

  /// `account_count` is that after the block.
  void add_final_block(const BlockDescriptor& descriptor, uint32_t account_count);
  /// Remembers the block of a BlockOrder that the final blocks do not justify.
  void observe_order(const SentMessage& message);
  bool has_unjustified_blocks() const { return !unjustified_blocks_.empty(); }
  /// `message` is from an honest holder, and add_final_block() has had its final blocks.
  void check_attestations(const SentMessage& message) const;

 private:
  bool is_justified(const BlockDescriptor& descriptor) const;

  const uint64_t lag_max_ms_;
  BlockDescriptor final_descriptor_{.rules_version = RulesVersion::version_1};
  uint32_t final_account_count_;
  uint64_t final_active_time_max_ms_ = 0;
  std::map<BlockKey, BlockDescriptor> unjustified_blocks_;
};

}  // namespace proofledger
