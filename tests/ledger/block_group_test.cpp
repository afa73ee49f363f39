#include <gtest/gtest.h>

#include "ledger/random_ledger.hpp"

namespace proofledger {
namespace {

constexpr uint32_t seed_count = 150;

/// Executes up to 6 random blocks. Returns the headers of all unfinalized ones, from a committer without groups.
std::vector<BlockHeader> append_blocks(RandomLedger& random) {
  for (int count = random.draw_integer(1, 6); count > 0; --count) random.append_random_block();
  TestLedger reference(random.get_chain(), random.get_model(0).list_accounts());
  std::vector<BlockHeader> headers;
  for (Height height = 1; height <= random.get_executed_height(); ++height) {
    const auto block = std::make_shared<const Block>(random.get_block(height));
    reference.committer->append_block(reference.executor->execute_block(block));
    const BlockHeader& header = reference.committer->commit_block(height)->header;
    if (height > random.get_ledger().executor->get_finalized_height()) headers.push_back(header);
  }
  return headers;
}

/// Returns the headers that commit_final_blocks() yields for `final_headers`.
std::vector<BlockHeader> commit_group(RandomLedger& random, std::span<const BlockHeader> final_headers) {
  std::vector<BlockHeader> headers;
  for (const CommittedBlockPtr& block : random.get_ledger().committer->commit_final_blocks(final_headers)) {
    EXPECT_EQ(block->outcomes.tree.get_root(), block->header.outcome_root);
    headers.push_back(block->header);
  }
  return headers;
}

void expect_finalized_proofs(RandomLedger& random) {
  const TestLedger& ledger = random.get_ledger();
  const ReferenceModel& model = random.get_model(ledger.executor->get_finalized_height());
  const Hash state_root = model.compute_state_root();
  for (AccountId account_id = 0; account_id < model.get_account_count(); ++account_id) {
    EXPECT_TRUE(verify_account_proof(ledger.committer->prove_finalized_account(account_id, 0), state_root))
        << "account " << account_id;
  }
}

TEST(BlockGroupTest, GroupCanBeFinalizedAndDroppedAtAnyHeight) {
  for (uint32_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomLedger random(seed, 2 + seed % 50, /*draws_controls=*/seed % 3 == 0);
    TestLedger& ledger = random.get_ledger();
    for (int round = 0; round < 5; ++round) {
      std::vector<BlockHeader> headers = append_blocks(random);
      headers.resize(random.draw_integer<size_t>(1, headers.size()));
      EXPECT_EQ(commit_group(random, headers), headers);
      expect_finalized_proofs(random);
      ledger.finalize(random.draw_integer(ledger.executor->get_finalized_height(), random.get_executed_height()));
      expect_finalized_proofs(random);
      random.roll_back(random.draw_integer(ledger.executor->get_finalized_height(), random.get_executed_height()));
    }
  }
}

TEST(BlockGroupTest, GroupWithAWrongHeaderYieldsTheComputedHeaders) {
  constexpr std::array fields{&BlockHeader::state_root, &BlockHeader::outcome_root, &BlockHeader::ordering_id,
                              &BlockHeader::next_membership_hash, &BlockHeader::parent_hash};
  for (uint32_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomLedger random(seed, 2 + seed % 50);
    const std::vector<BlockHeader> expected_headers = append_blocks(random);
    std::vector<BlockHeader> headers = expected_headers;
    const auto field = fields[seed % fields.size()];
    const auto wrong_index = random.draw_integer<size_t>(0, headers.size() - 1);
    headers[wrong_index].*field = hash_header(headers[wrong_index]);
    for (size_t index = wrong_index + 1; index < headers.size(); ++index) {
      headers[index].parent_hash = hash_header(headers[index - 1]);
      // A state that has diverged stays different.
      if (field == &BlockHeader::state_root) headers[index].state_root = headers[wrong_index].state_root;
    }
    EXPECT_EQ(commit_group(random, headers), expected_headers);
    random.get_ledger().finalize(random.get_executed_height());
    expect_finalized_proofs(random);
  }
}

// The returned root also shows that the group has not computed it.
TEST(BlockGroupDeathTest, FinalizingInsideAGroupVerifiesTheSkippedRoot) {
  const std::vector<Account> accounts = make_test_accounts(4);
  const TestChain chain(make_test_chain_options(accounts));
  std::array ledgers{TestLedger(chain.get_context(), accounts), TestLedger(chain.get_context(), accounts)};
  std::vector<BlockHeader> headers;
  for (Nonce nonce = 0; nonce < 2; ++nonce) {
    for (TestLedger& ledger : ledgers)
      ledger.append_block({make_test_transfer(chain.get_context().chain_id, {.nonce = nonce})});
    headers.push_back(ledgers[0].committer->commit_block(nonce + 1)->header);
  }
  headers[0].state_root = Hash();
  headers[1].parent_hash = hash_header(headers[0]);
  Committer& committer = *ledgers[1].committer;
  EXPECT_EQ(committer.commit_final_blocks(headers).front()->header, headers[0]);
  EXPECT_DEATH(committer.finalize(1), "execution of block 1 does not give the state root");
}

}  // namespace
}  // namespace proofledger
