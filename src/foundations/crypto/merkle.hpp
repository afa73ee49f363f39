#pragma once

// Merkle trees over a list of leaf hashes. Each level pairs adjacent nodes and promotes an unpaired last node
// unchanged. The root of an empty list is all zeros. Callers hash leaves in a domain of their own, and bind the leaf
// count.

#include <optional>
#include <vector>

#include "crypto/hash.hpp"

namespace proofledger {

/// A parent is the hash of its two concatenated children in this domain.
inline constexpr HashDomain merkle_node_domain("proofledger merkle node");

/// Sets `parents` to the level above `nodes`. It has half as many elements, rounded up, and does not overlap `nodes`.
void hash_merkle_level(std::span<const Hash> nodes, std::span<Hash> parents);

/// Level 0 holds the leaves.
struct MerklePosition {
  uint32_t level = 0;
  uint32_t index = 0;
};

/// Returns the positions of the siblings that prove the leaves at the strictly ascending `indexes`, in proof order.
std::vector<MerklePosition> list_sibling_positions(size_t leaf_count, std::span<const uint32_t> indexes);

/// The roots of the complete subtrees of a prefix of the leaves: enough to append leaves and compute the root.
struct MerkleFrontier {
  uint32_t leaf_count = 0;
  /// One root for each set bit of leaf_count, largest subtree first.
  std::vector<Hash> subtree_roots;

  /// Must hold before append() or compute_root() is called on a decoded value.
  bool is_well_formed() const;
  void append(std::span<const Hash> leaves);
  Hash compute_root() const;
  bool operator==(const MerkleFrontier&) const = default;
};

class MerkleTree {
 public:
  explicit MerkleTree(std::vector<Hash> leaves = {});

  Hash get_root() const;
  std::span<const Hash> get_leaves() const;
  /// Returns the roots of the aligned subtrees of 2^level leaves. Above the root's level, that is the root.
  std::span<const Hash> get_level(uint32_t level) const;
  /// Returns the frontier of the first `leaf_count` leaves.
  MerkleFrontier get_frontier(uint32_t leaf_count) const;
  /// Returns the siblings that prove the leaves at the strictly ascending `indexes`, bottom-up and left to right.
  std::vector<Hash> create_multiproof(std::span<const uint32_t> indexes) const;

 private:
  std::vector<std::vector<Hash>> levels_;
};

/// Some leaves of a tree with the siblings that prove them. All of it may be untrusted.
struct MerkleMultiproof {
  uint32_t leaf_count = 0;
  std::span<const uint32_t> indexes;
  std::span<const Hash> leaves;
  std::span<const Hash> siblings;
};

/// Returns nothing if the indexes are empty, unsorted or out of range, or if siblings are missing or left over.
std::optional<Hash> compute_multiproof_root(const MerkleMultiproof& proof);

/// Returns the siblings that prove leaves[leaf_offset] alone. `proof` must have a root.
std::vector<Hash> extract_single_proof(const MerkleMultiproof& proof, size_t leaf_offset);

}  // namespace proofledger
