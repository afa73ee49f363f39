#include "ledger/control_fixture.hpp"
#include "ledger/nonce_growth.hpp"
#include "ledger/reservation_rules.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

/// The treasury needs two of three signers. Its hot key may pay 100 in each period of 100 ms.
class SignerTest : public ControlFixture {
 protected:
  static constexpr AccountId issuer = 0;
  static constexpr AccountId treasury = 1;
  static constexpr AccountId recipient = 2;
  static constexpr uint32_t alice = 20;
  static constexpr uint32_t bob = 21;
  static constexpr uint32_t carol = 22;
  static constexpr uint32_t hot_key = 23;
  static constexpr uint32_t outsider = 24;
  static constexpr Transfer large_payment{recipient, 5000, {}, test_currency};

  void SetUp() override {
    ControlFixture::SetUp();
    ASSERT_EQ(send(treasury, make_change({alice, bob, carol})), "applied");
  }

  static SetSigners make_change(const std::vector<uint32_t>& key_indexes, Amount limit = 100) {
    SetSigners change{{.threshold = 2, .hot_key_limit = limit, .hot_key_period_ms = limit != 0 ? 100U : 0U},
                      get_key(hot_key)};
    std::ranges::transform(key_indexes, std::back_inserter(change.policy.keys), get_key);
    std::ranges::sort(change.policy.keys);
    return change;
  }

  std::string send_approved(const Operation& operation) { return send_with(treasury, operation, alice, {bob}); }
  std::string pay_hot(Amount amount) { return send_with(treasury, Transfer{recipient, amount}, hot_key); }
  std::string send_cosigned(AccountId sender, const Operation& operation, uint32_t key_index,
                            const std::vector<uint32_t>& approver_indexes = {}) {
    Transaction transaction = make_transaction(sender, operation);
    add_approvals(transaction, treasury, approver_indexes);
    return execute(sign_with(transaction, {{treasury, key_index}}));
  }
  Transaction make_approved_payment() {
    Transaction transaction = make_transaction(treasury, large_payment);
    add_approvals(transaction, treasury, {bob});
    return sign_with(transaction, {{treasury, alice}});
  }
  Amount get_spent_amount() const { return find_signers(get_account(treasury).controls)->spent_amount; }
};

TEST_F(SignerTest, PaymentNeedsTheThresholdOfDistinctSigners) {
  EXPECT_EQ(send(treasury, payment), "wrong_key");
  EXPECT_EQ(send_with(treasury, payment, alice), "wrong_key");
  EXPECT_EQ(send_with(treasury, payment, alice, {alice}), "wrong_key");
  EXPECT_EQ(send_with(treasury, payment, alice, {outsider, hot_key}), "wrong_key");
  EXPECT_EQ(send_with(treasury, payment, outsider, {alice, bob}), "wrong_key");
  EXPECT_EQ(send_with(treasury, large_payment, hot_key, {alice}), "hot_key_limit_reached");
  EXPECT_EQ(send_with(treasury, large_payment, carol, {alice}), "applied");
  EXPECT_EQ(send_with(treasury, large_payment, hot_key, {alice, bob}), "applied");
  EXPECT_EQ(get_spent_amount(), 0);
}

TEST_F(SignerTest, HotKeyPaysItsLimitOnceWithinThePeriodsLength) {
  advance_time(99);
  ASSERT_EQ(pay_hot(100), "applied");
  const std::string result = pay_hot(100);
  expect_known_failure("a hot key pays its limit on both sides of a period boundary",
                       [&] { EXPECT_EQ(result, "hot_key_limit_reached"); });
}

