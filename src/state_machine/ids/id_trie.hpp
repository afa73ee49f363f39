#pragma once

// A holder's complete id trie of one account. All functions are thread-safe. Those that need a bucket's entries throw
// IdPageError.

#include "base/parallel.hpp"
#include "ids/id_node.hpp"
#include "ids/partial_id_trie.hpp"

namespace proofledger {

/// `entries` must fit in a bucket.
IdNode create_bucket_node(IdEntrySpan entries);

/// Sets the hash from those of the children.
void hash_branch(IdBranch& branch);
IdNodePtr create_id_branch(const IdPrefix& prefix, IdNodePtr left, IdNodePtr right);

/// Returns null if the path of `slot` ends at a branch, or the trie is empty.
const IdBucket* find_id_bucket(const IdNodePtr& root, const IdSlot& slot);

struct IdPathCursor {
  /// Null for the empty trie.
  const SharedIdNode* node = nullptr;
  const IdSlot* slot = nullptr;
};

/// Moves each cursor to find_id_bucket() of its node, and starts to load that bucket's base. The cursors descend
/// together, so that their cache misses overlap.
void descend_id_paths(std::span<IdPathCursor> cursors, bool prefetches_siblings);

/// Returns the first bucket whose prefix bits exceed `previous_bits`, or null. An absent value is below all others.
IdBucketPtr find_next_id_bucket(const IdNodePtr& root, const std::optional<IdSlot>& previous_bits);

/// Makes the buckets that have evolved from `written` use `page`, which has the entries of `written`. `root` must be a
/// version of its trie that is no older than it.
void adopt_id_page(const SharedIdNode& root, const IdBucket& written, const IdPage& page);

AttemptStates read_id_states(const IdNodePtr& root, const IdSlot& slot);

struct IdPathRequest {
  /// Null for the empty trie.
  const SharedIdNode* root = nullptr;
  /// In any order.
  std::vector<IdSlot> slots;
};

// The next two share many slots among `workers`.
std::vector<PartialIdTrie> extract_id_paths(std::vector<IdPathRequest> requests, WorkerPool& workers);
PartialIdTrie extract_id_paths(const IdNodePtr& root, std::span<const IdSlot> slots, WorkerPool& workers);

inline std::optional<Hash> get_id_root_hash(const IdNodePtr& root) {
  return root ? std::optional(root->hash) : std::nullopt;
}

}  // namespace proofledger
