#pragma once

// A holder's complete id trie of one account. Nodes are immutable, and versions share them. The lowest levels are not
// nodes: a *bucket* stands for a whole subtree, whose entries are those of a page on disk and those of a buffer.
// All functions are thread-safe. Those that need a bucket's entries throw IdPageError.

#include "ids/id_page.hpp"
#include "ids/partial_id_trie.hpp"

namespace proofledger {

inline constexpr size_t id_bucket_entry_count_max = 128;

struct IdNode {
  Hash hash;
  /// The longest common prefix of the subtree's slots.
  IdPrefix prefix;
  /// 0 in an IdBranch. Any other node is an IdBucket.
  uint8_t bucket_entry_count = 0;
};
/// Null for the empty trie.
using IdNodePtr = std::shared_ptr<const IdNode>;

/// Has more than id_leaf_entry_count_max entries, so it is a branch of the commitment too.
struct IdBranch : IdNode {
  std::array<IdNodePtr, 2> children;
};

class IdBucket : public IdNode {
 public:
  struct Storage {
    /// After a split it also has the entries of other buckets, which do not match the prefix.
    IdPage page;
    /// The used states that the page lacks.
    IdEntries buffer;
  };

  IdBucket(const IdNode& node, Storage storage) : IdNode(node), storage_(std::move(storage)) {}

  AttemptStates read_states(const IdSlot& slot) const;
  IdEntries read_entries() const { return read_entries(get_storage()); }
  /// `storage` must be a result of get_storage().
  IdEntries read_entries(const Storage& storage) const;

  Storage get_storage() const;
  IdPage get_page() const;
  /// Releases the buffer. `page` must have all entries of the bucket, so its content does not change.
  void replace_storage(IdPage page) const;

 private:
  mutable Storage storage_;
};

/// Returns null if `node` is a bucket.
inline const IdBranch* get_branch(const IdNode& node) {
  return node.bucket_entry_count == 0 ? static_cast<const IdBranch*>(&node) : nullptr;
}

IdNodePtr create_id_branch(const IdPrefix& prefix, IdNodePtr left, IdNodePtr right);

/// Returns null if the path of `slot` ends at a branch, or the trie is empty.
const IdBucket* find_id_bucket(const IdNodePtr& root, const IdSlot& slot);

AttemptStates read_id_states(const IdNodePtr& root, const IdSlot& slot);

/// Returns the version of the trie that also has the used states of `entries`.
IdNodePtr add_id_entries(const IdNodePtr& root, IdEntrySpan entries);

/// `slots` have any order.
PartialIdTrie extract_id_paths(const IdNodePtr& root, std::span<const IdSlot> slots);

inline std::optional<Hash> get_id_root_hash(const IdNodePtr& root) {
  return root ? std::optional(root->hash) : std::nullopt;
}

}  // namespace proofledger
