#include "ledger/ledger_fixture.hpp"

namespace proofledger {
namespace {

class ExecutorTest : public LedgerFixture {
 protected:
  /// Executes a block of one transaction and returns the name of its result.
  std::string execute_transaction(const Transaction& transaction) {
    const ExecutionResult result = ledger.append_block({transaction}, rules_version)->results.results.front();
    const auto* outcome = std::get_if<Outcome>(&result);
    return outcome != nullptr ? get_outcome_name(*outcome) : get_skip_reason_name(std::get<SkipReason>(result));
  }
  std::string execute_operation(AccountId sender, Nonce nonce, const Operation& operation) {
    return execute_transaction(sign_operation(sender, nonce, operation));
  }
  Account get_account(AccountId account_id) const { return ledger.executor->find_executed_account(account_id).value(); }

  RulesVersion rules_version = current_rules_version;
  const Transfer payment{.recipient = 2, .amount = 5};
  const PublicKey other_key = make_test_wallet_key(99).get_public_key();
};

TEST_F(ExecutorTest, RecognizesAResubmissionAfterExpiryAndKeyRotation) {
  const Transaction transfer = make_test_transfer(chain.chain_id, {.expiry_height = 1});
  EXPECT_EQ(execute_transaction(transfer), "applied");
  EXPECT_EQ(execute_operation(0, 1, RotateKey{other_key}), "applied");
  EXPECT_EQ(execute_transaction(transfer), "nonce_used");
  EXPECT_EQ(execute_transaction(make_test_transfer(chain.chain_id, {.nonce = 2, .expiry_height = 1})), "expired");
  EXPECT_EQ(execute_operation(0, 2, payment), "wrong_key");
  EXPECT_EQ(get_account(0).balance, test_wallet_balance - 1);
  EXPECT_EQ(get_account(0).next_nonce, 2);
}

TEST_F(ExecutorTest, BusinessFailuresConsumeOnlyTheNonce) {
  EXPECT_EQ(execute_operation(1, 0, Transfer{.recipient = 2, .amount = amount_max}), "insufficient_funds");
  EXPECT_EQ(execute_operation(1, 1, Transfer{.recipient = wallet_count, .amount = 1}), "unknown_recipient");
  EXPECT_EQ(execute_operation(1, 2, OpenAccount{other_key, test_currency}), "not_registrar");
  EXPECT_EQ(execute_operation(0, 0, OpenAccount{other_key, {'J', 'P', 'Y'}}), "unknown_currency");
  accounts[1].next_nonce = 3;
  EXPECT_EQ(get_account(1), accounts[1]);
  EXPECT_EQ(ledger.executor->get_account_count(), wallet_count);
}

TEST_F(ExecutorTest, SelfTransferNeedsFundsAndKeepsTheBalance) {
  EXPECT_EQ(execute_operation(1, 0, Transfer{.recipient = 1, .amount = test_wallet_balance}), "applied");
  EXPECT_EQ(execute_operation(1, 1, Transfer{.recipient = 1, .amount = test_wallet_balance + 1}), "insufficient_funds");
  EXPECT_EQ(get_account(1).balance, test_wallet_balance);
}

TEST_F(ExecutorTest, InvalidFieldsChangeNothing) {
  const std::vector<Operation> operations{Transfer{.amount = 0}, Transfer{.amount = amount_max + 1}, CancelNonces{4},
                                          CancelNonces{UINT64_MAX}};
  for (const Operation& operation : operations) EXPECT_EQ(execute_operation(0, 5, operation), "invalid_fields");
  EXPECT_EQ(execute_operation(0, UINT64_MAX, payment), "invalid_fields");
  EXPECT_EQ(get_account(0), accounts[0]);
}

TEST_F(ExecutorTest, CancellationNeedsItsWholeRangeUnused) {
  EXPECT_EQ(execute_operation(1, 5, payment), "applied");
  EXPECT_EQ(execute_operation(1, 0, CancelNonces{9}), "invalid_fields");
  EXPECT_EQ(execute_operation(1, 5, CancelNonces{9}), "nonce_used");
  EXPECT_EQ(execute_operation(1, 0, CancelNonces{4}), "applied");
  EXPECT_EQ(execute_operation(1, 3, payment), "nonce_used");
  EXPECT_EQ(get_account(1).next_nonce, 6);
}

TEST_F(ExecutorTest, ExhaustsAndRestoresTheWholeNonceSpace) {
  EXPECT_EQ(execute_operation(1, nonce_max, payment), "applied");
  EXPECT_EQ(execute_operation(1, 0, CancelNonces{nonce_max - 1}), "applied");
  EXPECT_EQ(get_account(1).next_nonce, UINT64_MAX);
  EXPECT_EQ(execute_operation(1, UINT64_MAX, payment), "invalid_fields");
  ledger.roll_back(0);
  EXPECT_EQ(get_account(1), accounts[1]);
}

TEST_F(ExecutorTest, FullRangeSetOfVersion1AcceptsTheLowestAndAdjacentNonces) {
  rules_version = RulesVersion::version_1;
  for (Nonce index = 1; index <= nonce_range_count_max; ++index)
    ASSERT_EQ(execute_operation(1, 10 * index, payment), "applied");
  EXPECT_EQ(execute_operation(1, 15, payment), "nonce_ranges_full");
  for (const Nonce nonce : {0, 9, 11}) EXPECT_EQ(execute_operation(1, nonce, payment), "applied");
  EXPECT_EQ(execute_operation(1, 1, CancelNonces{8}), "applied");
  EXPECT_EQ(execute_operation(1, 15, payment), "applied");
}

TEST_F(ExecutorTest, OutcomeRecordsOmitSkipsAndNameOpenedAccounts) {
  const OpenAccount opening{other_key, test_currency};
  const std::vector transactions{sign_operation(0, 0, opening), sign_operation(0, 0, opening),
                                 sign_operation(1, 0, opening), sign_operation(1, 3, CancelNonces{7}),
                                 sign_operation(0, 1, opening)};
  ledger.append_block(transactions);
  const CommittedBlockPtr committed = ledger.committer->commit_block(1);
  const std::vector<OutcomeRecord> expected{
      {hash_transaction(transactions[0]), 0, 0, 0, Outcome::applied, wallet_count},
      {hash_transaction(transactions[2]), 1, 0, 0, Outcome::not_registrar, 0},
      {hash_transaction(transactions[3]), 1, 3, 7, Outcome::applied, 0},
      {hash_transaction(transactions[4]), 0, 1, 1, Outcome::applied, wallet_count + 1}};
  EXPECT_EQ(committed->outcomes.records, expected);
  EXPECT_EQ(committed->outcomes.transaction_indexes, (std::vector<uint32_t>{0, 2, 3, 4}));
  EXPECT_EQ(committed->header.outcome_count, 4);
  EXPECT_EQ(committed->header.outcome_root, MerkleTree(hash_outcome_records(expected)).get_root());
  EXPECT_EQ(committed->header.parent_hash, hash_header(chain.genesis_header));
  EXPECT_EQ(committed->header.ordering_id, committed->executed->block->ordering_id);
}

TEST_F(ExecutorTest, LoadsAStateThatOutgrowsTheHeapAndSeveralMappings) {
  std::vector<Account> many_accounts(200'001, accounts[0]);
  for (size_t index = 0; index < many_accounts.size(); ++index) many_accounts[index].balance = index;
  const TestChain large_chain(make_test_chain_options(many_accounts));
  const TestLedger large_ledger(large_chain.get_context(), many_accounts);
  EXPECT_EQ(large_ledger.committer->compute_initial_root(), compute_test_state_root(many_accounts));
  EXPECT_TRUE(large_ledger.executor->read_snapshot_accounts(large_ledger.executor->begin_snapshot()) == many_accounts);
}

TEST_F(ExecutorTest, SnapshotOfManyAccountsKeepsItsStateWhileTransfersFinalize) {
  const std::vector<Account> many_accounts(50'000, accounts[0]);
  const TestChain large_chain(make_test_chain_options(many_accounts));
  TestLedger large_ledger(large_chain.get_context(), many_accounts);
  large_ledger.executor->begin_snapshot();
  std::vector<Account> read_accounts;
  std::vector transactions(300, sign_operation(0, 0, Transfer{}));
  for (uint32_t height = 1; read_accounts.size() < many_accounts.size(); ++height) {
    for (uint32_t index = 0; index < transactions.size(); ++index) {
      transactions[index].sender = 49'999 - index * 163;
      transactions[index].nonce = height - 1;
      transactions[index].operation = Transfer{index * height * 97 % 50'000, 1};
    }
    large_ledger.append_block(transactions);
    large_ledger.executor->finalize(height);
    std::ranges::move(large_ledger.executor->read_snapshot_accounts(7001), std::back_inserter(read_accounts));
  }
  EXPECT_TRUE(read_accounts == many_accounts);
  EXPECT_GT(large_ledger.executor->find_finalized_account(49'999)->next_nonce, 0);
}

TEST_F(ExecutorTest, LargeBlocksGiveTheRootOfAFullRebuildAlsoAfterARollback) {
  for (const uint32_t account_count : {5U, 4093U, 4096U, 70'001U}) {
    std::vector<Account> many_accounts(account_count, accounts[0]);
    const TestChain large_chain(make_test_chain_options(many_accounts));
    TestLedger large_ledger(large_chain.get_context(), many_accounts);
    for (const uint32_t stride : {7919U, 13U}) {
      std::vector transactions(4000, sign_operation(0, 0, OpenAccount{other_key, test_currency}));
      for (uint32_t index = 0; index < transactions.size(); ++index) {
        transactions[index].nonce = index;
        if (index % 100 != 0) transactions[index].operation = Transfer{index * stride % account_count, 1};
      }
      large_ledger.append_block(transactions);
      std::vector<Account> executed(large_ledger.executor->get_account_count());
      ASSERT_EQ(executed.size(), account_count + 40);
      for (AccountId id = 0; id < executed.size(); ++id)
        executed[id] = *large_ledger.executor->find_executed_account(id);
      EXPECT_EQ(large_ledger.committer->commit_block(1)->header.state_root, compute_test_state_root(executed));
      large_ledger.roll_back(0);
    }
  }
}

}  // namespace
}  // namespace proofledger
