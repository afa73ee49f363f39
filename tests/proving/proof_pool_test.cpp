#include "proving/proving_fixture.hpp"

namespace proofledger {
namespace {

class ProofPoolTest : public ProvingFixture {
 protected:
  /// Returns a checkpoint after five transactions of the block. Each `variant` has another state root.
  Checkpoint make_middle_checkpoint(uint64_t variant) const {
    Checkpoint checkpoint = get_boundary(0);
    checkpoint.transaction_index = 5;
    checkpoint.open_ordering_id = block->get_key().ordering_id;
    checkpoint.state_root = make_test_hash(variant);
    return checkpoint;
  }

  void announce_proof(uint32_t sender_index, Proof proof) {
    ASSERT_TRUE(proofs.handle_announcement(sender_index, std::move(proof)));
    simulator.run_for(1ms);
  }

  BlockPtr block = append_block(10)->block;
};

TEST_F(ProofPoolTest, DropsOnlyTheProofThatContradictsTheTrueCheckpoint) {
  announce_proof(1, make_proof(get_boundary(0), make_middle_checkpoint(1)));
  announce_proof(2, make_proof(make_middle_checkpoint(2), get_boundary(1)));
  ASSERT_TRUE(proofs.is_range_proven(*block, {5, 10}));

  proofs.remove_contradicting_proofs(block->get_key(), make_middle_checkpoint(1));
  EXPECT_TRUE(proofs.is_range_proven(*block, {0, 5}));
  EXPECT_FALSE(proofs.is_banned(1));
  EXPECT_TRUE(proofs.is_banned(2));
  announce_proof(2, make_proof(make_middle_checkpoint(1), get_boundary(1)));
  EXPECT_FALSE(proofs.is_range_proven(*block, {5, 10}));
}

TEST_F(ProofPoolTest, OverlappingProofsCoverARangeDespiteALongerDeadEnd) {
  const auto announce_range = [&](uint32_t sender_index, uint32_t begin, uint32_t end) {
    Checkpoint first = make_middle_checkpoint(1);
    Checkpoint last = first;
    first.transaction_index = begin;
    last.transaction_index = end;
    announce_proof(sender_index, make_proof(first, last));
  };
  announce_range(1, 1, 6);
  announce_range(2, 1, 4);
  announce_range(2, 7, 8);
  EXPECT_FALSE(proofs.is_range_proven(*block, {1, 8}));
  announce_range(2, 4, 7);
  EXPECT_TRUE(proofs.is_range_proven(*block, {1, 8}));
  EXPECT_TRUE(proofs.has_proof_from(2, *block, {1, 8}));
  EXPECT_FALSE(proofs.has_proof_from(1, *block, {1, 8}));
  announce_range(1, 6, 8);
  EXPECT_EQ(proofs.select_pieces(*block).size(), 2);
}

TEST_F(ProofPoolTest, ConfirmsOnlyABlockProofThatBeginsAtTheTrueParent) {
  Checkpoint wrong_begin = get_boundary(0);
  wrong_begin.state_root = make_test_hash(1);
  announce_proof(1, make_proof(wrong_begin, get_boundary(1)));
  EXPECT_EQ(proofs.confirm_block_proof(*block, genesis_header), nullptr);
  EXPECT_TRUE(proofs.is_banned(1));

  announce_proof(2, make_proof(get_boundary(0), get_boundary(1)));
  EXPECT_NE(proofs.confirm_block_proof(*block, genesis_header), nullptr);
}

TEST_F(ProofPoolTest, ProofsOfForksDoNotKeepTheQuotaOfTheirSenderFull) {
  Genesis genesis = chain.get_context().genesis;
  genesis.proof_profile.proof_size = find_proof_profile("stark").value().proof_size;
  HolderContext small_quota_context = context;
  small_quota_context.chain = create_chain_context(genesis).value();
  ProofPool pool(small_quota_context, *verifier);
  for (uint64_t index = 0; index < 200; ++index) {
    Checkpoint fork_end = make_middle_checkpoint(1);
    fork_end.open_ordering_id = make_test_hash(index);
    ASSERT_TRUE(pool.handle_announcement(1, make_proof(get_boundary(0), fork_end)));
  }
  const auto is_true_proof_accepted = [&] {
    EXPECT_TRUE(pool.handle_announcement(1, make_proof(get_boundary(0), make_middle_checkpoint(1))));
    simulator.run_for(1s);
    return pool.is_range_proven(*block, {0, 5});
  };
  ASSERT_FALSE(is_true_proof_accepted());
  pool.evict_fork_proofs([&](const BlockKey& block_key) { return block_key == block->get_key(); });
  EXPECT_TRUE(is_true_proof_accepted());
}

TEST_F(ProofPoolTest, BansTheSenderOfAProofThatDoesNotVerify) {
  Proof proof = make_proof(get_boundary(0), get_boundary(1));
  proof.statement.end.state_root = make_test_hash(1);
  announce_proof(3, proof);
  EXPECT_TRUE(proofs.is_banned(3));
  EXPECT_FALSE(proofs.has_proofs(*block));
}

}  // namespace
}  // namespace proofledger
