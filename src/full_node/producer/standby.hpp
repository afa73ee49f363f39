#pragma once

// A standby is the next release's program. It loads the ledger state and follows the final blocks while this release
// still runs the node, so that the switch needs no snapshot load or replay. Until then it writes no file. The records
// on its socket are an interface between releases; see docs/internals/upgrades.md.

#include "chain/handover.hpp"
#include "execution/pipeline.hpp"
#include "node/child_process.hpp"
#include "producer/producer.hpp"

namespace proofledger {

/// The predecessor's first record. The standby then repeatedly sends a Height, and gets the BlockHeader and the
/// BlockData of that height, as two records, once the block is final and indexed.
struct StandbyStart {
  std::string ledger_directory;
  std::vector<Handover> handovers;
  /// Of the snapshot to load, or the genesis header.
  BlockHeader header;
};

/// Returns the state after the last block that arrived before the predecessor closed `socket`. `chain` is the context
/// of epoch 0. Blocking.
Result<LedgerState> follow_predecessor(const Descriptor& socket, FileSystem& file_system, const ChainContext& chain,
                                       ProducerOptions options);

}  // namespace proofledger
