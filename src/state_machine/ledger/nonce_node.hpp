#pragma once

// The node type of NonceTree, which only its implementation files include.

#include "ledger/nonce_tree.hpp"

namespace proofledger {

enum class NonceNodeKind : uint8_t {
  /// All nonces are used.
  full,
  /// Has nonce_page_level, and both used and unused nonces.
  page,
  /// Has a used nonce in each half, and an unused one. A child is the smallest node that covers its half's used nonces.
  branch
};
constexpr NonceNodeKind get_last_enumerator(NonceNodeKind) {
  return NonceNodeKind::branch;
}

/// Says which node covers the 2^level nonces from `first`, a multiple of 2^level.
struct NonceNodeLabel {
  NonceNodeKind kind = NonceNodeKind::page;
  uint8_t level = nonce_page_level;
  Nonce first = 0;

  Nonce get_offset_mask() const { return UINT64_MAX >> (64 - level); }
  Nonce get_last() const { return first | get_offset_mask(); }
  bool contains(Nonce nonce) const { return (nonce & ~get_offset_mask()) == first; }
  bool overlaps(NonceRange range) const { return range.first <= get_last() && range.last >= first; }
  bool is_within(NonceRange range) const { return range.first <= first && range.last >= get_last(); }
  /// Returns 0 for the lower half and 1 for the upper.
  size_t get_half_index(Nonce nonce) const { return (nonce >> (level - 1)) & 1; }
  NonceRange get_half(size_t index) const {
    const Nonce half_first = first + (Nonce{index} << (level - 1));
    return {half_first, half_first + get_offset_mask() / 2};
  }
};

/// Bit i % 64 of word i / 64 is set if the nonce at offset i is used.
using NoncePage = std::array<uint64_t, (size_t{1} << nonce_page_level) / 64>;

inline bool is_page_uniform(const NoncePage& page, uint64_t word) {
  uint64_t difference = 0;
  for (const uint64_t page_word : page) difference |= page_word ^ word;
  return difference == 0;
}

struct NonceNode {
  NonceNodeLabel label;
  /// An omitted node has only its label and digest. A full node is never omitted.
  bool is_omitted = false;
  bool has_digest = false;
  std::array<std::shared_ptr<NonceNode>, 2> children;
  NoncePage page{};
  Hash digest;

  /// For a branch.
  bool are_both_halves_full() const {
    return std::ranges::all_of(children, [this](const auto& child) {
      return child->label.kind == NonceNodeKind::full && child->label.level == label.level - 1;
    });
  }
};

}  // namespace proofledger
