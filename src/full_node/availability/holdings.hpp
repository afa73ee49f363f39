#pragma once

// The one interpretation of a HolderStatus as the blocks that its sender can serve.

#include <algorithm>

#include "availability/messages.hpp"

namespace proofledger {

/// A faulty holder's ranges may overlap or be empty.
inline std::vector<HeightRange> list_held_ranges(const HolderStatus& status) {
  std::vector<HeightRange> ranges = status.history.stored_ranges;
  ranges.push_back({status.history.finalized_height + 1, status.durable_height + 1});
  return ranges;
}

inline bool holds_block(const HolderStatus& status, Height height) {
  return std::ranges::any_of(list_held_ranges(status),
                             [&](const HeightRange& range) { return range.begin <= height && height < range.end; });
}

}  // namespace proofledger
