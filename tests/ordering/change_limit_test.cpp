#include <gtest/gtest.h>

#include "ordering/batch_pool.hpp"
#include "support/test_batches.hpp"

namespace proofledger {
namespace {

BatchPtr make_change_batch(const TestChain& chain, uint64_t sequence, size_t change_count = 1) {
  return seal_batch(chain.get_context().chain_id, chain.get_signing_key(make_producer_id(0)), {.sequence = sequence},
                    std::vector(change_count, Transaction{.operation = ChangeMembership()}));
}

TEST(ChangeLimitTest, BatchAndBlockHaveAtMostOneChange) {
  const TestChain chain;
  EXPECT_EQ(get_error_code(verify_batch(chain.get_context(), *make_change_batch(chain, 0))), "ok");
  EXPECT_EQ(get_error_code(verify_batch(chain.get_context(), *make_change_batch(chain, 0, 2))), "batch_size_invalid");
  const std::array batches{make_change_batch(chain, 0), make_change_batch(chain, 1)};
  EXPECT_EQ(get_error_code(assemble_block(create_block({}, 0, batches)->block->descriptor, batches)),
            "block_too_large");
}

TEST(ChangeLimitTest, LaneOfChangesDelaysNoOtherLane) {
  const TestChain chain;
  BatchPool pool(2);
  for (uint64_t sequence = 0; sequence < 5; ++sequence) {
    pool.add_batch(0, make_change_batch(chain, sequence));
    pool.add_batch(1, make_test_batch(chain, 1, sequence));
  }
  const OrderedBlockPtr block = create_block({}, 0, pool.select_batches(100));
  EXPECT_EQ(block->batches.size(), 6);
  EXPECT_EQ(count_governance_changes(block->block->transactions), 1);
}

}  // namespace
}  // namespace proofledger