TEST_F(SignerTest, HotKeyReleasesNoMoreOfItsWalletsReservationThanItsLimit) {
  const auto reserve_approved = [&](Amount amount) {
    const Reserve reserve{recipient, treasury, amount, 1000, {}, test_currency};
    Transaction transaction = make_transaction(treasury, reserve);
    add_approvals(transaction, treasury, {bob});
    EXPECT_EQ(execute(sign_with(transaction, {{treasury, alice}})), "applied");
    return make_reservation(treasury, transaction.payment.value().id, reserve);
  };
  const Reservation large = reserve_approved(5000);
  EXPECT_EQ(send_with(treasury, VoidReservation{large}, hot_key), "hot_key_limit_reached");
  EXPECT_EQ(send_with(treasury, CaptureReservation{large, 4899}, hot_key), "hot_key_limit_reached");
  EXPECT_EQ(send_with(treasury, CaptureReservation{large, 4900}, hot_key), "applied");
  EXPECT_EQ(send_with(treasury, VoidReservation{reserve_approved(100)}, hot_key), "applied");
  EXPECT_EQ(send_approved(VoidReservation{reserve_approved(101)}), "applied");

  const Transaction earlier_void =
      sign_with(make_transaction(treasury, VoidReservation{reserve_approved(101)}), {{treasury, hot_key}});
  EXPECT_EQ(ledger.append_block({earlier_void}, RulesVersion::version_3)->results.results.front(),
            ExecutionResult(Outcome::applied));
}

TEST_F(SignerTest, HotKeyUsesNoIdempotencyKeyThatTheSignersPay) {
  const auto send_hot = [&](const std::string& key, const Operation& operation) {
    return execute(sign_with(sign_attempt(treasury, make_attempt(treasury, key), operation), {{treasury, hot_key}}));
  };
  const std::string cancellation_result = send_hot("invoice-1042", CancelId());
  expect_known_failure("a hot key cancels any idempotency key that it guesses",
                       [&] { EXPECT_NE(cancellation_result, "cancelled"); });
  const std::string payment_result = send_hot("invoice-1043", Transfer{recipient, 1});
  expect_known_failure("a hot key pays with any idempotency key that it guesses",
                       [&] { EXPECT_NE(payment_result, "applied"); });
}

// Admission refuses it, so this takes a lying producer.
TEST_F(SignerTest, ExecutionSkipsAHotKeysUseOfAnImportRecordsId) {
  Transaction cancellation = make_transaction(treasury, CancelId());
  cancellation.nonce = no_nonce;
  cancellation.payment = PaymentAttempt{replace_payment_number(make_attempt(treasury, "record").id, UINT32_MAX)};
  cancellation = sign_with(cancellation, {{treasury, hot_key}});
  EXPECT_EQ(execute(cancellation), "invalid_fields");
  EXPECT_EQ(ledger.append_block({cancellation}, RulesVersion::version_3)->results.results.front(),
            ExecutionResult(Outcome::cancelled));
}

TEST_F(SignerTest, ExecutionLeavesMostOfTheNonceTreeToTheSigners) {
  // Execution checks no signature, and each failed transfer adds a leaf.
  Transaction transfer = sign_with(make_transaction(treasury, Transfer{1000, 1}), {{treasury, hot_key}});
  std::vector<Transaction> transfers;
  for (Nonce page = 1; page <= hot_key_leaf_count_max + 100; ++page) {
    transfer.nonce = page << 20;
    transfers.push_back(transfer);
  }
  EXPECT_EQ(ledger.append_block(transfers)->results.results.back(), ExecutionResult(SkipReason::nonce_ranges_full));
  EXPECT_EQ(ledger.executor->count_nonce_leaves(treasury), hot_key_leaf_count_max);

  Transaction scattered = make_transaction(treasury, payment);
  scattered.nonce = uint64_t{1} << 50;
  const Transaction hot_payment = sign_with(scattered, {{treasury, hot_key}});
  EXPECT_EQ(replay_transaction(hot_payment), "ok");
  EXPECT_EQ(execute(hot_payment), "nonce_ranges_full");
  add_approvals(scattered, treasury, {bob});
  EXPECT_EQ(execute(sign_with(scattered, {{treasury, alice}})), "applied");
  scattered = make_transaction(treasury, Transfer{1000, 1});
  scattered.nonce = (1 << 20) + 1;
  EXPECT_EQ(execute(sign_with(scattered, {{treasury, hot_key}})), "unknown_recipient");
  EXPECT_EQ(ledger.append_block({transfers.back()}, RulesVersion::version_3)->results.results.front(),
            ExecutionResult(Outcome::unknown_recipient));
}

