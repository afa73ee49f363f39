#pragma once

#include "execution/pipeline.hpp"

namespace proofledger {

/// Returns true if `block` ends its epoch, and the next one is later than `epoch`.
inline bool awaits_next_epoch(const ExecutedBlock& block, Epoch epoch) {
  return block.next_membership->membership.epoch > epoch;
}

/// Returns true if the executed tip ends `epoch`. No block follows it until the next epoch has started.
inline bool is_epoch_ending(const Pipeline& pipeline, Epoch epoch) {
  const Height height = pipeline.get_executed_height();
  return height > pipeline.get_finalized_height() && awaits_next_epoch(*pipeline.get_block(height).executed, epoch);
}

}  // namespace proofledger
