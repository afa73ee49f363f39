#include "proving/lease_table.hpp"

#include "proving/proving_fixture.hpp"

namespace proofledger {
namespace {

class LeaseTableTest : public ProvingFixture {
 protected:
  /// Leases a block to `lessee_index`. Producer 0 delivers its proof 300 ms later.
  void prove_leased_block(uint32_t lessee_index) {
    const BlockKey block_key = append_block(1)->block->get_key();
    table.add_lease(block_key, {.range = {0, 1}, .producer_index = lessee_index, .segment_size = 1});
    simulator.run_for(300ms);
    peers.set_status(lessee_index, {.view = 1, .prover_thread_count = 1});
    proofs.publish_proof(make_proof(get_boundary(0), get_boundary(1)));
    table.update();
    EXPECT_EQ(table.get_leased_count(lessee_index), 0);
  }

  Duration estimate_delay(uint32_t index) const { return table.get_lessees().estimate_delay(index, 40ms); }

  LeaseTable table{proving};
  const Duration initial_delay = estimate_delay(0);
};

TEST_F(LeaseTableTest, InheritedLeaseThatIsNeverProvenExpires) {
  table.add_lease(append_block(1)->block->get_key(), {.range = {1, 101}, .producer_index = 0});
  table.start_view();
  table.update();
  EXPECT_EQ(table.get_leased_count(0), 100);
  simulator.run_for(3s);
  table.update();
  EXPECT_EQ(table.get_leased_count(0), 0);
}

TEST_F(LeaseTableTest, SlowLesseeRaisesItsDelay) {
  prove_leased_block(0);
  EXPECT_GT(estimate_delay(0), initial_delay);
}

TEST_F(LeaseTableTest, LeaseThatAnotherProducerDeliversRaisesNoDelay) {
  prove_leased_block(1);
  EXPECT_EQ(estimate_delay(0), initial_delay);
  EXPECT_EQ(estimate_delay(1), initial_delay);
}

}  // namespace
}  // namespace proofledger
