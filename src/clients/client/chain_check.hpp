#pragma once

// Blocking comparisons of earlier headers with the running chain. A receipt proves that its block was final, but not
// that the block survived a restore of the cluster.

#include "client/client.hpp"
#include "client/seen_chain.hpp"

namespace proofledger {

struct ChainMismatch {
  /// The lowest known header that the chain does not have.
  Height lost_height = 0;
  /// The blocks up to it are the same. Later ones may be too, where neither a known header nor a generation shows it.
  Height last_common_height = 0;

  /// Has the code "chain_mismatch".
  Error make_error() const;
};

/// Returns a height up to which the generations that started after `generation` kept all blocks, or 0.
Height find_kept_height(const Registry& registry, uint64_t generation);

/// `seen_chain` has a header that the running chain lacks. `generation` was current at or before its newest header.
/// Also reports that header to the producers, which alert their operator.
ChainMismatch locate_mismatch(Client& client, const SeenChain& seen_chain, uint64_t generation);

/// Returns nothing if the running chain has the first header of the verified `proof`. It asks up to three producers, so
/// that one cannot confirm a lost block.
Result<std::optional<ChainMismatch>> compare_with_chain(Client& client, const FinalityProof& proof,
                                                        uint64_t generation);

}  // namespace proofledger
