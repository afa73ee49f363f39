#include "ledger/nonce_tree.hpp"

#include <bit>

#include "base/assert.hpp"
#include "ledger/nonce_growth.hpp"
#include "ledger/nonce_node.hpp"

namespace proofledger {
namespace {

using enum NonceNodeKind;
using NodePtr = std::shared_ptr<NonceNode>;

/// Returns the smallest label that covers `first` and `last`.
NonceNodeLabel make_covering_label(Nonce first, Nonce last) {
  const auto level = static_cast<uint8_t>(std::max<uint64_t>(nonce_page_level, std::bit_width(first ^ last)));
  NonceNodeLabel label{.kind = level == nonce_page_level ? page : branch, .level = level};
  label.first = first & ~label.get_offset_mask();
  return label;
}

NonceRange intersect_ranges(NonceRange left, NonceRange right) {
  return {std::max(left.first, right.first), std::min(left.last, right.last)};
}

/// Calls visit(word_index, mask) for the bits of `range`, which overlaps the page with `label`.
template <typename Visitor>
void visit_page_masks(const NonceNodeLabel& label, NonceRange range, const Visitor& visit) {
  const uint64_t first = std::max(range.first, label.first) - label.first;
  const uint64_t last = std::min(range.last, label.get_last()) - label.first;
  for (uint64_t index = first / 64; index <= last / 64; ++index) {
    const uint64_t lower_mask = index == first / 64 ? UINT64_MAX << (first % 64) : UINT64_MAX;
    visit(index, index == last / 64 ? lower_mask & (UINT64_MAX >> (63 - last % 64)) : lower_mask);
  }
}

/// Returns the leaf or omitted node that covers `nonce`, or null.
const NonceNode* find_covering_node(const NonceNode* node, Nonce nonce) {
  while (node != nullptr && node->label.contains(nonce)) {
    if (node->label.kind != branch || node->is_omitted) return node;
    node = node->children[node->label.get_half_index(nonce)].get();
  }
  return nullptr;
}

bool has_omitted_subtree(const NodePtr& node) {
  return node != nullptr && (node->is_omitted || std::ranges::any_of(node->children, has_omitted_subtree));
}

bool has_used_nonce(const NonceNode* node, NonceRange range) {
  while (node != nullptr && node->label.overlaps(range)) {
    const NonceNodeLabel& label = node->label;
    if (label.kind == full || label.is_within(range)) return true;
    PROOFLEDGER_ASSERT(!node->is_omitted, "nonces {} to {} end in an omitted subtree", range.first, range.last);
    if (label.kind == page) {
      uint64_t used_bits = 0;
      visit_page_masks(label, range, [&](size_t index, uint64_t mask) { used_bits |= node->page[index] & mask; });
      return used_bits != 0;
    }
    const size_t first_half = label.get_half_index(std::max(range.first, label.first));
    const size_t last_half = label.get_half_index(std::min(range.last, label.get_last()));
    if (first_half != last_half && has_used_nonce(node->children[0].get(), range)) return true;
    node = node->children[last_half].get();
  }
  return false;
}

/// Returns the page that covers `nonce`, unless a node on its path is shared. Clears the digests on the way.
NonceNode* find_unshared_page(const NodePtr& root, Nonce nonce) {
  for (const NodePtr* slot = &root; slot->use_count() == 1;) {
    NonceNode& node = **slot;
    if (node.label.kind == full || node.is_omitted || !node.label.contains(nonce)) break;
    node.has_digest = false;
    if (node.label.kind == page) return &node;
    slot = &node.children[node.label.get_half_index(nonce)];
  }
  return nullptr;
}

/// Inverts the nonces of a range that are all used or all unused.
class RangeInverter {
 public:
  explicit RangeInverter(uint32_t& leaf_count) : leaf_count_(leaf_count) {}

  /// `slot` is the root or a child, and `range` is within the nonces that belong there.
  void invert_range(NodePtr& slot, NonceRange range) {
    if (slot == nullptr) {
      NonceNodeLabel label = make_covering_label(range.first, range.last);
      if (label.is_within(range)) label.kind = full;
      slot = create_node(label);
      if (label.kind == full) return;
    } else if (!slot->label.contains(range.first) || !slot->label.contains(range.last)) {
      add_parent(slot, range);
    } else if (slot->label.is_within(range)) {
      PROOFLEDGER_ASSERT(slot->label.kind == full, "nonces {} to {} are partly used", range.first, range.last);
      return remove_leaf(slot);
    }
    NonceNode& node = prepare_change(slot);
    if (node.label.kind == page) {
      visit_page_masks(node.label, range, [&](size_t index, uint64_t mask) { node.page[index] ^= mask; });
      if (is_page_uniform(node.page, UINT64_MAX)) node.label.kind = full;
      if (is_page_uniform(node.page, 0)) remove_leaf(slot);
      return;
    }
    bool can_shrink = false;
    for (size_t half = node.label.get_half_index(range.first); half <= node.label.get_half_index(range.last); ++half) {
      NodePtr& child = node.children[half];
      invert_range(child, intersect_ranges(range, node.label.get_half(half)));
      can_shrink |= child == nullptr || child->label.kind == full;
    }
    if (can_shrink) shrink_branch(slot);
  }

