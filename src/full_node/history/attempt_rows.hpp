#pragma once

// The rows of the outcome index that locate attempts: one for each slot that a batch of blocks used.

#include <functional>

#include "history/nonce_rows.hpp"

namespace proofledger {

struct SlotRow {
  SlotPrefix slot;
  Height last_height = 0;
  /// Their offsets are state indexes.
  std::vector<PageEntry> entries;
};

/// Calls `on_row` by ascending slot. `blocks` are at most 65,536 consecutive blocks.
void build_slot_rows(std::span<const BlockSummaryPtr> blocks, const std::function<void(const SlotRow&)>& on_row);

}  // namespace proofledger
