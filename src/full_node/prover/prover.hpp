#pragma once

#include "chain/chain_context.hpp"
#include "prover/settings.hpp"
#include "runtime/node.hpp"
#include "runtime/runtime.hpp"

namespace proofledger {

struct ProverOptions {
  uint32_t prover_index = 0;
  KeySeed key_seed;
  /// Holds only the hand-overs.
  std::filesystem::path data_directory;
  ProverSettings prover;
  /// Whether segments yield their cores to merges, splits and the network.
  bool lowers_segment_priority = false;
};

/// Creates the node that proves segments and merges proofs for any producer. `chain`, of epoch 0, must outlive it.
Result<std::unique_ptr<Node>> create_prover(const Runtime& runtime, const ChainContext& chain,
                                            const ProverOptions& options);

}  // namespace proofledger
