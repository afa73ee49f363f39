#pragma once

#include "execution/pipeline.hpp"
#include "proving/proof_pool.hpp"
#include "proving/prover_pool.hpp"

namespace proofledger {

/// What the parts of the proving pipeline share.
struct ProvingContext {
  const HolderContext& holder;
  const CostModel& costs;
  Pipeline& pipeline;
  ProverPool& provers;
  ProofPool& proofs;

  /// `height` is that of a block in the tail.
  const Block& get_block(Height height) const { return *pipeline.get_block(height).ordered->block; }

  /// Returns true if `height` is executed and in the current epoch.
  bool is_provable(Height height) const {
    return height > holder.chain->base_header.height && height <= pipeline.get_executed_height();
  }
};

}  // namespace proofledger
