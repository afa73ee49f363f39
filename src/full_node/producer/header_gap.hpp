#pragma once

#include "history/block_store.hpp"
#include "storage/header_store.hpp"

namespace proofledger {

/// Consecutive final blocks that have no finality proof, because a header or certificate is damaged.
struct HeaderGap {
  /// Ascending, and not empty.
  std::vector<BlockKey> keys;
  /// Starts with the child of the last key.
  FinalityProof next_proof;
};

/// Returns the gap after the final block `parent`, if stored blocks link `parent` to an intact proof at most 256
/// heights later. Blocking.
std::optional<HeaderGap> find_header_gap(const HeaderStore& header_store, const BlockStore& block_store,
                                         const BlockKey& parent);

/// Returns a proof from `first_height` that passes over lost certificates, if intact headers of one epoch lead to an
/// intact certificate within finality_header_count_max heights. Blocking.
std::optional<FinalityProof> prove_stored_headers(const HeaderStore& store, Height first_height);

/// Returns gap.next_proof with the computed `headers` of the gap before it, or nothing unless it proves them.
std::optional<FinalityProof> prove_header_gap(const HeaderGap& gap, std::vector<BlockHeader> headers);

}  // namespace proofledger