 private:
  NodePtr create_node(const NonceNodeLabel& label) {
    if (label.kind != branch) ++leaf_count_;
    return std::make_shared<NonceNode>(NonceNode{.label = label});
  }

  void remove_leaf(NodePtr& slot) {
    --leaf_count_;
    slot.reset();
  }

  /// Puts the node of `slot` under a branch that also covers `range`.
  void add_parent(NodePtr& slot, NonceRange range) {
    const NonceNodeLabel child = slot->label;
    NodePtr parent =
        create_node(make_covering_label(std::min(range.first, child.first), std::max(range.last, child.get_last())));
    parent->children[parent->label.get_half_index(child.first)] = std::move(slot);
    slot = std::move(parent);
  }

  /// Returns the node of `slot` as a page or branch that no other tree shares.
  NonceNode& prepare_change(NodePtr& slot) {
    PROOFLEDGER_ASSERT(!slot->is_omitted, "a change reaches the omitted subtree at nonce {}", slot->label.first);
    if (slot.use_count() > 1) slot = std::make_shared<NonceNode>(*slot);
    NonceNode& node = *slot;
    node.has_digest = false;
    if (node.label.kind != full) return node;
    if (node.label.level == nonce_page_level) {
      node.label.kind = page;
      node.page.fill(UINT64_MAX);
      return node;
    }
    node.label.kind = branch;
    --leaf_count_;
    for (size_t half = 0; half < 2; ++half) {
      node.children[half] =
          create_node({full, static_cast<uint8_t>(node.label.level - 1), node.label.get_half(half).first});
    }
    return node;
  }

  void shrink_branch(NodePtr& slot) {
    auto& [lower, upper] = slot->children;
    if (lower == nullptr || upper == nullptr) {
      NodePtr child = lower != nullptr ? lower : upper;
      slot = std::move(child);
    } else if (slot->are_both_halves_full()) {
      slot->label.kind = full;
      slot->children = {};
      --leaf_count_;
    }
  }

  uint32_t& leaf_count_;
};

class RangeLister {
 public:
  RangeLister(Nonce first_nonce, size_t range_count_max)
      : first_nonce_(first_nonce), range_count_max_(range_count_max) {}

  void list_subtree(const NonceNode& node) {
    const std::vector<NonceRange>& omitted = listing_.omitted_ranges;
    if (node.label.get_last() < first_nonce_ || (!omitted.empty() && omitted.back().last == UINT64_MAX)) return;
    const NonceRange covered{std::max(node.label.first, first_nonce_), node.label.get_last()};
    if (node.is_omitted || (is_truncated_ && node.label.level <= omitted_level_max))
      return append_omitted_range(covered);
    if (node.label.kind == full) return append_used_range(covered, covered.last);
    if (node.label.kind == branch) {
      for (const NodePtr& child : node.children) list_subtree(*child);
      return;
    }
    visit_page_masks(node.label, covered, [&](size_t index, uint64_t mask) {
      for (uint64_t word = node.page[index] & mask; word != 0 && !is_truncated_;) {
        const int offset = std::countr_zero(word);
        const Nonce first = node.label.first + 64 * index + offset;
        append_used_range({first, first + std::countr_one(word >> offset) - 1}, covered.last);
        // The carry clears the lowest run of ones.
        word &= word + (uint64_t{1} << offset);
      }
    });
  }

  NonceTree::Listing take_listing() && { return std::move(listing_); }

 private:
  /// A truncated listing still shows the unused nonces between subtrees of this level, so that clients can take them.
  static constexpr uint8_t omitted_level_max = 48;

  static void append_range(std::vector<NonceRange>& ranges, NonceRange range) {
    if (!ranges.empty() && ranges.back().last + 1 == range.first) {
      ranges.back().last = range.last;
    } else {
      ranges.push_back(range);
    }
  }

  void append_omitted_range(NonceRange range) {
    if (listing_.omitted_ranges.size() >= range_count_max_) range.last = UINT64_MAX;
    append_range(listing_.omitted_ranges, range);
  }

