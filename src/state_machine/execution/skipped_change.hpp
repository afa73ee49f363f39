#pragma once

#include "execution/pipeline.hpp"

namespace proofledger {

/// Returns true if the certified chain skipped the membership change that `block` applied here. `final_header` is that
/// of the block, and `certified_block` is the block or a descendant in its epoch. Each is null if unknown.
inline bool is_change_skipped(const TailBlock& block, const BlockHeader* final_header,
                              const BlockReference* certified_block) {
  if (final_header != nullptr) return final_header->next_membership_hash == block.executed->membership->hash;
  if (certified_block == nullptr) return false;
  // An applied change would have ended the epoch.
  if (certified_block->height > block.get_key().height) return true;
  return block.committed && hash_header(block.committed->header) != certified_block->header_hash;
}

}  // namespace proofledger
