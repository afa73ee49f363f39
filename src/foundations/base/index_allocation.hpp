#pragma once

#include <cstdint>

namespace proofledger {

/// Returns the first index from `next_index` on for which `is_used` is false, and advances `next_index` past it. The
/// counter wraps around, and a long-lived user may then still have one of its values.
uint32_t allocate_index(uint32_t& next_index, const auto& is_used) {
  while (is_used(next_index)) ++next_index;
  return next_index++;
}

}  // namespace proofledger
