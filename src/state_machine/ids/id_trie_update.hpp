#pragma once

// Creates and frees versions of id tries. Both functions share many slots among `workers`.

#include "base/parallel.hpp"
#include "ids/id_node.hpp"

namespace proofledger {

struct IdTrieUpdate {
  /// Null for the empty trie.
  const SharedIdNode* old_root = nullptr;
  /// Ascending by slot, without duplicates.
  IdEntrySpan entries;
  /// Receives the version that also has the used states of `entries`.
  IdNodePtr* new_root = nullptr;

  size_t get_slot_count() const { return entries.size(); }
};

/// After an IdPageError, the new roots are invalid, but the old versions are intact.
void add_id_entries(std::span<const IdTrieUpdate> updates, WorkerPool& workers);

struct ReplacedTrie {
  IdNodePtr root;
  /// About how many slots differ in its successor.
  size_t slot_count = 0;

  size_t get_slot_count() const { return slot_count; }
};

/// Drops the references, and frees the nodes that have no other.
void release_id_tries(std::vector<ReplacedTrie> tries, WorkerPool& workers);

}  // namespace proofledger
