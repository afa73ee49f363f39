#pragma once

#include <optional>

#include "ids/id_hash_batch.hpp"

namespace proofledger {

/// An account's id trie in which some subtrees are *hidden*: only their hashes are present. A slot is *revealed* if its
/// path ends in a leaf, or at a branch whose prefix it does not match; so the trie also proves that a slot is absent.
/// Decoding accepts only well-formed tries, but their content means nothing until the root has been verified.
/// It caches hashes, so one thread at a time may use it.
class PartialIdTrie {
 public:
  /// A branch has children, a hidden subtree has a hash, and any other node is a leaf. Only the root may be empty.
  struct Node {
    std::optional<Hash> hidden_hash;
    IdEntries entries;
    IdPrefix prefix;
    std::vector<Node> children;
    /// Of a node that is not hidden, once it has been computed.
    mutable std::optional<Hash> cached_hash{};

    /// Returns the trie of `entries` in which only the paths of the ascending `slots` are revealed.
    static Node from_entries(IdEntrySpan entries, std::span<const IdSlot> slots);
    /// The same for an empty node, which must not move until `batch` has computed the hidden hashes.
    void assign_entries(IdEntrySpan subtree_entries, std::span<const IdSlot> slots, IdHashBatch& batch);

    bool operator==(const Node& other) const {
      return hidden_hash == other.hidden_hash && entries == other.entries && prefix == other.prefix &&
             children == other.children;
    }
  };

  /// Creates the empty trie, in which every slot is revealed.
  PartialIdTrie() = default;
  explicit PartialIdTrie(Node root) : root_(std::move(root)) {}

  /// Returns nothing for the empty trie. It hashes the revealed nodes that have changed since the last call.
  std::optional<Hash> compute_root() const;

  bool is_revealed(const IdSlot& slot) const;
  // The next two abort unless `slot` is revealed.
  AttemptState get_state(const IdSlot& slot, uint32_t index) const;
  /// `state` must not be `unused`. All revealed slots stay revealed.
  void set_state(const IdSlot& slot, uint32_t index, AttemptState state);

  /// Returns the smallest trie with this root that reveals what this one reveals of `slots`, which have any order. So
  /// `extract_paths(slots) == *this` holds if nothing else is revealed.
  PartialIdTrie extract_paths(std::span<const IdSlot> slots) const;

  void encode_to(Writer& writer) const;
  void decode_from(Reader& reader);

  bool operator==(const PartialIdTrie&) const = default;

 private:
  Node root_;
};

std::vector<IdSlot> sort_slots(std::span<const IdSlot> slots);

}  // namespace proofledger