  void append_used_range(NonceRange range, Nonce leaf_last) {
    append_range(listing_.used_ranges, range);
    if (listing_.used_ranges.size() <= range_count_max_) return;
    listing_.used_ranges.pop_back();
    append_omitted_range({range.first, leaf_last});
    is_truncated_ = true;
  }

  Nonce first_nonce_;
  size_t range_count_max_;
  NonceTree::Listing listing_;
  bool is_truncated_ = false;
};

}  // namespace

NonceNode* NonceTree::PageCache::find_page(Nonce nonce) const {
  NonceNode* node = slots_ ? get_slot(nonce) : nullptr;
  return node != nullptr && node->label.contains(nonce) ? node : nullptr;
}

void NonceTree::PageCache::add_page(NonceNode& node) {
  if (!slots_ && ++miss_count_ >= miss_count_min) slots_ = std::make_unique<Slots>();
  if (slots_) get_slot(node.label.first) = &node;
}

void NonceTree::PageCache::remove_page(Nonce nonce) {
  if (slots_) get_slot(nonce) = nullptr;
}

bool NonceTree::is_complete() const {
  return !has_omitted_subtree(root_);
}

bool NonceTree::is_nonce_revealed(Nonce nonce) const {
  const NonceNode* node = find_covering_node(root_.get(), nonce);
  return node == nullptr || !node->is_omitted;
}

bool NonceTree::is_any_nonce_used(NonceRange range) const {
  if (range.first != range.last) return has_used_nonce(root_.get(), range);
  if (const NonceNode* node = cache_.find_page(range.first)) {
    return (node->page[(range.first - node->label.first) / 64] >> (range.first % 64) & 1) != 0;
  }
  return has_used_nonce(find_covering_node(root_.get(), range.first), range);
}

std::optional<Nonce> NonceTree::find_lowest_unused_nonce() const {
  // All nonces below `lowest` are used.
  Nonce lowest = 0;
  for (const NonceNode* node = root_.get(); node != nullptr && node->label.first == lowest;) {
    if (node->is_omitted) return std::nullopt;
    if (node->label.kind == full) return node->label.get_last() + 1;
    if (node->label.kind == page) {
      const auto* word = std::ranges::find_if(node->page, [](uint64_t bits) { return bits != UINT64_MAX; });
      return lowest + 64 * (word - node->page.begin()) + std::countr_one(*word);
    }
    const NonceNodeLabel& lower = node->children[0]->label;
    const bool is_lower_skipped = lower.kind == full && lower.first == lowest;
    if (is_lower_skipped) lowest = lower.get_last() + 1;
    node = node->children[is_lower_skipped ? 1 : 0].get();
  }
  return lowest;
}

bool NonceTree::can_insert_nonces(NonceRange range) const {
  return leaf_count_ < (is_range_wide(range) ? large_tree_leaf_count : nonce_leaf_count_max) || fits_full_tree(range);
}

bool NonceTree::fits_full_tree(NonceRange range) const {
  const NonceNode* node = find_covering_node(root_.get(), range.first);
  return (node != nullptr && node->label.contains(range.last)) || find_lowest_unused_nonce() == range.first;
}

bool NonceTree::try_insert_in_page(Nonce nonce) {
  NonceNode* node = cache_.find_page(nonce);
  if (node == nullptr) {
    node = find_unshared_page(root_, nonce);
    if (node == nullptr) return false;
    cache_.add_page(*node);
  }
  uint64_t& word = node->page[(nonce - node->label.first) / 64];
  const uint64_t old_word = std::exchange(word, word | (uint64_t{1} << (nonce % 64)));
  if (word != UINT64_MAX || !is_page_uniform(node->page, UINT64_MAX)) return true;
  word = old_word;
  return false;
}

void NonceTree::insert_nonces(NonceRange range) {
  if (range.first == range.last && try_insert_in_page(range.first)) return;
  // An insertion frees no page outside its range, and shares no node.
  range.first == range.last ? cache_.remove_page(range.first) : cache_.clear();
  RangeInverter(leaf_count_).invert_range(root_, range);
}

void NonceTree::erase_nonces(NonceRange range) {
  cache_.clear();
  RangeInverter(leaf_count_).invert_range(root_, range);
}

NonceTree::Listing NonceTree::list_ranges(Nonce first_nonce, size_t range_count_max) const {
  RangeLister lister(first_nonce, range_count_max);
  if (root_ != nullptr) lister.list_subtree(*root_);
  return std::move(lister).take_listing();
}

}  // namespace proofledger
