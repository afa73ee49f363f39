#pragma once

// The hashes of an id trie, which docs/reference/formats.md specifies.

#include <deque>

#include "ids/id_entry.hpp"

namespace proofledger {

/// Hashes the nodes of any number of tries together, with SIMD. Each output is set by compute_hashes() at the latest,
/// and must not move until then.
class IdHashBatch {
 public:
  /// A hash that is known after `level` rounds of branches.
  struct Operand {
    const Hash* hash = nullptr;
    uint32_t level = 0;
  };

  /// Leaves its buffers uninitialized, which a defaulted constructor would not in `IdHashBatch batch{}`.
  IdHashBatch() {}  // NOLINT(modernize-use-equals-default)
  IdHashBatch(const IdHashBatch&) = delete;
  IdHashBatch& operator=(const IdHashBatch&) = delete;

  /// Adds the trie of `entries`, which must not be empty. They may be freed afterwards.
  Operand add_subtree(IdEntrySpan entries, Hash& output);
  Operand add_branch(const IdPrefix& prefix, Operand left, Operand right, Hash& output);
  /// Returns an output that is valid until the end of compute_hashes().
  Hash& allocate_hash() { return child_hashes_.emplace_back(); }
  void compute_hashes();

 private:
  /// Those of AVX-512.
  static constexpr size_t lane_count = 16;
  static constexpr size_t leaf_block_count_max = id_leaf_entry_count_max * sizeof(IdEntry) / hash_block_size;

  /// Inputs of one size.
  struct InputGroup {
    size_t count = 0;
    std::array<Hash*, lane_count> outputs;
    std::array<uint8_t, lane_count * leaf_block_count_max * hash_block_size> bytes;

    void hash_inputs(const HashDomain& domain, size_t input_size);
  };
  struct Branch {
    const Hash* left_hash;
    const Hash* right_hash;
    Hash* output;
    IdPrefix prefix;
  };

  void add_leaf(IdEntrySpan entries, Hash& output);

  /// By block count, from 1.
  std::array<InputGroup, leaf_block_count_max> leaves_;
  /// By level, from 1.
  std::vector<std::vector<Branch>> branches_;
  /// The hashes inside the subtrees.
  std::deque<Hash> child_hashes_;
};

Hash hash_id_branch(const IdPrefix& prefix, const Hash& left_hash, const Hash& right_hash);

/// Returns the root of the trie of `entries`, which must not be empty.
Hash hash_id_subtree(IdEntrySpan entries);

}  // namespace proofledger
