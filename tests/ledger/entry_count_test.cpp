#include "ledger/id_fixture.hpp"

namespace proofledger {
namespace {

/// The legacy wallet has enabled its entry count.
class EntryCountTest : public IdFixture {
 protected:
  void SetUp() override {
    IdFixture::SetUp();
    ASSERT_EQ(execute(legacy_wallet, payment), "applied");
    ASSERT_EQ(prove_account().entry_count, 0);
    ASSERT_EQ(enable_count(), "applied");
  }

  std::string enable_count() {
    return execute(sign_again({legacy_wallet, next_nonces[legacy_wallet]++, 1000, EnableEntryCount()}));
  }

  Account prove_account() {
    const Hash state_root = get_state_root();
    ledger.finalize(ledger.executor->get_executed_height());
    const AccountProof proof = ledger.committer->prove_finalized_account(legacy_wallet, 0);
    EXPECT_EQ(get_error_code(verify_account_proof(proof, state_root)), "ok");
    return proof.account;
  }
};

TEST_F(EntryCountTest, RisesOnceForEachEntryOfTheStatement) {
  EXPECT_EQ(prove_account().entry_count, 1);
  ASSERT_EQ(execute_key("credits", 0, AtomicTransfer{{{1, legacy_wallet, 1}, {1, legacy_wallet, 2}}}), "applied");
  ASSERT_EQ(execute(legacy_wallet, overdraft), "insufficient_funds");
  ASSERT_EQ(execute_key("cosigned", 0, AtomicTransfer{{{legacy_wallet, 1, amount_max}}}), "insufficient_funds");
  ASSERT_EQ(enable_count(), "applied");
  EXPECT_EQ(prove_account().entry_count, 5);

  ASSERT_EQ(execute_key("failed credit", 0, Transfer{legacy_wallet, amount_max}), "insufficient_funds");
  ASSERT_EQ(execute_key("salts", 0, SaltAccounts{0, 5}), "applied");
  ASSERT_EQ(execute_key("unrelated", 0, payment), "applied");
  EXPECT_EQ(prove_account().entry_count, 5);
}

TEST_F(EntryCountTest, WitnessCannotReplaceTheCountByItsHash) {
  ledger.append_block({sign_attempt(1, make_attempt(1, "credit"), Transfer{legacy_wallet, 1})});
  SegmentWitness witness = ledger.committer->build_witness({ledger.executor->get_executed_height(), 0, 1});
  Account& account = witness.accounts.back();
  account.sections = account.list_all_sections();
  account.entry_count = 0;
  EXPECT_EQ(get_error_code(replay_segment(chain, witness)), "witness_invalid");
}

TEST_F(EntryCountTest, IdProofHoldsWithoutAnIdSection) {
  EXPECT_EQ(prove_key(legacy_wallet, "absent"), "0 unused");
}

TEST(EntryCountOfALargeLedgerTest, FailureChangesTheProofOfACosignerInAnotherSubtree) {
  constexpr AccountId cosigner = 4100;
  std::vector<Account> accounts(size_t{3} * 4096, make_test_accounts(1).front());
  accounts[cosigner].entry_count = 1;
  const TestChain chain(make_test_chain_options(accounts));
  TestLedger ledger(chain.get_context(), accounts);
  ledger.append_block(
      {cosign_test_transaction(chain.get_context().chain_id, {0, 0, 9, AtomicTransfer{{{cosigner, 0, amount_max}}}})});
  const Hash state_root = ledger.committer->commit_block(1)->header.state_root;
  ledger.finalize(1);
  EXPECT_EQ(ledger.committer->prove_finalized_account(cosigner, 0).account.entry_count, 2);
  EXPECT_EQ(get_error_code(verify_account_proof(ledger.committer->prove_finalized_account(0, 0), state_root)), "ok");
}

}  // namespace
}  // namespace proofledger
