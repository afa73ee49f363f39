#pragma once

#include "base/parallel.hpp"
#include "ledger/account_store.hpp"
#include "ledger/section_table.hpp"

namespace proofledger {

/// The Merkle tree over the current version of an AccountStore. It stores the levels from bucket_level up. The nodes
/// below are recomputed from a bucket's adjacent records, which saves three quarters of the memory.
class StateTree {
 public:
  static constexpr uint32_t bucket_level = 2;
  /// Unpaired nodes are promoted, so this level holds the root for every account count.
  static constexpr uint32_t root_level = 32;

  /// `store`, its view `ids` and `workers` must outlive the tree.
  StateTree(const AccountStore& store, const IdTrieView& ids, WorkerPool& workers)
      : store_(store), ids_(ids), workers_(workers) {}

  /// Records that an account changed, was appended, or became the last one by a removal.
  void invalidate_account(AccountId account_id) { dirty_buckets_.push_back(account_id >> bucket_level); }
  /// Must accompany invalidate_account() if a section changed, also by the removal of the account.
  void invalidate_sections(AccountId account_id) { dirty_section_accounts_.push_back(account_id); }
  /// Hashes all accounts on all cores, and returns the state root. No transaction may be unfinalized.
  Hash build_root();
  /// Rehashes the paths of the invalidated accounts, and returns the state root.
  Hash update_root();

  // No account may have been invalidated since the last update_root().

  /// Returns the siblings that prove the accounts with the strictly ascending `account_ids`.
  std::vector<Hash> create_multiproof(std::span<const AccountId> account_ids) const;
  /// `level` is at least bucket_level.
  std::span<const Hash> get_level(uint32_t level) const { return levels_[level].get_span(); }

 private:
  /// The invalidated parts below the node at `position`. Both are strictly ascending.
  struct DirtySubtree {
    MerklePosition position;
    std::span<const uint32_t> buckets;
    std::span<const AccountId> section_accounts;

    size_t get_size() const { return buckets.size() + section_accounts.size(); }
  };

  /// Divides `subtree` into `parts` of at most `size_max`, where the chunks of sections_ allow it. Appends the changed
  /// nodes above those to `ancestors`, children first.
  static void split_subtree(const DirtySubtree& subtree, size_t size_max, std::vector<DirtySubtree>& parts,
                            std::vector<MerklePosition>& ancestors);

  void resize_levels();
  Hash hash_root() const;
  /// Returns the accounts of invalidate_sections() in ascending order, and prepares update_sections() for them.
  std::vector<AccountId> take_dirty_section_accounts();
  void update_sections(AccountId account_id);
  /// Rehashes the sections, and the paths up to the subtree's root.
  void update_subtree(const DirtySubtree& subtree);
  /// Rehashes the paths of the ascending `indexes` at `level` up to `top_level`, and leaves there the indexes at that
  /// level.
  void update_ancestors(std::vector<uint32_t>& indexes, uint32_t level, uint32_t top_level);
  void update_buckets(std::span<const uint32_t> buckets);
  /// Rehashes the nodes of `level` at the ascending `indexes` from their children.
  void update_nodes(uint32_t level, std::span<const uint32_t> indexes);

  const AccountStore& store_;
  const IdTrieView& ids_;
  WorkerPool& workers_;
  /// The levels below bucket_level are empty.
  std::array<FlatArray<Hash>, root_level + 1> levels_;
  SectionTable sections_;
  /// Both are unsorted, with duplicates.
  std::vector<uint32_t> dirty_buckets_;
  std::vector<AccountId> dirty_section_accounts_;
};

}  // namespace proofledger
