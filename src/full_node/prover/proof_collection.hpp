#pragma once

#include "prover/messages.hpp"

namespace proofledger {

/// Plans the merges of the proofs of one block while they arrive, in any order. They may overlap.
class ProofCollection {
 public:
  struct Merge {
    size_t index = 0;
    MergeInput input;
  };

  ProofCollection(Height height, uint32_t merge_arity) : height_(height), merge_arity_(merge_arity) {}

  /// Returns false and ignores `proof` if it is not within the block, or if there are too many.
  bool add_part(Proof proof);
  /// `index` is that of a merge from take_merges().
  void finish_merge(size_t index, Proof proof) { proofs_[index] = std::move(proof); }
  /// Returns the merges that should start now.
  std::vector<Merge> take_merges();
  /// Returns the proof of the whole block, or null.
  const Proof* find_block_proof() const;

 private:
  struct Piece {
    struct {
      uint32_t begin = 0;
      /// UINT32_MAX for the end of the block.
      uint32_t end = 0;
    } range;
    /// In `proofs_`.
    size_t index = 0;
  };

  Height height_;
  uint32_t merge_arity_;
  size_t part_count_ = 0;
  /// The parts and the merges.
  std::vector<Piece> pieces_;
  /// Nothing for a running merge.
  std::vector<std::optional<Proof>> proofs_;
};

}  // namespace proofledger
