#include "availability/custody_tracker.hpp"

#include <gtest/gtest.h>

#include "simulator/simulator.hpp"
#include "support/test_batches.hpp"

namespace proofledger {
namespace {

class CustodyTrackerTest : public testing::Test {
 protected:
  CustodyTrackerTest() {
    for (const OrderedBlockPtr& block : blocks) tree.add_data(block);
    tree.select_tip(get_key(2));
  }

  BlockKey get_key(Height height) const { return blocks[height - 1]->block->get_key(); }

  Status receive_attestation(uint32_t sender_index, Height height, uint32_t signer_index) {
    const auto certificate = chain.make_custody_certificate(get_key(height), std::vector{signer_index});
    return tracker.handle_attestations(sender_index, {{{get_key(height), certificate.attestations[0].signature}}});
  }

  void receive_two_attestations(Height height) {
    for (const uint32_t index : {1, 2}) ASSERT_TRUE(receive_attestation(index, height, index));
  }

  /// Attests a block at height 3 that has a membership change.
  void attest_change() {
    const Transaction change{.operation = ChangeMembership()};
    const OrderedBlockPtr block =
        create_block(get_key(2), 0, std::vector{seal_batch(chain.get_context().chain_id, key, {}, {change})});
    tree.add_data(block);
    tree.select_tip(block->block->get_key());
    for (Height height = 1; height <= 3; ++height) tree.mark_durable(tree.get_key(height));
    tracker.start_attesting();
    tracker.update();
  }

  TestChain chain;
  Simulator simulator{1};
  Runtime& runtime = simulator.add_host(make_producer_id(0)).start_runtime();
  SigningKey key = chain.get_signing_key(make_producer_id(0));
  PeerTable peers{runtime, 4, 0};
  HolderContext context{runtime, chain.get_shared_context(), 0, key, peers, [] {}};
  BlockTree tree{{0, chain.get_context().chain_id}};
  std::vector<OrderedBlockPtr> blocks = make_test_branch(tree.get_tip(), 2);
  CustodyTracker tracker{context, tree};
};

TEST_F(CustodyTrackerTest, ChangeOnADroppedForkDelaysNoReadAfterItsEpoch) {
  attest_change();
  ASSERT_EQ(tracker.get_change_height(), 3U);

  // A reader that is still in the previous epoch must wait for its last block.
  auto next_chain = std::make_shared<ChainContext>(chain.get_context());
  next_chain->base_header.height = 1;
  context.chain = next_chain;
  tracker.start_epoch();
  EXPECT_EQ(tracker.get_change_height(), 1U);
}

TEST_F(CustodyTrackerTest, ChangeDelaysReadsOnlyUntilAConflictingBlockIsFinal) {
  attest_change();
  tree.select_tip(get_key(1));
  tree.append_final(get_key(1));
  tracker.update();
  // A faulty leader can still finalize it.
  EXPECT_EQ(tracker.get_change_height(), 3U);
  tree.append_final(create_block(get_key(1), 12345, {})->block->get_key());
  tracker.update();
  EXPECT_EQ(tracker.get_change_height(), 0U);
}

TEST_F(CustodyTrackerTest, FinalChangeStaysInTheChangeHeight) {
  attest_change();
  for (Height height = 1; height <= 3; ++height) tree.append_final(BlockKey(tree.get_key(height)));
  tracker.update();
  EXPECT_EQ(tracker.get_change_height(), 3U);
}

TEST_F(CustodyTrackerTest, AttestsOnlyWhenTheBlockAndAllAncestorsAreDurable) {
  tracker.start_attesting();
  receive_two_attestations(2);
  tree.mark_durable(get_key(2));
  tracker.update();
  EXPECT_EQ(tracker.get_available_height(), 0U);

  tree.mark_durable(get_key(1));
  tracker.update();
  ASSERT_EQ(tracker.get_available_height(), 2U);
  EXPECT_TRUE(verify_custody_certificate(chain.get_context(), *tracker.find_certificate(get_key(2))));
}

TEST_F(CustodyTrackerTest, AttestsNothingBeforeItsChallengeIsCovered) {
  receive_two_attestations(1);
  tree.mark_durable(get_key(1));
  tracker.update();
  EXPECT_EQ(tracker.get_available_height(), 0U);
  tracker.start_attesting();
  tracker.update();
  EXPECT_EQ(tracker.get_available_height(), 1U);
}

TEST_F(CustodyTrackerTest, RepeatedAndRelayedAttestationsDoNotCount) {
  receive_two_attestations(1);
  receive_two_attestations(1);
  EXPECT_FALSE(receive_attestation(3, 1, 2));
  EXPECT_FALSE(tracker.handle_certificate(chain.make_custody_certificate(get_key(1), std::vector<uint32_t>{1, 2})));
  EXPECT_EQ(tracker.find_certificate(get_key(1)), nullptr);
}

TEST_F(CustodyTrackerTest, InvalidAttestationOfAnotherHolderIsLeftOut) {
  ASSERT_TRUE(receive_attestation(1, 1, 2));
  tracker.start_attesting();
  tree.mark_durable(get_key(1));
  tracker.update();
  ASSERT_TRUE(receive_attestation(2, 1, 2));
  EXPECT_EQ(tracker.get_available_height(), 0U);
  ASSERT_TRUE(receive_attestation(3, 1, 3));
  ASSERT_EQ(tracker.get_available_height(), 1U);
  EXPECT_TRUE(verify_custody_certificate(chain.get_context(), *tracker.find_certificate(get_key(1))));
}

}  // namespace
}  // namespace proofledger
