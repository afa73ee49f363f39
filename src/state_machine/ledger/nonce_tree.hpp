#pragma once

// The used nonces of an account with many gaps: a path-compressed binary Merkle trie whose leaves are bitmap pages and
// fully used blocks. Each set has exactly one trie. docs/internals/ledger.md defines the nodes, their hashes and the
// encoding.

#include <functional>
#include <memory>

#include "ledger/account.hpp"

namespace proofledger {

/// A page covers 2^9 nonces.
inline constexpr uint8_t nonce_page_level = 9;
/// Bounds the state of one account. It allows any order within a window of 33 million nonces.
inline constexpr uint32_t nonce_leaf_count_max = 65536;

struct NonceNode;

/// Copies share their nodes until one changes, so all copies must stay on one thread. A decoded tree may omit subtrees;
/// the functions that take a range then require is_nonce_revealed() for both of its ends.
class NonceTree {
 public:
  /// Fails with "nonce_tree_invalid" unless `bytes` are a well-formed tree that has a used nonce.
  static Result<NonceTree> decode_nodes(ByteSpan bytes);
  /// Replaces each subtree that overlaps none of `revealed_ranges` with its digest. The tree must not be empty.
  Bytes encode_nodes(std::vector<NonceRange> revealed_ranges) const;
  /// Rehashes only the nodes that changed since the last call. The tree must not be empty.
  Hash compute_root() const;

  bool is_empty() const { return root_ == nullptr; }
  /// Returns true if no subtree is omitted.
  bool is_complete() const;
  bool is_nonce_revealed(Nonce nonce) const;
  bool is_any_nonce_used(NonceRange range) const;
  /// Returns nothing if it is in an omitted subtree.
  std::optional<Nonce> find_lowest_unused_nonce() const;
  uint32_t get_leaf_count() const { return leaf_count_; }
  /// Returns true if the unused `range` is in an existing page or starts at the lowest unused nonce.
  bool fits_full_tree(NonceRange range) const;
  /// Returns false if the tree is full, or large while `range` is wide, unless fits_full_tree() holds.
  bool can_insert_nonces(NonceRange range) const;

  /// `range` must be unused.
  void insert_nonces(NonceRange range);
  /// `range` must be used.
  void erase_nonces(NonceRange range);

  struct Listing {
    /// Both are ascending, and neither has adjacent ranges.
    std::vector<NonceRange> used_ranges;
    std::vector<NonceRange> omitted_ranges;
  };
  /// Lists the nonces from `first_nonce` on. After `range_count_max` used ranges, it lists subtrees as omitted.
  Listing list_ranges(Nonce first_nonce, size_t range_count_max) const;

 private:
  /// The pages of recent insertions, as long as no node on their paths is shared or has a digest. Most nonces of a busy
  /// account then need no descent. A copy shares the nodes, and so clears both sides.
  class PageCache {
   public:
    PageCache() = default;
    // NOLINTNEXTLINE(bugprone-copy-constructor-mutates-argument): the original's pages become shared too.
    PageCache(const PageCache& other) noexcept { other.clear(); }
    // NOLINTNEXTLINE(performance-unnecessary-value-param): the copy clears the original.
    PageCache& operator=(PageCache /*other*/) noexcept {
      clear();
      return *this;
    }

    NonceNode* find_page(Nonce nonce) const;
    void add_page(NonceNode& node);
    void remove_page(Nonce nonce);
    void clear() const noexcept {
      slots_.reset();
      miss_count_ = 0;
    }

   private:
    /// Covers the nonces of a full block from one sender.
    static constexpr size_t slot_count = 128;
    /// A tree with fewer insertions since the last clear() allocates no slots.
    static constexpr uint32_t miss_count_min = 256;
    using Slots = std::array<NonceNode*, slot_count>;

    NonceNode*& get_slot(Nonce nonce) const { return (*slots_)[(nonce >> nonce_page_level) % slot_count]; }

    mutable std::unique_ptr<Slots> slots_;
    mutable uint32_t miss_count_ = 0;
  };

  /// Returns false, and leaves the nonces unchanged, if the insertion changes the tree's shape or a shared node.
  bool try_insert_in_page(Nonce nonce);

  std::shared_ptr<NonceNode> root_;
  PageCache cache_;
  /// Includes those of omitted subtrees.
  uint32_t leaf_count_ = 0;
};

}  // namespace proofledger
