#pragma once

// The limits on how fast nonce trees grow. See journal/decisions/ledger/nonce-tree.md.

#include <bit>

#include "ledger/nonce_tree.hpp"

namespace proofledger {

/// An account with this many leaves may cancel a wide range only from its lowest unused nonce.
inline constexpr uint32_t large_tree_leaf_count = 1024;
/// A hot key may grow its account's tree to this size, which holds every page of the drafts twice. The signers have the
/// other leaves to revoke it.
inline constexpr uint32_t hot_key_leaf_count_max = nonce_leaf_count_max / 4;
inline constexpr uint64_t narrow_range_size_max = 2048;

/// Returns false if `range` is short, or exactly one node. It then adds at most 4 leaves, and otherwise up to 110.
constexpr bool is_range_wide(NonceRange range) {
  const uint64_t last_offset = range.last - range.first;
  const bool is_one_node = (last_offset & (last_offset + 1)) == 0 && (range.first & last_offset) == 0;
  return last_offset >= narrow_range_size_max && !is_one_node;
}

/// Returns about the most full nodes that `range` takes in a tree.
constexpr uint32_t estimate_full_node_count(NonceRange range) {
  return 2 * static_cast<uint32_t>(std::bit_width((range.last - range.first) >> nonce_page_level));
}

/// Splits `range` into ascending ranges, none of which is wide.
inline std::vector<NonceRange> split_wide_range(NonceRange range) {
  std::vector<NonceRange> parts;
  while (is_range_wide(range)) {
    const int level = std::countr_zero(range.first | std::bit_floor(range.last - range.first));
    parts.push_back({range.first, range.first | (std::max(uint64_t{1} << level, narrow_range_size_max) - 1)});
    range.first = parts.back().last + 1;
  }
  parts.push_back(range);
  return parts;
}

}  // namespace proofledger
