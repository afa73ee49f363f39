#include "ledger/id_fixture.hpp"

namespace proofledger {
namespace {

using AttemptTest = IdFixture;

TEST_F(AttemptTest, KeyAppliesOnce) {
  EXPECT_EQ(prove_key(1, "invoice-1"), "0 unused");
  EXPECT_EQ(execute_key("invoice-1", 0, payment), "applied");
  EXPECT_EQ(execute_key("invoice-1", 0, payment), "attempt_used");
  EXPECT_EQ(execute_key("invoice-1", 0, Transfer{0, 3}), "attempt_used");
  EXPECT_EQ(execute_key("invoice-1", 1, payment), "attempt_not_open");
  EXPECT_EQ(get_balance(1), test_wallet_balance - 10);
  EXPECT_EQ(prove_key(1, "invoice-1"), "0 applied");
  EXPECT_EQ(prove_key(1, "invoice-2"), "0 unused");
  EXPECT_EQ(prove_key(2, "invoice-1"), "0 unused");
}

TEST_F(AttemptTest, FailureUsesItsAttemptAndOpensOnlyTheNext) {
  EXPECT_EQ(execute_key("rent", 1, payment), "attempt_not_open");
  const Transfer rent{2, test_wallet_balance + 1};
  EXPECT_EQ(execute_key("rent", 0, rent), "insufficient_funds");
  EXPECT_EQ(prove_key(1, "rent"), "0 failed");
  ASSERT_EQ(execute(legacy_wallet, Transfer{1, 1}), "applied");
  EXPECT_EQ(execute_key("rent", 0, rent), "attempt_used");
  EXPECT_EQ(execute_key("rent", 2, rent), "attempt_not_open");
  EXPECT_EQ(execute_key("rent", 1, rent), "applied");
  EXPECT_EQ(prove_key(1, "rent"), "1 applied");
}

TEST_F(AttemptTest, AbortPermitsACorrectionAndCancellationNothing) {
  EXPECT_EQ(execute_key("corrected", 0, AbortAttempt()), "aborted");
  EXPECT_EQ(execute_key("corrected", 0, payment), "attempt_used");
  EXPECT_EQ(execute_key("corrected", 1, payment), "applied");
  EXPECT_EQ(execute_key("corrected", 1, CancelId()), "attempt_used");
  EXPECT_EQ(execute_key("cash", 0, CancelId()), "cancelled");
  EXPECT_EQ(execute_key("cash", 0, payment), "attempt_used");
  EXPECT_EQ(execute_key("cash", 1, payment), "attempt_not_open");
  EXPECT_EQ(prove_key(1, "cash"), "0 cancelled");
}

TEST_F(AttemptTest, UnchangedCountsAsApplied) {
  ASSERT_EQ(execute(sign_attempt(legacy_wallet, {enable_ids_id}, EnableIds())), "applied");
  EXPECT_EQ(execute(sign_attempt(legacy_wallet, make_attempt(legacy_wallet, "thaw"), SetFrozen{1, false})),
            "unchanged");
  EXPECT_EQ(prove_key(legacy_wallet, "thaw"), "0 applied");
}

TEST_F(AttemptTest, FailureOfTheLastAttemptCancelsTheId) {
  // Execution checks no signature.
  std::vector transactions(size_t{attempt_max} + 1, sign_attempt(1, make_attempt(1, "doomed"), overdraft));
  for (size_t index = 0; index < transactions.size(); ++index) {
    transactions[index].payment.value().attempt = static_cast<uint16_t>(index);
  }
  ledger.append_block({transactions.begin(), transactions.end() - 1});
  EXPECT_EQ(prove_key(1, "doomed"), "65534 failed");
  ledger.append_block({transactions.back()});
  EXPECT_EQ(prove_key(1, "doomed"), "65535 cancelled");
}

TEST_F(AttemptTest, UsedAttemptIsRecognizedBeforeGenerationExpiryAndKey) {
  Transaction transaction = sign_attempt(1, make_attempt(1, "invoice-1"), payment);
  ASSERT_EQ(execute(transaction), "applied");
  ASSERT_EQ(execute_key("rotation", 0, RotateKey{make_test_wallet_key(9).get_public_key()}), "applied");
  transaction.generation = 7;
  transaction.expiry_height = 1;
  EXPECT_EQ(execute(sign_again(transaction)), "attempt_used");
}

TEST_F(AttemptTest, OtherGenerationIsSkipped) {
  Transaction transaction = sign_attempt(1, make_attempt(1, "invoice-1"), payment);
  transaction.generation = 7;
  EXPECT_EQ(execute(sign_again(transaction)), "wrong_generation");
  transaction.payment.reset();
  transaction.nonce = 50;
  EXPECT_EQ(execute(sign_again(transaction)), "wrong_generation");
  transaction.generation = 0;
  EXPECT_EQ(execute(sign_again(transaction)), "applied");
}

TEST_F(AttemptTest, ExpiryTimeIsInclusive) {
  Transaction transaction = sign_attempt(1, make_attempt(1, "quote"), payment);
  // The timestamp of a test block is its height.
  transaction.expiry_time_ms = ledger.executor->get_executed_height();
  EXPECT_EQ(execute(sign_again(transaction)), "expired");
  transaction.expiry_time_ms += 2;
  EXPECT_EQ(execute(sign_again(transaction)), "applied");
}

TEST_F(AttemptTest, SignedCurrencyMustBeThatOfTheAccounts) {
  EXPECT_EQ(execute_key("transfer", 0, Transfer{2, 10, {}, peso}), "currency_mismatch");
  EXPECT_EQ(execute_key("legs", 0, AtomicTransfer{{{1, 2, 1}, {1, 2, 1, peso}}}), "currency_mismatch");
  EXPECT_EQ(execute(sign_attempt(0, make_attempt(0, "issue"), Issue{4, 10})), "currency_mismatch");
  EXPECT_EQ(execute(sign_attempt(0, make_attempt(0, "redeem"), Redeem{0, 10, {}, {}, peso})), "currency_mismatch");
  EXPECT_EQ(execute_key("bytes", 0, Transfer{2, 10, {}, {'U', 'S', '\xff'}}), "invalid_fields");
  EXPECT_EQ(get_balance(1), test_wallet_balance);
}

TEST_F(AttemptTest, CosignersIdIsUsedOnlyByAnAppliedTransactionAndOnlyOnce) {
  const auto make_deal = [&](Amount amount) {
    return AtomicTransfer{{{2, 1, amount}}, {}, {{.account_id = 2, .payment = make_attempt(2, "sale")}}};
  };
  EXPECT_EQ(execute_key("deal-1", 0, make_deal(amount_max)), "insufficient_funds");
  EXPECT_EQ(prove_key(2, "sale"), "0 unused");
  EXPECT_EQ(execute_key("deal-1", 1, make_deal(5)), "applied");
  EXPECT_EQ(prove_key(2, "sale"), "0 applied");
  EXPECT_EQ(execute_key("deal-2", 0, make_deal(5)), "cosigner_id_used");
  EXPECT_EQ(prove_key(1, "deal-2"), "0 failed");
  EXPECT_EQ(execute(sign_attempt(2, make_attempt(2, "sale"), Transfer{1, 5})), "attempt_used");
  EXPECT_EQ(get_balance(2), test_wallet_balance - 5);
}

TEST_F(AttemptTest, UndebitedCosignerNeedsItsKeyAndAnOpenAttempt) {
  const auto execute_issuance = [&](std::string_view key, const Cosignature& cosignature) {
    return execute(sign_attempt(0, make_attempt(0, key), Issue{1, 10, {}, {cosignature}}));
  };
  const Cosignature deposit{.account_id = 2, .payment = make_attempt(2, "deposit")};
  EXPECT_EQ(execute_issuance("a", {.account_id = 2, .payment = make_attempt(2, "deposit", 1)}), "cosigner_id_used");
  EXPECT_EQ(execute_issuance("b", deposit), "applied");
  EXPECT_EQ(execute_issuance("c", deposit), "cosigner_id_used");
  EXPECT_EQ(execute_issuance("d", {.account_id = 99}), "unknown_account");
  const RotateKey rotation{make_test_wallet_key(9).get_public_key()};
  ASSERT_EQ(execute(sign_attempt(2, make_attempt(2, "rotation"), rotation)), "applied");
  EXPECT_EQ(execute_issuance("e", deposit), "wrong_cosigner_key");
  EXPECT_EQ(get_balance(1), test_wallet_balance + 10);
}

TEST_F(AttemptTest, CosignersAreDistinctAndIncludeEveryDebitedAccount) {
  const auto execute_list = [&](const std::vector<Cosignature>& cosignatures) {
    Transaction transaction = sign_attempt(1, make_attempt(1, "deal"), AtomicTransfer{{{2, 1, 5}}});
    transaction.operation = replace_cosignatures(transaction.operation, cosignatures);
    return ledger.executor->find_skip_reason(transaction);
  };
  const Cosignature debited{.account_id = 2, .payment = make_attempt(2, "sale")};
  EXPECT_EQ(execute_list({{0}, debited}), std::nullopt);
  EXPECT_EQ(execute_list({{0}}), SkipReason::invalid_fields);
  EXPECT_EQ(execute_list({debited, debited}), SkipReason::invalid_fields);
  EXPECT_EQ(execute_list({{.account_id = 1, .payment = make_attempt(1, "deal")}, debited}), SkipReason::invalid_fields);
  EXPECT_EQ(execute_list({{.account_id = 2, .payment = PaymentAttempt{begin_import_id}}}), SkipReason::invalid_fields);
}

TEST_F(AttemptTest, IdsLeaveTheNoncesUnchanged) {
  ASSERT_EQ(execute(sign_again({.sender = 1, .nonce = 9, .expiry_height = 1000, .operation = payment})), "applied");
  const Account before = ledger.executor->find_executed_account(1).value();
  EXPECT_EQ(execute_key("first", 0, payment), "applied");
  EXPECT_EQ(execute_key("second", 0, payment), "applied");
  EXPECT_EQ(execute_key("nonces", 0, CancelNonces{no_nonce}), "invalid_fields");
  ledger.finalize(ledger.executor->get_executed_height() - 2);
  EXPECT_EQ(ledger.executor->find_finalized_account(1).value().used_nonces, before.used_nonces);
}

TEST_F(AttemptTest, RollbackMakesAnAttemptUnusedAgain) {
  const Hash state_root = get_state_root();
  const Height height = ledger.executor->get_executed_height();
  ASSERT_EQ(execute_key("invoice-1", 0, payment), "applied");
  EXPECT_EQ(ledger.executor->get_attempt_use(1, make_attempt(1, "invoice-1")), NonceState::pending);
  ledger.roll_back(height);
  EXPECT_EQ(get_state_root(), state_root);
  EXPECT_EQ(execute_key("invoice-1", 0, payment), "applied");
}

TEST_F(AttemptTest, EarlierRulesSkipFormat2AndStillRefuseFormat1) {
  for (const RulesVersion version : {RulesVersion::version_1, RulesVersion::version_2}) {
    const ExecutedBlockPtr executed = ledger.append_block(
        {sign_attempt(1, make_attempt(1, "invoice-1"), payment), sign_operation(1, payment)}, version);
    EXPECT_EQ(executed->results.results,
              (std::vector<ExecutionResult>{SkipReason::invalid_fields, SkipReason::format_not_accepted}));
  }
}

TEST(IdStatusTest, SearchFindsEveryLastAttempt) {
  for (uint32_t last_attempt = 0; last_attempt <= attempt_max; ++last_attempt) {
    for (const AttemptState last_state : {AttemptState::failed, AttemptState::applied}) {
      int call_count = 0;
      const IdStatus status = find_id_status({}, [&](const PaymentAttempt& payment) {
        ++call_count;
        if (payment.attempt == last_attempt) return last_state;
        return payment.attempt < last_attempt ? AttemptState::failed : AttemptState::unused;
      });
      ASSERT_EQ(status, (IdStatus{{}, static_cast<uint16_t>(last_attempt), last_state}));
      ASSERT_LE(call_count, 32);
    }
  }
}

}  // namespace
}  // namespace proofledger