TEST_F(SignerTest, ApprovalCoversEveryTermOfOneTransaction) {
  const Transaction original = make_approved_payment();
  ASSERT_EQ(replay_transaction(original), "ok");
  const std::vector<std::function<void(Transaction&)>> changes{
      [](Transaction& changed) { ++changed.nonce; },
      [](Transaction& changed) { ++changed.generation; },
      [](Transaction& changed) { ++changed.expiry_height; },
      [](Transaction& changed) { ++std::get<Transfer>(changed.operation).amount; },
      [](Transaction& changed) { ++std::get<Transfer>(changed.operation).recipient; },
      [](Transaction& changed) {
        Approval approval = get_approvals(changed).front();
        ++approval.expiry_time_ms;
        add_approval(changed, approval);
      }};
  for (const auto& change : changes) {
    Transaction changed = original;
    change(changed);
    EXPECT_EQ(replay_transaction(sign_with(changed, {{treasury, alice}})), "signature_invalid");
  }
  EXPECT_EQ(find_invalid_signatures(std::array{original}, make_test_hash(9)).size(), 1);
  ASSERT_EQ(execute(original), "applied");
  EXPECT_EQ(execute(sign_with(original, {{treasury, carol}})), "nonce_used");
}

TEST_F(SignerTest, ApprovalForOneWalletDoesNotCountForAnotherWithTheSameSigners) {
  ASSERT_EQ(send(recipient, make_change({alice, bob})), "applied");
  Transaction transaction = make_transaction(recipient, AtomicTransfer{{{treasury, recipient, 5000}}});
  add_approvals(transaction, recipient, {bob});
  const std::map<AccountId, uint32_t> keys{{treasury, alice}, {recipient, alice}};
  Transaction relabelled = transaction;
  Approval approval = get_approvals(transaction).front();
  approval.account_id = treasury;
  add_approval(relabelled, approval);
  EXPECT_EQ(replay_transaction(sign_with(relabelled, keys)), "signature_invalid");
  EXPECT_EQ(execute(sign_with(transaction, keys)), "wrong_cosigner_key");
}

TEST_F(SignerTest, RelayCannotRemoveAnApproval) {
  Transaction transaction = make_transaction(treasury, large_payment);
  add_approvals(transaction, treasury, {alice, bob});
  transaction = sign_with(transaction, {{treasury, hot_key}});
  EXPECT_EQ(decode<Transaction>(encode(transaction)).value(), transaction);
  EXPECT_EQ(get_weight(transaction), 3);
  Transaction changed = transaction;
  set_approvals(changed, {get_approvals(transaction).front()});
  EXPECT_NE(hash_transaction(changed), hash_transaction(transaction));
  EXPECT_EQ(replay_transaction(changed), "signature_invalid");
}

TEST_F(SignerTest, TransactionCannotOutliveItsApproval) {
  Transaction transaction = make_transaction(treasury, large_payment);
  transaction.expiry_time_ms = 50;
  add_approvals(transaction, treasury, {bob});
  const auto send_expiring = [&](uint64_t expiry_time_ms) {
    transaction.expiry_time_ms = expiry_time_ms;
    return execute(sign_with(transaction, {{treasury, alice}}));
  };
  advance_time(48);
  EXPECT_EQ(send_expiring(0), "invalid_fields");
  EXPECT_EQ(send_expiring(51), "invalid_fields");
  EXPECT_EQ(send_expiring(50), "applied");
}

TEST_F(SignerTest, ApprovalEndsWithItsSignerOrGeneration) {
  const Transaction transaction = make_approved_payment();
  const Height height = ledger.executor->get_executed_height();
  ASSERT_EQ(send_approved(make_change({alice, carol})), "applied");
  EXPECT_EQ(execute(transaction), "wrong_key");
  ledger.roll_back(height);
  start_generation(7);
  EXPECT_EQ(execute(transaction), "wrong_generation");
}

