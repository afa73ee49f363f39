#pragma once

#include "ledger/state_tree.hpp"

namespace proofledger {

/// Some levels of the finalized state tree: every fourth from 4 to 16, and all above. A proof rehashes the 16 nodes
/// below each of the first four. Blocks copy their changed nodes from the StateTree, so no node is hashed twice. See
/// journal/decisions/ledger/proof-serving.md.
class FinalizedTree {
 public:
  static constexpr uint32_t group_depth = 4;
  /// The accounts whose records a proof reads are aligned to this count.
  static constexpr uint32_t group_size = uint32_t{1} << group_depth;

  /// The stored nodes that consecutive blocks change.
  struct Update {
    struct Level {
      uint32_t level = 0;
      size_t node_count = 0;
      std::vector<std::pair<uint32_t, Hash>> changed_nodes;
    };
    std::vector<Level> levels;
  };

  /// `tree` is up to date with the state directly after the last of `blocks`.
  static Update create_update(const StateTree& tree, std::span<const ExecutedBlockPtr> blocks);

  /// Declares the state of the up-to-date `tree` finalized.
  void reset_nodes(const StateTree& tree);
  void apply_update(const Update& update);
  /// Returns the siblings of `account_id`. The finalized version of `store` is the state of the last applied update.
  std::vector<Hash> create_proof(const AccountStore& store, const IdTrieView& ids, AccountId account_id) const;

 private:
  std::array<FlatArray<Hash>, StateTree::root_level + 1> levels_;
};

}  // namespace proofledger
