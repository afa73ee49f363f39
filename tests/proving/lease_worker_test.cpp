#include "proving/lease_worker.hpp"

#include "proving/lease_table.hpp"
#include "proving/proving_fixture.hpp"

namespace proofledger {
namespace {

class LeaseWorkerTest : public ProvingFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(provers.handle_message(0, encode(ProverResponse(ProverCapacity{1})))); }

  bool has_running_lease() {
    worker.update();
    simulator.run_for(1ms);
    return worker.get_longest_running_time() > 0s;
  }

  const Lease lease{.range = {0, 1}, .producer_index = 0, .segment_size = 1};
  LeaseWorker worker{proving, [](const OrderedBlockPtr&, const ProofRange&) {},
                     [](Height, uint32_t, const ProverReport&) {}};
};

TEST_F(LeaseWorkerTest, KeepsALeaseThatArrivesWhileAnotherForkIsExecuted) {
  const OrderedBlockPtr leased_block =
      create_block(pipeline.get_key(0), 0, std::vector{make_test_batch(chain, 1, 0, 1)});
  append_block(1);
  worker.add_lease(leased_block->block->get_key(), lease);
  EXPECT_FALSE(has_running_lease());
  EXPECT_EQ(worker.find_first_waiting_height(), std::nullopt);

  pipeline.roll_back(0);
  pipeline.execute_block(leased_block);
  EXPECT_TRUE(has_running_lease());
}

TEST_F(LeaseWorkerTest, ProvesARangeWhoseProofTheLeaderMayLack) {
  worker.start_view(1);
  const BlockKey block_key = append_block(1)->block->get_key();
  ASSERT_TRUE(proofs.handle_announcement(2, make_proof(get_boundary(0), get_boundary(1))));
  simulator.run_for(1ms);
  worker.add_lease(block_key, lease);
  EXPECT_TRUE(has_running_lease());
}

TEST_F(LeaseWorkerTest, SendsAConfirmedProofToTheLeaderInsteadOfProving) {
  peers.set_connected(1, true);
  worker.start_view(1);
  const OrderedBlockPtr block = append_block(1);
  ASSERT_TRUE(proofs.handle_announcement(2, make_proof(get_boundary(0), get_boundary(1))));
  simulator.run_for(1ms);
  ASSERT_NE(proofs.confirm_block_proof(*block->block, genesis_header), nullptr);
  worker.add_lease(block->block->get_key(), lease);
  EXPECT_FALSE(has_running_lease());
  ASSERT_EQ(transport.messages.size(), 1);
  EXPECT_EQ(transport.messages.front().first, make_producer_id(1));
  EXPECT_TRUE((has_alternative_tag<ProvingMessage, ProofAnnouncement>(*transport.messages.front().second)));
}

TEST_F(LeaseWorkerTest, LeasesOfUnexecutedBlocksDoNotOutlastTheirView) {
  LeaseTable table(proving);
  for (uint32_t index = 0; index < 20'000; ++index) {
    const Lease invented_lease{.range = {index, index + 1}, .producer_index = 0, .segment_size = 1};
    worker.add_lease({.height = 100}, invented_lease);
    table.add_lease({.height = 100}, invented_lease);
  }
  worker.start_view(0);
  table.start_view();

  const BlockKey block_key = append_block(1)->block->get_key();
  worker.add_lease(block_key, lease);
  table.add_lease(block_key, lease);
  EXPECT_TRUE(has_running_lease());
  EXPECT_EQ(table.get_leased_count(0), 1);
}

}  // namespace
}  // namespace proofledger