TEST_F(SignerTest, HotKeyOnlyPays) {
  for (const Operation& operation : std::vector<Operation>{
           RotateKey{get_key(outsider)}, SetSigners{.new_key = get_key(outsider)},
           SetRecovery{RecoveryPolicy{recipient, 1, 1}}, RequestRecovery{recipient, get_key(outsider)},
           CancelNonces{nonce_max}, OpenAccount{get_key(outsider), test_currency}, Issue{recipient, 1},
           Redeem{treasury, 1}, SetFrozen{recipient, true}, EnableEntryCount()}) {
    EXPECT_EQ(send_with(treasury, operation, hot_key, {alice}), "wrong_key")
        << operation_kind_names.at(operation.index());
  }
  EXPECT_EQ(execute(sign_with(sign_attempt(treasury, make_attempt(treasury, "a"), CancelId()), {{treasury, hot_key}})),
            "cancelled");
}

TEST_F(SignerTest, KeyWithoutALimitHasNoAuthority) {
  ASSERT_EQ(send_approved(make_change({alice, bob}, 0)), "applied");
  EXPECT_EQ(pay_hot(1), "wrong_key");
  EXPECT_EQ(send_with(treasury, payment, hot_key, {alice, bob}), "wrong_key");
  ASSERT_EQ(send_approved(SetSigners{.new_key = get_key(outsider)}), "applied");
  EXPECT_EQ(send_approved(payment), "wrong_key");
  EXPECT_EQ(send_with(treasury, large_payment, outsider), "applied");
}

TEST_F(SignerTest, LimitRestartsExactlyAtThePeriodBoundary) {
  EXPECT_EQ(pay_hot(101), "hot_key_limit_reached");
  EXPECT_EQ(pay_hot(60), "applied");
  EXPECT_EQ(send_with(treasury, Transfer{1000, 40}, hot_key), "unknown_recipient");
  EXPECT_EQ(pay_hot(41), "hot_key_limit_reached");
  EXPECT_EQ(pay_hot(40), "applied");
  advance_time(99);
  EXPECT_EQ(pay_hot(1), "hot_key_limit_reached");
  EXPECT_EQ(pay_hot(100), "applied");
  advance_time(400);
  EXPECT_EQ(pay_hot(101), "hot_key_limit_reached");
  ledger.roll_back(99);
  EXPECT_EQ(find_signers(get_account(treasury).controls)->period_start_ms, 0);
}

TEST_F(SignerTest, OscillatingClockRestartsNoPeriod) {
  const auto pay_at = [&](uint64_t timestamp_ms) {
    return execute_at(sign_with(make_transaction(treasury, Transfer{recipient, 100}), {{treasury, hot_key}}),
                      timestamp_ms);
  };
  EXPECT_EQ(pay_at(200), Outcome::applied);
  for (const uint64_t timestamp_ms : {199U, 200U, 5U, 299U})
    EXPECT_EQ(pay_at(timestamp_ms), Outcome::hot_key_limit_reached);
  EXPECT_EQ(pay_at(300), Outcome::applied);
}

TEST_F(SignerTest, LimitCountsEveryDebitWithoutNetting) {
  EXPECT_EQ(
      send_cosigned(recipient,
                    AtomicTransfer{{{treasury, recipient, 60}, {recipient, treasury, 60}, {treasury, recipient, 41}}},
                    hot_key),
      "hot_key_limit_reached");
  EXPECT_EQ(send_cosigned(recipient, AtomicTransfer{{{treasury, recipient, 30}, {recipient, treasury, 500}}}, hot_key),
            "applied");
  EXPECT_EQ(send_cosigned(issuer, Redeem{treasury, 71}, hot_key), "hot_key_limit_reached");
  EXPECT_EQ(send_cosigned(issuer, Redeem{treasury, 71}, alice), "wrong_cosigner_key");
  EXPECT_EQ(send_cosigned(issuer, Redeem{treasury, 71}, alice, {carol}), "applied");
  EXPECT_EQ(get_spent_amount(), 30);
}

TEST_F(SignerTest, SumOfDebitsDoesNotOverflow) {
  const AtomicTransfer transfer{
      {{treasury, recipient, 3}, {treasury, treasury, amount_max}, {treasury, treasury, amount_max}}};
  EXPECT_EQ(send_with(treasury, transfer, hot_key), "hot_key_limit_reached");
}

