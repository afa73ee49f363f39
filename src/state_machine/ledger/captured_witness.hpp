#pragma once

#include "ids/id_trie.hpp"
#include "ledger/segment.hpp"

namespace proofledger {

/// What a witness needs from the committer's cursor. Id tries are immutable, so any thread can extract their paths
/// later, whatever the committer does meanwhile.
struct CapturedWitness {
  struct IdPaths {
    IdNodePtr root;
    /// In any order.
    std::vector<IdSlot> slots;
  };

  /// Without id_tries.
  SegmentWitness witness;
  /// One for each account of list_witness_slots().
  std::vector<IdPaths> id_paths;

  size_t count_slots() const;
};

/// Extracts and encodes the id paths. It may read pages, and so block or throw IdPageError.
SegmentWitness complete_witness(CapturedWitness captured, WorkerPool& workers);

}  // namespace proofledger
