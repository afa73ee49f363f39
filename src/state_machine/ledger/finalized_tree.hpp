#pragma once

#include "ledger/state_tree.hpp"

namespace proofledger {

/// One level of the finalized state tree: the roots of its subtrees of 4,096 accounts. A proof rehashes one subtree
/// from the finalized records, and the levels above from these roots, so no block logs the nodes that it overwrites.
class FinalizedTree {
 public:
  static constexpr uint32_t subtree_level = 12;

  /// The subtree roots that one block changes.
  struct Update {
    size_t subtree_count = 0;
    std::vector<std::pair<uint32_t, Hash>> changed_roots;
  };

  /// `tree` is up to date with the state directly after `executed`.
  static Update create_update(const StateTree& tree, const ExecutedBlock& executed);

  /// Declares the state of the up-to-date `tree` finalized.
  void reset_roots(const StateTree& tree);
  void apply_update(const Update& update);
  /// Returns the siblings of `account_id`. The finalized version of `store` is the state of the last applied update.
  std::vector<Hash> create_proof(const AccountStore& store, const IdTrieView& ids, AccountId account_id) const;

 private:
  std::vector<Hash> subtree_roots_;
};

}  // namespace proofledger
