#pragma once

#include "proving/holder_fixture.hpp"
#include "proving/proving_context.hpp"
#include "support/test_batches.hpp"

namespace proofledger {

/// Adds a pipeline at the genesis, and the other parts of a ProvingContext.
class ProvingFixture : public HolderFixture {
 protected:
  using HolderFixture::HolderFixture;

  /// Executes and commits a block of `transaction_count` transfers.
  OrderedBlockPtr append_block(uint32_t transaction_count) {
    std::vector<BatchPtr> batches;
    for (uint32_t index = 0; index < transaction_count; index += 100) {
      batches.push_back(make_test_batch(chain, 0, batch_count++, std::min(transaction_count - index, 100U)));
    }
    return append_batches(batches);
  }

  OrderedBlockPtr append_batches(const std::vector<BatchPtr>& batches) {
    OrderedBlockPtr block = create_block(pipeline.get_key(pipeline.get_executed_height()), 0, batches);
    pipeline.execute_block(block);
    pipeline.commit_through(pipeline.get_executed_height());
    simulator.run_for(1ms);
    return block;
  }

  Checkpoint get_boundary(Height height) const { return make_boundary_checkpoint(*pipeline.find_header(height)); }

  uint64_t batch_count = 0;
  TestLedger ledger{chain.get_context(), accounts};
  Pipeline pipeline{runtime.scheduler,
                    {genesis_header, std::move(ledger.executor), std::move(ledger.committer)},
                    [](const BlockHeader&) {}};
  CostModel costs{chain.get_context().genesis.proof_profile, 0, 4};
  std::unique_ptr<ProofVerifier> verifier = create_proof_verifier(chain.get_context(), runtime.cpu_burner);
  ProverPool provers{context, costs};
  ProofPool proofs{context, *verifier};
  ProvingContext proving{context, costs, pipeline, provers, proofs};
};

}  // namespace proofledger
