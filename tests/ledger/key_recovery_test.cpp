#include "ledger/control_fixture.hpp"

namespace proofledger {
namespace {

/// The agent is the owner's recovery account, and has requested new_key.
class KeyRecoveryTest : public ControlFixture {
 protected:
  static constexpr AccountId agent = 0;
  static constexpr AccountId owner = 1;
  static constexpr AccountId stranger = 2;
  static constexpr uint32_t new_key = 20;
  static constexpr RecoveryPolicy policy{agent, 20, 10};

  void SetUp() override {
    ControlFixture::SetUp();
    ASSERT_EQ(send(owner, SetRecovery{policy}), "applied");
    ASSERT_EQ(request(), "applied");
    due_time_ms = ledger.executor->get_executed_height() + policy.delay_ms + margin_ms;
  }

  std::string request(uint32_t key_index = new_key) { return send(agent, RequestRecovery{owner, get_key(key_index)}); }
  std::string complete(uint32_t key_index = new_key) {
    return send(agent, CompleteRecovery{owner, get_key(key_index)});
  }

  /// Unlike that of set_frozen(), its transaction outlasts the margin.
  void send_freezing(AccountId account_id, bool is_frozen) {
    ASSERT_EQ(send(compliance_authority, SetFrozen{account_id, is_frozen}), "applied");
  }