TEST_F(SignerTest, ReserveCountsOnceAndAVoidRefundsNothing) {
  const auto reserve_hot = [&](Amount amount) {
    const Transaction transaction =
        make_transaction(treasury, Reserve{recipient, treasury, amount, 1000, {}, test_currency});
    return std::pair(execute(sign_with(transaction, {{treasury, hot_key}})), find_reservation(transaction).value());
  };
  EXPECT_EQ(reserve_hot(101).first, "hot_key_limit_reached");
  const Reservation captured = reserve_hot(50).second;
  ASSERT_EQ(send_with(treasury, VoidReservation{reserve_hot(40).second}, hot_key), "applied");
  EXPECT_EQ(send_with(treasury, CaptureReservation{captured, 50, {{treasury, issuer, 11, test_currency}}}, hot_key),
            "hot_key_limit_reached");
  EXPECT_EQ(send_with(treasury, CaptureReservation{captured, 50, {{treasury, issuer, 10, test_currency}}}, hot_key),
            "applied");
  EXPECT_EQ(get_spent_amount(), 100);
}

TEST_F(SignerTest, AnyKeyStillExpiresAReservation) {
  const Reserve reserve{recipient, treasury, 5000, 1, {}, test_currency};
  Transaction transaction = make_transaction(treasury, reserve);
  add_approvals(transaction, treasury, {bob});
  ASSERT_EQ(execute(sign_with(transaction, {{treasury, alice}})), "applied");
  advance_time(50);
  Transaction expiry = make_expiry_transaction(find_reservation(transaction).value());
  expiry.expiry_height = 1000;
  EXPECT_EQ(execute(sign_with(expiry, {{treasury, outsider}})), "applied");
}

TEST_F(SignerTest, FreezeStopsSignersAndHotKey) {
  set_frozen(treasury, true);
  EXPECT_EQ(pay_hot(1), "sender_frozen");
  EXPECT_EQ(send_approved(payment), "sender_frozen");
  EXPECT_EQ(send_approved(make_change({alice, carol})), "applied");
}

TEST_F(SignerTest, LimitBindsFormat1) {
  SetSigners change = make_change({alice, bob});
  change.new_key = get_key(legacy_wallet);
  ASSERT_EQ(send(legacy_wallet, change), "applied");
  EXPECT_EQ(execute(legacy_wallet, Transfer{recipient, 100}), "applied");
  EXPECT_EQ(execute(legacy_wallet, Transfer{recipient, 1}), "hot_key_limit_reached");
  EXPECT_EQ(execute(legacy_wallet, RotateKey{get_key(outsider)}), "wrong_key");
}

TEST_F(SignerTest, InvalidPolicyIsSkipped) {
  const std::vector<PublicKey> keys = make_change({alice, bob}).policy.keys;
  for (const SignerPolicy& policy : {SignerPolicy{keys, 0},
                                     {keys, 3},
                                     {{keys[0], keys[0]}, 2},
                                     {{keys[1], keys[0]}, 2},
                                     {keys, 2, 1, 0},
                                     {keys, 2, 0, 1},
                                     {keys, 2, amount_max + 1, 1},
                                     {keys, 2, 1, control_duration_ms_max + 1},
                                     {{}, 0, 1, 1}}) {
    EXPECT_EQ(send_approved(SetSigners{policy, get_key(hot_key)}), "invalid_fields");
  }
  EXPECT_EQ(replay_transaction(make_transaction(recipient, SetSigners{{{PublicKey()}, 1}, get_key(hot_key)})),
            "signature_invalid");
}

TEST_F(SignerTest, WitnessCannotHideTheSigners) {
  const Transaction transaction = sign_with(make_transaction(treasury, large_payment), {{treasury, hot_key}});
  EXPECT_EQ(replay_transaction(transaction, [](SegmentWitness& witness) { witness.accounts[0].controls = {}; }),
            "witness_invalid");
  EXPECT_EQ(replay_transaction(transaction,
                               [](SegmentWitness& witness) {
                                 witness.accounts[0].sections = witness.accounts[0].list_all_sections();
                                 witness.accounts[0].controls = {};
                               }),
            "witness_invalid");
}

}  // namespace
}  // namespace proofledger
