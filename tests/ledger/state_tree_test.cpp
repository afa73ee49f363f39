#include <gtest/gtest.h>

#include <random>

#include "support/test_ledger.hpp"

namespace proofledger {
namespace {

// Steps of 50 transfers stay on one thread, which the properties compare with the model.
TEST(StateTreeTest, ParallelUpdateGivesTheRootOfSmallUpdates) {
  constexpr uint32_t block_size = 3000;
  const std::vector<Account> accounts(70'001, {.balance = 10'000, .currency = test_currency, .mode = AccountMode::ids});
  const TestChain chain(make_test_chain_options(accounts));
  TestLedger ledger(chain.get_context(), accounts);
  TestLedger reference(chain.get_context(), accounts);
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be repeatable.
  // All accounts, adjacent ones, and those at the end of the tree.
  for (const auto& [first_id, count] : {std::pair(0U, 70'001U), {30'000, 1500}, {65'000, 5001}}) {
    std::vector<Transaction> transactions(block_size);
    for (Transaction& transaction : transactions) {
      const auto draw_account = [&] { return static_cast<AccountId>(first_id + (random() % count)); };
      transaction = {.sender = draw_account(),
                     .nonce = no_nonce,
                     .expiry_height = UINT64_MAX,
                     .operation = Transfer{.recipient = draw_account(), .amount = 1, .currency = test_currency}};
      transaction.format = TransactionFormat::version_2;
      transaction.payment = make_test_payment({}, transaction.sender, fmt::format("{:x}z", random()));
    }
    reference.append_block(transactions);
    const ExecutedBlockPtr executed = ledger.append_block(std::move(transactions));
    ASSERT_GT(std::ranges::count(executed->results.results, ExecutionResult(Outcome::applied)), block_size / 2);
    const Height height = executed->block->descriptor.height;
    for (uint32_t index = 50; index < block_size; index += 50) reference.committer->compute_checkpoint(height, index);
    const BlockHeader expected = reference.committer->commit_block(height)->header;
    EXPECT_EQ(ledger.committer->commit_block(height)->header, expected);
    EXPECT_EQ(ledger.committer->compute_checkpoint(height, 50), reference.committer->compute_checkpoint(height, 50));
    ledger.finalize(height);
    EXPECT_TRUE(verify_account_proof(ledger.committer->prove_finalized_account(first_id, 0), expected.state_root));
  }
}

}  // namespace
}  // namespace proofledger
