#pragma once

// Derives checkpoints and headers. The committer and replay_segment() share it, so their values are equal.

#include "ledger/block.hpp"
#include "proof/statement.hpp"

namespace proofledger {

/// The state after a prefix of a block's transactions.
struct BlockProgress {
  MerkleFrontier data_frontier;
  MerkleFrontier outcome_frontier;
  Hash state_root;
  /// That of the block's own membership, unless the prefix changes it.
  Hash next_membership_hash;
};

/// Returns the checkpoint of a block that is not sealed. For an empty prefix, it is the boundary after `parent`.
Checkpoint derive_checkpoint(const BlockHeader& parent, const BlockDescriptor& descriptor,
                             const BlockProgress& progress);

/// Returns the header of a block. `progress` covers all of its transactions.
BlockHeader derive_header(Epoch epoch, const BlockHeader& parent, const BlockDescriptor& descriptor,
                          const BlockProgress& progress);

}  // namespace proofledger
