#include "ledger/id_fixture.hpp"

namespace proofledger {
namespace {

class AccountModeTest : public IdFixture {
 protected:
  std::string execute_reserved(uint32_t number, const Operation& operation) {
    return execute(sign_attempt(legacy_wallet, {replace_payment_number({}, number)}, operation));
  }
  std::string pay_key(std::string_view key) {
    return execute(sign_attempt(legacy_wallet, make_attempt(legacy_wallet, key), payment));
  }
  ImportedId make_paid_id(std::string_view key) const {
    return {make_attempt(legacy_wallet, key).id, OriginalTransaction{legacy_wallet, 0}};
  }
  std::optional<AccountMode> get_mode(AccountId account_id = legacy_wallet) const {
    return ledger.executor->find_executed_mode(account_id);
  }
};

TEST_F(AccountModeTest, WalletAcceptsFormat1OrIdsButNeverBoth) {
  const auto try_all = [&](std::string_view key) {
    const Transaction format_2 = sign_again(sign_operation(legacy_wallet, payment));
    return std::vector{execute(legacy_wallet, payment), pay_key(key), execute(format_2)};
  };
  using Names = std::vector<std::string>;
  EXPECT_EQ(try_all("a"), (Names{"applied", "import_required", "applied"}));
  ASSERT_EQ(execute_reserved(0, BeginImport()), "applied");
  EXPECT_EQ(try_all("b"), (Names{"format_not_accepted", "import_required", "applied"}));
  ASSERT_EQ(execute_reserved(1, EnableIds()), "applied");
  EXPECT_EQ(try_all("c"), (Names{"format_not_accepted", "applied", "applied"}));
}

TEST_F(AccountModeTest, CosignersModeDecidesToo) {
  EXPECT_EQ(execute(legacy_wallet, AtomicTransfer{{{1, 2, 5}}}), "format_not_accepted");
  const Cosignature cosignature{.account_id = legacy_wallet, .payment = make_attempt(legacy_wallet, "sale")};
  EXPECT_EQ(execute_key("deal", 0, AtomicTransfer{{{legacy_wallet, 1, 5}}, {}, {cosignature}}), "import_required");
  EXPECT_EQ(execute_key("deal", 1, AtomicTransfer{{{legacy_wallet, 1, 5}}}), "applied");
}

TEST_F(AccountModeTest, UsedNonceIsRecognizedAfterTheModeAdvances) {
  const Transaction transaction = sign_operation(legacy_wallet, payment);
  ASSERT_EQ(execute(transaction), "applied");
  ASSERT_EQ(execute_reserved(1, EnableIds()), "applied");
  EXPECT_EQ(execute(transaction), "nonce_used");
}

TEST_F(AccountModeTest, ModeNeverFalls) {
  ASSERT_EQ(execute_reserved(1, EnableIds()), "applied");
  EXPECT_EQ(execute_reserved(0, BeginImport()), "unchanged");
  EXPECT_EQ(get_mode(), AccountMode::ids);
}

TEST_F(AccountModeTest, RollbackRestoresThePreviousMode) {
  const Height height = ledger.executor->get_executed_height();
  ASSERT_EQ(execute_reserved(0, BeginImport()), "applied");
  ASSERT_EQ(execute_reserved(1, EnableIds()), "applied");
  ledger.roll_back(height + 1);
  EXPECT_EQ(get_mode(), AccountMode::importing);
  ledger.roll_back(height);
  ASSERT_EQ(execute_reserved(1, EnableIds()), "applied");
  ledger.roll_back(height);
  EXPECT_EQ(get_mode(), AccountMode::legacy);
}

TEST_F(AccountModeTest, FormatOfTheOpeningDecidesTheMode) {
  ASSERT_EQ(execute(sign_attempt(0, make_attempt(0, "customer"),
                                 OpenAccount{make_test_wallet_key(6).get_public_key(), peso})),
            "applied");
  EXPECT_EQ(get_mode(5), AccountMode::legacy);
  EXPECT_EQ(get_mode(6), AccountMode::ids);
}

TEST_F(AccountModeTest, ImportedKeysDoNotPayAgain) {
  const ImportIds import{{make_paid_id("paid"), {make_attempt(legacy_wallet, "given up").id}}};
  EXPECT_EQ(execute_reserved(2, import), "invalid_fields");
  ASSERT_EQ(execute_reserved(0, BeginImport()), "applied");
  EXPECT_EQ(execute_reserved(2, import), "applied");
  ASSERT_EQ(execute_reserved(1, EnableIds()), "applied");
  EXPECT_EQ(execute_reserved(3, ImportIds{{make_paid_id("new")}}), "invalid_fields");
  EXPECT_EQ(prove_key(legacy_wallet, "paid"), "0 applied");
  EXPECT_EQ(prove_key(legacy_wallet, "given up"), "0 cancelled");
  EXPECT_EQ(pay_key("paid"), "attempt_used");
  EXPECT_EQ(pay_key("given up"), "attempt_used");
  EXPECT_EQ(pay_key("new"), "applied");
}

TEST_F(AccountModeTest, ImportUsesAllItsIdsOrNone) {
  ASSERT_EQ(execute_reserved(0, BeginImport()), "applied");
  ASSERT_EQ(execute_reserved(2, ImportIds{{make_paid_id("a")}}), "applied");
  for (const ImportedId& invalid : {make_paid_id("a"), make_paid_id("b"), ImportedId{enable_ids_id}}) {
    EXPECT_EQ(execute_reserved(3, ImportIds{{make_paid_id("b"), invalid}}), "invalid_fields");
  }
  EXPECT_EQ(execute_reserved(3, ImportIds()), "invalid_fields");
  EXPECT_EQ(prove_key(legacy_wallet, "b"), "0 unused");
}

TEST_F(AccountModeTest, OnlyItsOwnKindUsesAReservedId) {
  EXPECT_EQ(execute_reserved(2, payment), "invalid_fields");
  EXPECT_EQ(execute_reserved(1, CancelId()), "invalid_fields");
  EXPECT_EQ(execute_reserved(1, BeginImport()), "invalid_fields");
  EXPECT_EQ(execute_reserved(0, EnableIds()), "invalid_fields");
  EXPECT_EQ(execute(sign_again({.sender = legacy_wallet, .expiry_height = 1000, .operation = EnableIds()})),
            "invalid_fields");
  ASSERT_EQ(execute_reserved(0, BeginImport()), "applied");
  EXPECT_EQ(execute_reserved(1, ImportIds{{make_paid_id("a")}}), "invalid_fields");
}

TEST(PlaceholderTest, NeitherPaysNorIsPaid) {
  std::vector<Account> accounts = make_test_accounts(2);
  accounts[1].mode = AccountMode::placeholder;
  const TestChain chain(make_test_chain_options(accounts));
  const auto sign = [&](AccountId sender, Nonce nonce, const Operation& operation) {
    return sign_test_format_2(chain.get_context().chain_id, {sender, nonce, 9, operation});
  };
  const ExecutedBlockPtr executed = TestLedger(chain.get_context(), accounts)
                                        .append_block({sign(0, 0, Transfer{1, 1}), sign(1, 0, Transfer{0, 1}),
                                                       sign(0, 1, AtomicTransfer{{{1, 0, 1}}})});
  EXPECT_EQ(
      executed->results.results,
      (std::vector<ExecutionResult>{Outcome::unknown_recipient, SkipReason::unknown_sender, Outcome::unknown_account}));
}

}  // namespace
}  // namespace proofledger
