#pragma once

// A holder's complete id trie of one account. Nodes are immutable, and versions share them. The lowest levels are not
// nodes: a *bucket* stands for a whole subtree, whose entries are those of a page on disk and those of a buffer.
// All functions are thread-safe. Those that need a bucket's entries throw IdPageError.

#include "base/parallel.hpp"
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

  bool operator==(const IdNode&) const = default;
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

  const IdNode& get_node() const { return *this; }

  /// Caches the page even if `slot` is outside the prefix, because adding that slot needs it.
  AttemptStates read_states(const IdSlot& slot) const;
  /// `storage` must be a result of get_storage().
  IdEntries read_entries(const Storage& storage) const;
  /// Reads the page from its file, and leaves the cache alone.
  IdEntries read_uncached_entries() const;

  Storage get_storage() const;
  IdPage get_page() const;
  /// Replaces the page by one that has its states and also `written_states`, which then leave the buffer. So the
  /// bucket's content does not change.
  void replace_page(const IdPage& page, IdEntrySpan written_states) const;

 private:
  mutable Storage storage_;
};

using IdBucketPtr = std::shared_ptr<const IdBucket>;

/// Returns null if `node` is a bucket.
inline const IdBranch* get_branch(const IdNode& node) {
  return node.bucket_entry_count == 0 ? static_cast<const IdBranch*>(&node) : nullptr;
}

/// `entries` must fit in a bucket.
IdNode create_bucket_node(IdEntrySpan entries);

IdNodePtr create_id_branch(const IdPrefix& prefix, IdNodePtr left, IdNodePtr right);

/// Returns null if the path of `slot` ends at a branch, or the trie is empty.
const IdBucket* find_id_bucket(const IdNodePtr& root, const IdSlot& slot);

/// Returns the first bucket whose prefix bits exceed `previous_bits`, or null. An absent value is below all others.
IdBucketPtr find_next_id_bucket(const IdNodePtr& root, const std::optional<IdSlot>& previous_bits);

/// Makes the buckets that have evolved from `written` use `page`, which has the entries of `written`. `root` must be a
/// version of its trie that is no older than it.
void adopt_id_page(const IdNode& root, const IdBucket& written, const IdPage& page);

AttemptStates read_id_states(const IdNodePtr& root, const IdSlot& slot);

struct IdTrieUpdate {
  IdNodePtr root;
  IdEntries entries;
};

struct IdPathRequest {
  /// Null for the empty trie.
  const IdNode* root = nullptr;
  /// In any order.
  std::vector<IdSlot> slots;
};

// The next three share many slots among `workers`.
/// Replaces each root by the version that also has the used states of its entries. After an exception, the roots are
/// invalid, but the old versions are intact.
void add_id_entries(std::span<IdTrieUpdate> updates, WorkerPool& workers);
std::vector<PartialIdTrie> extract_id_paths(std::vector<IdPathRequest> requests, WorkerPool& workers);
PartialIdTrie extract_id_paths(const IdNodePtr& root, std::span<const IdSlot> slots, WorkerPool& workers);

struct ReplacedTrie {
  IdNodePtr root;
  /// About how many slots differ in its successor.
  size_t slot_count = 0;

  size_t get_slot_count() const { return slot_count; }
};

/// Drops the references, and frees many nodes on `workers`.
void release_id_tries(std::vector<ReplacedTrie> tries, WorkerPool& workers);

inline std::optional<Hash> get_id_root_hash(const IdNodePtr& root) {
  return root ? std::optional(root->hash) : std::nullopt;
}

}  // namespace proofledger
