#include "ledger/partial_tree.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace proofledger {
namespace {

/// Moves `cursor` forward to the offset of `index` in `indexes`, and returns it. A segment needs one in at most
/// about 32 nodes of a level, so this is faster than a binary search.
size_t advance_cursor(std::span<const uint32_t> indexes, uint32_t index, size_t& cursor) {
  cursor = std::ranges::find(indexes.subspan(cursor), index) - indexes.begin();
  PROOFLEDGER_ASSERT(cursor < indexes.size(), "the partial tree lacks node {}", index);
  return cursor;
}

}  // namespace

const Hash& PartialTree::Level::get_node(uint32_t index, size_t& cursor) const {
  return nodes[advance_cursor(indexes, index, cursor)];
}

void PartialTree::Level::set_node(uint32_t index, size_t& cursor, const Hash& node) {
  if (!indexes.empty() && index <= indexes.back()) {
    nodes[advance_cursor(indexes, index, cursor)] = node;
  } else {
    indexes.push_back(index);
    nodes.push_back(node);
  }
}

std::optional<PartialTree> PartialTree::create(const MerkleMultiproof& proof) {
  if (list_sibling_positions(proof.leaf_count, proof.indexes).size() != proof.siblings.size()) return std::nullopt;
  PartialTree tree;
  tree.leaf_count_ = proof.leaf_count;
  tree.update_paths(proof.indexes, proof.leaves, proof.siblings);
  return tree;
}

void PartialTree::update_leaves(std::span<const uint32_t> indexes, std::span<const Hash> leaves) {
  if (!indexes.empty()) leaf_count_ = std::max(leaf_count_, size_t{indexes.back()} + 1);
  update_paths(indexes, leaves, {});
}

void PartialTree::update_paths(std::span<const uint32_t> leaf_indexes, std::span<const Hash> leaves,
                               std::span<const Hash> siblings) {
  std::vector<uint32_t> indexes(leaf_indexes.begin(), leaf_indexes.end());
  std::vector<Hash> nodes(leaves.begin(), leaves.end());
  std::vector<Hash> children;
  size_t sibling_offset = 0;
  for (size_t width = leaf_count_, level_index = 0;; width = (width + 1) / 2, ++level_index) {
    Level& level = levels_[level_index];
    size_t parent_count = 0;
    size_t cursor = 0;
    children.clear();
    for (size_t offset = 0; offset < indexes.size();) {
      const uint32_t parent = indexes[offset] / 2;
      for (const uint32_t child : {2 * parent, (2 * parent) + 1}) {
        if (offset < indexes.size() && indexes[offset] == child) {
          level.set_node(child, cursor, children.emplace_back(nodes[offset++]));
        } else if (child < width && !siblings.empty()) {
          level.set_node(child, cursor, children.emplace_back(siblings[sibling_offset++]));
        } else if (child < width) {
          children.push_back(level.get_node(child, cursor));
        }
      }
      indexes[parent_count++] = parent;
    }
    if (width <= 1) return;
    indexes.resize(parent_count);
    nodes.resize(parent_count);
    hash_merkle_level(children, nodes);
  }
}

std::vector<Hash> PartialTree::create_multiproof(std::span<const uint32_t> indexes) const {
  const std::vector<MerklePosition> positions = list_sibling_positions(leaf_count_, indexes);
  std::vector<Hash> siblings;
  siblings.reserve(positions.size());
  std::array<size_t, std::tuple_size_v<decltype(levels_)>> cursors{};
  for (const auto [level, index] : positions) siblings.push_back(levels_[level].get_node(index, cursors[level]));
  return siblings;
}

}  // namespace proofledger
