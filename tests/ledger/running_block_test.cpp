#include <thread>

#include "ledger/ledger_fixture.hpp"

namespace proofledger {
namespace {

/// `ledger` executes each block at once, and so has the expected state.
class RunningBlockTest : public LedgerFixture {
 protected:
  static constexpr uint32_t block_size = 100 * wallet_count;

  RunningBlockTest() { executor->append_accounts(accounts); }

  ExecutedBlockPtr append_expected_block() {
    const Height height = ledger.executor->get_executed_height();
    std::vector<Transaction> transactions;
    for (uint32_t index = block_size; index-- > 0;) {
      transactions.push_back({.sender = index % wallet_count,
                              .nonce = (height * block_size + index) / wallet_count,
                              .expiry_height = UINT64_MAX,
                              .operation = Transfer{.recipient = index % 7, .amount = 1},
                              .public_key = accounts[index % wallet_count].key});
    }
    ledger.append_block(transactions);
    return ledger.committer->commit_block(height + 1)->executed;
  }

  void expect_equal_accounts() const {
    for (AccountId id = 0; id < wallet_count; ++id) {
      EXPECT_EQ(executor->find_executed_account(id), ledger.executor->find_executed_account(id));
      EXPECT_EQ(executor->find_finalized_account(id), ledger.executor->find_finalized_account(id));
    }
  }

  Amount sum_executed_balances() const {
    const auto pause = executor->pause_execution();
    Amount sum = 0;
    for (AccountId id = 0; id < wallet_count; ++id) sum += executor->get_executed_balance(id);
    return sum;
  }

  std::unique_ptr<Executor> executor = Executor::create(chain, 0);
};

TEST_F(RunningBlockTest, RollbackUndoesAPrefixAndDisablesItsSteps) {
  const ExecutedBlockPtr expected = append_expected_block();
  const ExecutionStep dropped_step = executor->start_block(expected->block);
  ASSERT_TRUE(dropped_step());
  const Transaction& first = expected->block->transactions.front();
  EXPECT_EQ(executor->get_nonce_state(first.sender, first.nonce), NonceState::pending);
  EXPECT_EQ(executor->get_executed_height(), 0);
  executor->roll_back(0);

  const ExecutionStep step = executor->start_block(expected->block);
  EXPECT_FALSE(dropped_step());
  for (AccountId id = 0; id < wallet_count; ++id) EXPECT_EQ(executor->find_executed_account(id), accounts[id]);
  ASSERT_TRUE(step());
  EXPECT_EQ(executor->finish_block()->results.results, expected->results.results);
  EXPECT_FALSE(step());
  expect_equal_accounts();
}

TEST_F(RunningBlockTest, AStepMayOutliveTheExecutor) {
  const ExecutionStep step = executor->start_block(append_expected_block()->block);
  executor.reset();
  EXPECT_FALSE(step());
}

TEST_F(RunningBlockTest, ReadsAndFinalizationMayOverlapTheSteps) {
  const Amount supply = sum_executed_balances();
  for (Height height = 1; height <= 50; ++height) {
    const ExecutedBlockPtr expected = append_expected_block();
    const std::jthread worker([step = executor->start_block(expected->block)] {
      while (step()) continue;
    });
    const Transaction& awaited = expected->block->transactions[height * 20];
    while (executor->get_nonce_state(awaited.sender, awaited.nonce) == NonceState::unused) {
      ASSERT_EQ(sum_executed_balances(), supply);
      std::this_thread::yield();
    }
    executor->finalize(height - 1);
    ledger.finalize(height - 1);
    EXPECT_EQ(executor->find_finalized_account(1), ledger.executor->find_finalized_account(1));
    EXPECT_EQ(executor->finish_block()->results.results, expected->results.results);
    expect_equal_accounts();
  }
}

}  // namespace
}  // namespace proofledger
