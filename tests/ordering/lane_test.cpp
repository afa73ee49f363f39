#include "ordering/lane.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

TEST(Lane, SealsAtOnceWhenIdleAndOtherwiseWhenFullOrDue) {
  const TestChain chain;
  const SigningKey key = chain.get_signing_key(make_producer_id(2));
  std::vector<BatchPtr> batches;
  Simulator simulator(1);
  Lane lane(simulator.add_host(make_producer_id(2)).start_runtime(),
            {chain.get_context().chain_id, 2, key, 5ms, [&](BatchPtr batch) { batches.push_back(std::move(batch)); }});

  lane.append(std::vector<Transaction>(1));
  EXPECT_EQ(batches.size(), 1U);
  lane.append(std::vector<Transaction>(batch_transaction_count_max + 3));
  EXPECT_EQ(batches.size(), 2U);
  EXPECT_EQ(lane.get_unsealed_count(), 3U);
  simulator.run_for(1s);
  ASSERT_EQ(batches.size(), 3U);

  EXPECT_EQ(batches[2]->batch.transactions.size(), 3U);
  EXPECT_EQ(batches[2]->batch.position.sequence, 2U);
  EXPECT_EQ(batches[2]->batch.position.previous_hash, batches[1]->hash);
  EXPECT_TRUE(verify_batch(chain.get_context(), *batches[2]));

  for (const auto& [transaction_count, expected_wait] : {std::pair(128, 10ms), std::pair(127, 5ms)}) {
    lane.append(std::vector<Transaction>(transaction_count));
    lane.append(std::vector<Transaction>(1));
    simulator.run_for(expected_wait - 1ms);
    EXPECT_EQ(lane.get_unsealed_count(), 1U);
    simulator.run_for(2ms);
    EXPECT_EQ(lane.get_unsealed_count(), 0U);
    simulator.run_for(1s);
  }
}

}  // namespace
}  // namespace proofledger
