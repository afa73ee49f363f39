#pragma once

#include "crypto/merkle.hpp"

namespace proofledger {

/// The nodes of a Merkle tree that one multiproof determines. Its known leaves can change, and if the last leaf is
/// known, more can be appended.
class PartialTree {
 public:
  /// Returns nothing if `proof` has too few or too many siblings. Its indexes are strictly ascending and in range.
  static std::optional<PartialTree> create(const MerkleMultiproof& proof);

  /// Sets the leaves at the strictly ascending `indexes`, which are known or directly follow the last leaf.
  void update_leaves(std::span<const uint32_t> indexes, std::span<const Hash> leaves);
  /// Returns the siblings that prove the known leaves at the strictly ascending `indexes`.
  std::vector<Hash> create_multiproof(std::span<const uint32_t> indexes) const;

 private:
  struct Level {
    /// Ascending.
    std::vector<uint32_t> indexes;
    std::vector<Hash> nodes;

    // Both search from the offset `cursor` and advance it, so calls that share a cursor need ascending indexes.
    const Hash& get_node(uint32_t index, size_t& cursor) const;
    /// `index` is known, or above all known ones.
    void set_node(uint32_t index, size_t& cursor, const Hash& node);
  };

  /// Stores `leaves` and rehashes their paths. `siblings` is their multiproof, or empty if that is stored.
  void update_paths(std::span<const uint32_t> leaf_indexes, std::span<const Hash> leaves,
                    std::span<const Hash> siblings);

  size_t leaf_count_ = 0;
  std::array<Level, 33> levels_;
};

}  // namespace proofledger
