#include "availability/batch_exchange.hpp"

#include <gtest/gtest.h>

#include "chain/epoch_history.hpp"
#include "simulator/simulator.hpp"
#include "support/test_batches.hpp"

namespace proofledger {
namespace {

TEST(BatchExchangeTest, MembershipChangesOfOneHolderHaveTheirOwnLimit) {
  const TestChain chain;
  Simulator simulator(1);
  const Runtime& runtime = simulator.add_host(make_producer_id(0)).start_runtime();
  const SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers(runtime, 4, 0);
  const HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [] {}};
  BatchPool pool(4);
  EvidenceStore evidence_store(runtime, chain.get_context(), "/evidence");
  const EpochHistory epochs(chain.get_shared_context());
  const RecoveryFence fence({.context = context, .epochs = epochs, .path = "/recovery"});
  BatchExchange exchange({.context = context,
                          .pool = pool,
                          .evidence_store = evidence_store,
                          .fence = fence,
                          .pooled_transaction_count_max = 10'000});
  const auto receive_batch = [&](const BatchPtr& batch) {
    exchange.handle_message(1, encode<BulkMessage>(LaneBatch{.batch = batch->batch}));
  };

  for (uint64_t sequence = 0; sequence < 300; ++sequence) {
    receive_batch(seal_batch(chain.get_context().chain_id, chain.get_signing_key(make_producer_id(1)),
                             {.producer_index = 1, .sequence = sequence}, {{.operation = ChangeMembership()}}));
  }
  receive_batch(make_test_batch(chain, 1, 300, 1));
  simulator.run_for(1s);
  EXPECT_EQ(pool.get_change_count(1), 256);
  EXPECT_EQ(pool.get_transaction_count(1), 257);
}

}  // namespace
}  // namespace proofledger