  const uint64_t margin_ms = get_recovery_margin_ms(compute_lag_max_ms(chain.genesis.proof_profile));
  /// Includes the margin.
  uint64_t due_time_ms = 0;
};

TEST_F(KeyRecoveryTest, KeyChangesAtTheDueTimeAndOnlyOnce) {
  const Transaction old_payment = make_transaction(owner, payment);
  advance_time(due_time_ms - 2);
  EXPECT_EQ(send_with(owner, payment, new_key), "wrong_key");
  EXPECT_EQ(complete(), "recovery_delay_pending");
  ASSERT_EQ(complete(), "applied");
  EXPECT_EQ(execute(old_payment), "wrong_key");
  EXPECT_EQ(send_with(owner, RotateKey{get_key(21)}, new_key), "applied");
  EXPECT_EQ(complete(), "recovery_not_requested");
  EXPECT_EQ(get_account(owner).key, get_key(21));
  EXPECT_EQ(get_account(owner).controls->recovery, RecoveryState{policy});
}

TEST_F(KeyRecoveryTest, ClockJumpDoesNotShortenTheBlockCount) {
  for (uint32_t index = 1; index < policy.delay_block_count; ++index) {
    EXPECT_EQ(execute_at(make_transaction(agent, CompleteRecovery{owner, get_key(new_key)}), UINT64_MAX),
              Outcome::recovery_delay_pending);
  }
  EXPECT_EQ(execute_at(make_transaction(agent, CompleteRecovery{owner, get_key(new_key)}), UINT64_MAX),
            Outcome::applied);
}

TEST_F(KeyRecoveryTest, HaltOrClockJumpDoesNotShortenTheDelay) {
  ledger.paused_ms = 500;
  advance_time(due_time_ms + ledger.paused_ms - 1);
  EXPECT_EQ(complete(), "recovery_delay_pending");
  EXPECT_EQ(complete(), "applied");
}

TEST_F(KeyRecoveryTest, EarlierPauseDoesNotLengthenTheDelay) {
  ledger.paused_ms = 3;
  ASSERT_EQ(request(), "applied");
  advance_time(ledger.executor->get_executed_height() + policy.delay_ms + margin_ms - 1);
  EXPECT_EQ(complete(), "recovery_delay_pending");
  EXPECT_EQ(complete(), "applied");
}

TEST_F(KeyRecoveryTest, RequestOfRulesVersion3KeepsItsDelayAndGainsTheMargin) {
  const auto execute_under_version_3 = [&](const Operation& operation) {
    return ledger.append_block({make_transaction(agent, operation)}, RulesVersion::version_3)->results.results.front();
  };
  ASSERT_EQ(execute_under_version_3(RequestRecovery{owner, get_key(new_key)}), ExecutionResult(Outcome::applied));
  const uint64_t earlier_due_time_ms = ledger.executor->get_executed_height() + policy.delay_ms;
  advance_time(earlier_due_time_ms);
  EXPECT_EQ(execute_under_version_3(CompleteRecovery{owner, get_key(new_key)}), ExecutionResult(Outcome::applied));
  ledger.roll_back(earlier_due_time_ms - 1);
  advance_time(earlier_due_time_ms + margin_ms - 1);
  EXPECT_EQ(complete(), "recovery_delay_pending");
  EXPECT_EQ(complete(), "applied");
}

TEST_F(KeyRecoveryTest, DueTimeDoesNotOverflow) {
  ASSERT_EQ(execute_at(make_transaction(agent, RequestRecovery{owner, get_key(new_key)}), UINT64_MAX - 1),
            Outcome::applied);
  EXPECT_EQ(find_recovery(get_account(owner).controls)->request.value().due_time_ms, UINT64_MAX);
}

TEST_F(KeyRecoveryTest, FirstOfACancellationAndACompletionInOneBlockWins) {
  advance_time(due_time_ms);
  const Height height = ledger.executor->get_executed_height();
  const Transaction cancellation = make_transaction(owner, CancelRecovery{owner});
  const Transaction completion = make_transaction(agent, CompleteRecovery{owner, get_key(new_key)});
  EXPECT_EQ(ledger.append_block({completion, cancellation})->results.results,
            (std::vector<ExecutionResult>{Outcome::applied, SkipReason::wrong_key}));
  ledger.roll_back(height);
  EXPECT_EQ(ledger.append_block({cancellation, completion})->results.results,
            (std::vector<ExecutionResult>{Outcome::applied, Outcome::recovery_not_requested}));
  EXPECT_EQ(get_account(owner).key, get_key(owner));
}

TEST_F(KeyRecoveryTest, OnlyTheRecoveryAccountRequestsAndCompletes) {
  advance_time(due_time_ms);
  for (const AccountId sender : {owner, stranger}) {
    EXPECT_EQ(send(sender, RequestRecovery{owner, get_key(21)}), "not_recovery_account");
    EXPECT_EQ(send(sender, CompleteRecovery{owner, get_key(new_key)}), "not_recovery_account");
  }
  EXPECT_EQ(send(stranger, CancelRecovery{owner}), "not_recovery_account");
  EXPECT_EQ(send(agent, RequestRecovery{stranger, get_key(21)}), "not_recovery_account");
  EXPECT_EQ(send(agent, RequestRecovery{1000, get_key(21)}), "not_recovery_account");
  EXPECT_EQ(send(agent, CancelRecovery{owner}), "applied");
  EXPECT_EQ(send(owner, CancelRecovery{owner}), "recovery_not_requested");
}

TEST_F(KeyRecoveryTest, AnotherKeyNeedsAnotherDelay) {
  advance_time(due_time_ms);
  EXPECT_EQ(complete(21), "recovery_not_requested");
  ASSERT_EQ(request(21), "applied");
  EXPECT_EQ(complete(21), "recovery_delay_pending");
  EXPECT_EQ(complete(), "recovery_not_requested");
}

TEST_F(KeyRecoveryTest, CancelledRequestCannotBeReplayed) {
  const Transaction second_request = make_transaction(agent, RequestRecovery{owner, get_key(new_key)});
  ASSERT_EQ(execute(second_request), "applied");
  ASSERT_EQ(send(owner, CancelRecovery{owner}), "applied");
  EXPECT_EQ(execute(second_request), "nonce_used");
}

TEST_F(KeyRecoveryTest, NewPolicyRemovesTheRequest) {
  advance_time(due_time_ms);
  ASSERT_EQ(send(owner, SetRecovery{policy}), "applied");
  EXPECT_EQ(complete(), "recovery_not_requested");
  ASSERT_EQ(send(owner, SetRecovery()), "applied");
  EXPECT_EQ(request(), "not_recovery_account");
  EXPECT_FALSE(get_account(owner).controls);
}

TEST_F(KeyRecoveryTest, GenerationVoidsTheRequest) {
  const Transaction old_request = make_transaction(agent, RequestRecovery{owner, get_key(new_key)});
  start_generation(7);
  advance_time(due_time_ms);
  EXPECT_EQ(complete(), "recovery_not_requested");
  EXPECT_EQ(execute(old_request), "wrong_generation");
  ASSERT_EQ(request(), "applied");
  advance_time(ledger.executor->get_executed_height() + policy.delay_ms + margin_ms);
  EXPECT_EQ(complete(), "applied");
}

TEST_F(KeyRecoveryTest, FreezeStopsTheRecoveryAccountButNoCancellation) {
  advance_time(due_time_ms);
  send_freezing(agent, true);
  send_freezing(owner, true);
  EXPECT_EQ(complete(), "sender_frozen");
  EXPECT_EQ(request(), "sender_frozen");
  const Height height = ledger.executor->get_executed_height();
  EXPECT_EQ(send(owner, CancelRecovery{owner}), "applied");
  ledger.roll_back(height);
  send_freezing(agent, false);
  ASSERT_EQ(complete(), "applied");
  EXPECT_EQ(send_with(owner, payment, new_key), "sender_frozen");
}

TEST_F(KeyRecoveryTest, CompletionRemovesTheSignersAndKeepsReservationsAndIds) {
  const Reserve reserve{stranger, owner, 100, 1000, {}, test_currency};
  ASSERT_EQ(execute_key("payout-1", 0, reserve), "applied");
  ASSERT_EQ(send(owner, SetSigners{{{get_key(30)}, 1, 50, 1000}, get_key(31)}), "applied");
  EXPECT_EQ(send_with(owner, CancelRecovery{owner}, 31), "wrong_key");
  advance_time(due_time_ms);
  ASSERT_EQ(complete(), "applied");
  for (const uint32_t key_index : {30U, 31U}) EXPECT_EQ(send_with(owner, payment, key_index), "wrong_key");
  EXPECT_EQ(execute(sign_with(sign_attempt(owner, make_attempt(owner, "payout-1"), payment), {{owner, new_key}})),
            "attempt_used");
  const Reservation terms = make_reservation(owner, make_attempt(owner, "payout-1").id, reserve);
  EXPECT_EQ(send_with(owner, VoidReservation{terms}, new_key), "applied");
}

TEST_F(KeyRecoveryTest, OpeningNamesTheRecoveryAccount) {
  EXPECT_EQ(send(agent, OpenRecoverableAccount{get_key(6), test_currency, {6, 1, 1}}), "unknown_account");
  EXPECT_EQ(send(owner, OpenRecoverableAccount{get_key(6), test_currency, policy}), "not_registrar");
  const Height height = ledger.executor->get_executed_height();
  ASSERT_EQ(send(agent, OpenRecoverableAccount{get_key(6), test_currency, policy}), "applied");
  EXPECT_EQ(send(agent, RequestRecovery{6, get_key(new_key)}), "applied");
  ledger.roll_back(height);
  ASSERT_EQ(send(agent, OpenAccount{get_key(6), test_currency}), "applied");
  EXPECT_EQ(send(agent, RequestRecovery{6, get_key(new_key)}), "not_recovery_account");
}

TEST_F(KeyRecoveryTest, InvalidPolicyIsSkipped) {
  for (const RecoveryPolicy& invalid :
       {RecoveryPolicy{owner, 1, 1}, {agent, 0, 1}, {agent, 1, 0}, {agent, control_duration_ms_max + 1, 1}})
    EXPECT_EQ(send(owner, SetRecovery{invalid}), "invalid_fields");
  EXPECT_EQ(send(owner, SetRecovery{RecoveryPolicy{1000, 1, 1}}), "unknown_account");
  EXPECT_EQ(replay_transaction(make_transaction(agent, RequestRecovery{owner, PublicKey()})), "signature_invalid");
}

TEST_F(KeyRecoveryTest, ProofCannotHideTheRequest) {
  const Hash state_root = get_state_root();
  ledger.finalize(ledger.executor->get_executed_height());
  AccountProof proof = decode<AccountProof>(encode(ledger.committer->prove_finalized_account(owner, 0))).value();
  ASSERT_EQ(get_error_code(verify_account_proof(proof, state_root)), "ok");
  EXPECT_EQ(find_recovery(proof.account.controls)->request.value().due_time_ms, due_time_ms - margin_ms);
  const AccountSections sections = proof.account.list_all_sections();
  proof.account.controls = OptionalControls({.recovery = RecoveryState{policy}});
  EXPECT_EQ(get_error_code(verify_account_proof(proof, state_root)), "account_proof_invalid");
  proof.account.controls = {};
  proof.account.sections = sections;
  EXPECT_EQ(get_error_code(verify_account_proof(proof, state_root)), "account_invalid");
}

}  // namespace
}  // namespace proofledger
