#include "crypto/merkle.hpp"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/assert.hpp"

namespace proofledger {
namespace {

ByteSpan get_node_bytes(std::span<const Hash> nodes) {
  return {reinterpret_cast<const uint8_t*>(nodes.data()), nodes.size_bytes()};
}

/// Returns the level above `nodes`.
std::vector<Hash> compute_parents(std::span<const Hash> nodes) {
  std::vector<Hash> parents((nodes.size() + 1) / 2);
  hash_merkle_level(nodes, parents);
  return parents;
}

bool are_indexes_valid(std::span<const uint32_t> indexes, size_t leaf_count) {
  return !indexes.empty() && indexes.back() < leaf_count &&
         std::ranges::adjacent_find(indexes, std::greater_equal()) == indexes.end();
}

/// Calls visit(index, is_known) from left to right for the children of every parent of the known nodes `indexes`, on a
/// level of `width` nodes. Then replaces `indexes` with the indexes of those parents.
template <typename Visitor>
void visit_level(std::vector<uint32_t>& indexes, size_t width, const Visitor& visit) {
  size_t parent_count = 0;
  for (size_t offset = 0; offset < indexes.size();) {
    const uint32_t parent = indexes[offset] / 2;
    for (const uint32_t child : {2 * parent, 2 * parent + 1}) {
      const bool is_known = offset < indexes.size() && indexes[offset] == child;
      if (is_known) ++offset;
      if (child < width) visit(child, is_known);
    }
    indexes[parent_count++] = parent;
  }
  indexes.resize(parent_count);
}

/// Computes the root, and passes every node below it that the proof determines to observe(level, index, node).
template <typename Observer>
std::optional<Hash> fold_multiproof(const MerkleMultiproof& proof, const Observer& observe) {
  if (proof.indexes.size() != proof.leaves.size() || !are_indexes_valid(proof.indexes, proof.leaf_count)) return {};
  std::vector<uint32_t> indexes(proof.indexes.begin(), proof.indexes.end());
  std::vector<Hash> nodes(proof.leaves.begin(), proof.leaves.end());
  std::vector<Hash> children;
  size_t sibling_count = 0;
  for (size_t width = proof.leaf_count, level = 0; width > 1; width = (width + 1) / 2, ++level) {
    size_t known_count = 0;
    children.clear();
    visit_level(indexes, width, [&](uint32_t index, bool is_known) {
      if (!is_known && sibling_count++ >= proof.siblings.size()) return;
      children.push_back(is_known ? nodes[known_count++] : proof.siblings[sibling_count - 1]);
      observe(level, index, children.back());
    });
    if (sibling_count > proof.siblings.size()) return {};
    nodes = compute_parents(children);
  }
  if (sibling_count != proof.siblings.size()) return {};
  return nodes.front();
}

}  // namespace

void hash_merkle_level(std::span<const Hash> nodes, std::span<Hash> parents) {
  PROOFLEDGER_ASSERT(parents.size() == (nodes.size() + 1) / 2, "{} nodes, {} parents", nodes.size(), parents.size());
  const size_t pair_count = nodes.size() / 2;
  hash_contiguous(merkle_node_domain, get_node_bytes(nodes.first(2 * pair_count)), parents.first(pair_count));
  if (nodes.size() % 2 != 0) parents.back() = nodes.back();
}

std::vector<MerklePosition> list_sibling_positions(size_t leaf_count, std::span<const uint32_t> indexes) {
  PROOFLEDGER_ASSERT(indexes.empty() || are_indexes_valid(indexes, leaf_count),
                     "{} indexes are not strictly ascending below {}", indexes.size(), leaf_count);
  std::vector<uint32_t> known_indexes(indexes.begin(), indexes.end());
  std::vector<MerklePosition> positions;
  uint32_t level = 0;
  for (size_t width = leaf_count; width > 1; width = (width + 1) / 2, ++level) {
    visit_level(known_indexes, width, [&](uint32_t index, bool is_known) {
      if (!is_known) positions.push_back({level, index});
    });
  }
  return positions;
}

bool MerkleFrontier::is_well_formed() const {
  return subtree_roots.size() == static_cast<size_t>(std::popcount(leaf_count));
}

void MerkleFrontier::append(std::span<const Hash> leaves) {
  PROOFLEDGER_ASSERT(is_well_formed() && leaves.size() <= std::numeric_limits<uint32_t>::max() - leaf_count,
                     "leaf_count {}, {} subtree roots, {} new leaves", leaf_count, subtree_roots.size(), leaves.size());
  std::vector<Hash> nodes(leaves.begin(), leaves.end());
  std::vector<Hash> new_roots;
  for (uint32_t width = leaf_count; !nodes.empty(); width /= 2) {
    if (width % 2 != 0) {
      nodes.insert(nodes.begin(), subtree_roots.back());
      subtree_roots.pop_back();
    }
    if (nodes.size() % 2 != 0) {
      new_roots.push_back(nodes.back());
      nodes.pop_back();
    }
    nodes = compute_parents(nodes);
  }
  subtree_roots.insert(subtree_roots.end(), new_roots.rbegin(), new_roots.rend());
  leaf_count += static_cast<uint32_t>(leaves.size());
}

Hash MerkleFrontier::compute_root() const {
  if (subtree_roots.empty()) return {};
  Hash root = subtree_roots.back();
  for (size_t index = subtree_roots.size() - 1; index-- > 0;) {
    root = hash_bytes(merkle_node_domain, get_node_bytes(std::array{subtree_roots[index], root}));
  }
  return root;
}

MerkleTree::MerkleTree(std::vector<Hash> leaves) {
  levels_.push_back(std::move(leaves));
  while (levels_.back().size() > 1) levels_.push_back(compute_parents(levels_.back()));
}

Hash MerkleTree::get_root() const {
  return levels_.back().empty() ? Hash{} : levels_.back().front();
}

std::span<const Hash> MerkleTree::get_leaves() const {
  return levels_.front();
}

std::span<const Hash> MerkleTree::get_level(uint32_t level) const {
  return levels_[std::min<size_t>(level, levels_.size() - 1)];
}

MerkleFrontier MerkleTree::get_frontier(uint32_t leaf_count) const {
  PROOFLEDGER_ASSERT(leaf_count <= get_leaves().size(), "leaf_count {} exceeds {}", leaf_count, get_leaves().size());
  MerkleFrontier frontier{.leaf_count = leaf_count};
  for (size_t level = std::bit_width(leaf_count); level-- > 0;) {
    const uint32_t width = leaf_count >> level;
    if (width % 2 != 0) frontier.subtree_roots.push_back(levels_[level][width - 1]);
  }
  return frontier;
}

std::vector<Hash> MerkleTree::create_multiproof(std::span<const uint32_t> indexes) const {
  std::vector<Hash> siblings;
  for (const auto [level, index] : list_sibling_positions(get_leaves().size(), indexes)) {
    siblings.push_back(levels_[level][index]);
  }
  return siblings;
}

std::optional<Hash> compute_multiproof_root(const MerkleMultiproof& proof) {
  return fold_multiproof(proof, [](size_t, uint32_t, const Hash&) {});
}

std::vector<Hash> extract_single_proof(const MerkleMultiproof& proof, size_t leaf_offset) {
  PROOFLEDGER_ASSERT(leaf_offset < proof.indexes.size(), "leaf_offset {} of {}", leaf_offset, proof.indexes.size());
  std::vector<Hash> siblings;
  const auto root = fold_multiproof(proof, [&](size_t level, uint32_t index, const Hash& node) {
    if (index == ((proof.indexes[leaf_offset] >> level) ^ 1U)) siblings.push_back(node);
  });
  PROOFLEDGER_ASSERT(root, "the multiproof of {} leaves has no root", proof.indexes.size());
  return siblings;
}

}  // namespace proofledger
