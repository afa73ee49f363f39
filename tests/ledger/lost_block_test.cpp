// A restore must do no damage beyond the transactions of the blocks that it loses.

#include "ledger/control_fixture.hpp"
#include "ledger/reservation_rules.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

class LostBlockTest : public ControlFixture {
 protected:
  explicit LostBlockTest(ReleaseNumber release = {0, 4}) : ControlFixture(release) {}

  void SetUp() override {
    ControlFixture::SetUp();
    create_backup();
  }

  void create_backup() { backup_height = ledger.executor->get_executed_height(); }

  void restore_backup(uint64_t generation = 7) {
    ledger.roll_back(backup_height);
    start_generation(generation, /*suspends_payments=*/true);
  }

  const Registry& get_registry() const { return ledger.executor->get_executed_registry(); }

  /// Signs for the current sequence and generation.
  ChangeRegistry sign_current_delta(RegistryDelta delta) const {
    delta.sequence = get_registry().sequence;
    return make_test_registry_change(chain.chain_id, delta, 2, get_registry().get_generation());
  }

  void resume_payments() { ASSERT_EQ(send(0, sign_current_delta({.revocations = {payment_suspension}})), "applied"); }

  /// Adds the approvals of the governance keys with `key_indexes`.
  Transaction add_governance_approvals(Transaction transaction, const std::vector<uint32_t>& key_indexes = {0, 1}) {
    const AccountId sender = transaction.sender;
    for (const uint32_t index : key_indexes)
      add_approval(transaction, make_approval(transaction, chain.chain_id, sender, make_test_governance_key(index)));
    return sign_with(transaction, {});
  }
  Transaction make_approved(AccountId sender, const Operation& operation,
                            const std::vector<uint32_t>& key_indexes = {0, 1}) {
    return add_governance_approvals(make_transaction(sender, operation), key_indexes);
  }
  std::string send_approved(AccountId sender, const Operation& operation) {
    return execute(make_approved(sender, operation));
  }

  /// Signs `operation` for legacy_wallet with `id`, in the current generation.
  Transaction sign_with_id(const PaymentId& id, const Operation& operation) {
    Transaction transaction = sign_attempt(legacy_wallet, {id}, operation);
    transaction.generation = get_registry().get_generation();
    return sign_again(transaction);
  }
  std::string send_with_id(const PaymentId& id, const Operation& operation) {
    return execute(sign_with_id(id, operation));
  }

  ChangeMembership sign_change(const MembershipDelta& delta) const {
    return {std::make_shared<const MembershipChange>(
        test_chain.make_membership_change(delta, {}, get_registry().get_generation()))};
  }

  Height backup_height = 0;
};

TEST_F(LostBlockTest, RevokedRoleIsNotGrantedAgain) {
  const RoleAssignment role{Role::issuer, 2, test_currency};
  const ChangeRegistry grant = sign_delta({.sequence = 2, .grants = {role}});
  ASSERT_EQ(send(1, sign_delta({.sequence = 1, .grants = {{Role::compliance_authority, 1}}})), "applied");
  ASSERT_EQ(send(1, grant), "applied");
  ASSERT_EQ(send(1, sign_delta({.sequence = 3, .revocations = {role}})), "applied");
  ASSERT_EQ(send(2, grant), "not_authorized");
  restore_backup();
  ASSERT_EQ(get_registry().sequence, grant.delta.sequence);
  EXPECT_EQ(send(2, grant), "not_authorized");
  resume_payments();
  EXPECT_EQ(send(2, Issue{.recipient = 2, .amount = 5}), "not_issuer");
}

TEST_F(LostBlockTest, ChangesOfEveryOtherGenerationAreVoidWithoutASuspension) {
  std::vector<Operation> changes;
  const RegistryDelta delta{.sequence = 2, .grants = {{Role::issuer, 2, test_currency}}};
  for (const uint64_t generation : {0U, 6U, 8U}) {
    changes.emplace_back(make_test_registry_change(chain.chain_id, delta, 2, generation));
    changes.emplace_back(ChangeMembership{
        std::make_shared<const MembershipChange>(test_chain.make_membership_change({}, {}, generation))});
  }
  start_generation(7);
  ASSERT_EQ(get_registry().sequence, delta.sequence);
  for (const Operation& change : changes) EXPECT_EQ(send(2, change), "not_authorized");
  // Format 1 names no generation.
  EXPECT_EQ(execute(legacy_wallet, sign_current_delta(delta)), "not_authorized");
  EXPECT_EQ(execute(legacy_wallet, sign_change({})), "not_authorized");
  EXPECT_EQ(send(legacy_wallet, sign_current_delta(delta)), "applied");
  EXPECT_EQ(send(legacy_wallet, sign_change({})), "applied");
}

TEST_F(LostBlockTest, ResumptionOfAnEarlierRestoreDoesNotEndTheSuspension) {
  restore_backup(7);
  const ChangeRegistry resumption = sign_current_delta({.revocations = {payment_suspension}});
  ASSERT_EQ(send(1, resumption), "applied");
  restore_backup(8);
  EXPECT_EQ(send(1, resumption), "not_authorized");
  EXPECT_EQ(send(1, payment), "payments_suspended");
}

TEST_F(LostBlockTest, UnapprovedTransactionMovesNoFundsAndChangesNoControlDuringASuspension) {
  const Reserve reserve{2, 2, 100, 20, {}, test_currency};
  ASSERT_EQ(execute_key("order", 0, reserve), "applied");
  create_backup();
  restore_backup();
  const Transaction transfer = make_transaction(1, payment);
  EXPECT_EQ(execute(transfer), "payments_suspended");
  EXPECT_EQ(execute(legacy_wallet, payment), "payments_suspended");
  const Reservation reservation = make_reservation(1, make_attempt(1, "order").id, reserve);
  for (const Operation& operation :
       std::vector<Operation>{AtomicTransfer{.legs = {{0, 2, 1}}}, Issue{.recipient = 2, .amount = 5},
                              Redeem{.amount = 5}, reserve, CaptureReservation{reservation, 100},
                              VoidReservation{reservation}, RotateKey{get_key(20)}, SetSigners{.new_key = get_key(20)},
                              SetRecovery(), RequestRecovery{2, get_key(20)}, CompleteRecovery{2, get_key(20)}}) {
    EXPECT_EQ(send(0, operation), "payments_suspended") << operation_kind_names.at(operation.index());
  }
  EXPECT_EQ(send_approved(2, CaptureReservation{reservation, 100}), "applied");
  EXPECT_EQ(send_approved(2, RotateKey{get_key(20)}), "applied");
  EXPECT_EQ(send(1, sign_current_delta({.revocations = {{Role::issuer, 0, peso}}})), "applied");
  set_frozen(0, true);
  resume_payments();
  EXPECT_EQ(execute(transfer), "applied");
}

TEST_F(LostBlockTest, ApprovalNeedsTheGovernanceThresholdForTheSenderAndItsOwnKey) {
  restore_backup(7);
  const RotateKey rotation{get_key(20)};
  const Transaction earlier = make_approved(1, rotation);
  restore_backup(8);
  EXPECT_EQ(execute(earlier), "wrong_generation");
  EXPECT_EQ(execute(make_approved(1, rotation, {1})), "payments_suspended");
  EXPECT_EQ(execute(make_approved(1, rotation, {1, 99})), "payments_suspended");
  EXPECT_EQ(execute(sign_with(make_approved(1, rotation), {{1, 21}})), "wrong_key");

  Transaction cosigned = make_approved(1, AtomicTransfer{.legs = {{2, 1, 1}}}, {1});
  add_approval(cosigned, make_approval(cosigned, chain.chain_id, 2, make_test_governance_key(1)));
  EXPECT_EQ(execute(sign_with(cosigned, {})), "payments_suspended");

  const Transaction approved = make_approved(1, rotation);
  EXPECT_EQ(replay_transaction(approved), "ok");
  EXPECT_EQ(execute(approved), "applied");
}

TEST_F(LostBlockTest, ReplacedKeyOfAResolverPaysNoLegOfACapture) {
  const Reserve reserve{2, 2, 100, 20, {}, test_currency};
  ASSERT_EQ(execute_key("order", 0, reserve), "applied");
  create_backup();
  ASSERT_EQ(send(2, RotateKey{get_key(20)}), "applied");
  restore_backup();
  const CaptureReservation capture{
      make_reservation(1, make_attempt(1, "order").id, reserve), 1, {{2, 0, 50, test_currency}}};
  EXPECT_EQ(send(2, capture), "payments_suspended");
}

TEST_F(LostBlockTest, OnlyGovernanceEndsTheSuspensionAndRollbacksPreserveIt) {
  restore_backup();
  const Height suspended_height = ledger.executor->get_executed_height();
  for (const bool suspends_payments : {false, true}) {
    start_generation(8, suspends_payments);
    EXPECT_EQ(send(1, payment), "payments_suspended");
    resume_payments();
    EXPECT_EQ(send(1, payment), "applied");
    ledger.roll_back(suspended_height);
    EXPECT_EQ(send(1, payment), "payments_suspended");
  }
  ledger.roll_back(backup_height);
  EXPECT_EQ(send(1, sign_current_delta({.grants = {payment_suspension}})), "unknown_account");
  EXPECT_EQ(send(1, payment), "applied");
}

class InitialReleaseLostBlockTest : public LostBlockTest {
 protected:
  InitialReleaseLostBlockTest() : LostBlockTest(initial_release) {}
};

TEST_F(InitialReleaseLostBlockTest, GovernanceSignsTheGenerationOnlyDuringASuspension) {
  const ChangeRegistry grant = sign_delta({.sequence = 2, .grants = {{Role::issuer, 2, test_currency}}});
  restore_backup();
  EXPECT_EQ(send(2, grant), "not_authorized");
  ledger.roll_back(backup_height);
  start_generation(7);
  // The blocks of version 0.3.0 have such changes.
  EXPECT_EQ(send(2, grant), "applied");
}

TEST_F(LostBlockTest, LostAdmissionOfAProverIsNotReplayed) {
  const auto index = static_cast<uint32_t>(chain.membership.provers.size());
  const ChangeMembership admission = sign_change({.provers = {{index, make_test_prover(index, 0)}}});
  ASSERT_EQ(send(1, admission), "applied");
  restore_backup();
  EXPECT_EQ(send(2, admission), "not_authorized");
  resume_payments();
  EXPECT_EQ(send(2, admission), "not_authorized");
}

TEST_F(LostBlockTest, WithdrawnActivationStaysVoid) {
  const ChangeMembership activation = sign_change({.release = ReleaseNumber{9, 0}});
  ASSERT_EQ(send(1, sign_change({})), "applied");
  restore_backup();
  EXPECT_EQ(send(2, activation), "not_authorized");
  resume_payments();
  EXPECT_EQ(send(2, activation), "not_authorized");
}

TEST_F(LostBlockTest, LostCaptureCanBeRepeatedAfterALongOutage) {
  const Reserve reserve{2, 2, 100, 20, {}, test_currency};
  ASSERT_EQ(execute_key("payout", 0, reserve), "applied");
  create_backup();
  const CaptureReservation capture{make_reservation(1, make_attempt(1, "payout").id, reserve), 100};
  ASSERT_EQ(send(2, capture), "applied");
  restore_backup();
  advance_time(backup_height + 1000);
  Transaction expiry = make_expiry_transaction(capture.reservation);
  expiry.generation = 7;
  expiry.expiry_height = UINT64_MAX;
  expiry = sign_again(expiry);
  EXPECT_EQ(execute(expiry), "payments_suspended");
  const Height suspended_height = ledger.executor->get_executed_height();
  EXPECT_EQ(replay_transaction(make_approved(2, capture)), "ok");
  EXPECT_EQ(send_approved(2, capture), "applied");

  ledger.roll_back(suspended_height);
  resume_payments();
  EXPECT_EQ(send(2, capture), "reservation_expired");
  EXPECT_EQ(execute(expiry), "applied");
}

TEST_F(LostBlockTest, ResolverCannotCaptureWhatALostBlockReleased) {
  const Reserve reserve{2, 2, 100, 20, {}, test_currency};
  ASSERT_EQ(execute_key("payout", 0, reserve), "applied");
  create_backup();
  const Reservation reservation = make_reservation(1, make_attempt(1, "payout").id, reserve);
  ASSERT_EQ(send(2, VoidReservation{reservation}), "applied");
  restore_backup();
  advance_time(backup_height + 1000);
  const CaptureReservation capture{reservation, 100};
  EXPECT_EQ(send(2, capture), "payments_suspended");
  resume_payments();
  EXPECT_EQ(send(2, capture), "reservation_expired");
}

TEST_F(LostBlockTest, LostFreezeHoldsUntilItIsRepeated) {
  set_frozen(1, true);
  restore_backup();
  EXPECT_EQ(send(1, payment), "payments_suspended");
  set_frozen(1, true);
  resume_payments();
  EXPECT_EQ(send(1, payment), "sender_frozen");
}

TEST_F(LostBlockTest, RevokedAuthorityCannotUndoAFreezeOfTheBackup) {
  set_frozen(1, true);
  create_backup();
  const RegistryDelta revocation{.revocations = {{Role::compliance_authority, compliance_authority}}};
  ASSERT_EQ(send(0, sign_current_delta(revocation)), "applied");
  restore_backup();
  const SetFrozen unfreezing{1, false};
  EXPECT_EQ(send(compliance_authority, unfreezing), "payments_suspended");
  ASSERT_EQ(send(0, sign_current_delta(revocation)), "applied");
  resume_payments();
  EXPECT_EQ(send(compliance_authority, unfreezing), "not_compliance_authority");
  EXPECT_EQ(send(1, payment), "sender_frozen");
}

TEST_F(LostBlockTest, LostCaptureOfAnUnfrozenPayerCanBeRepeated) {
  const Reserve reserve{2, 2, 100, 20, {}, test_currency};
  ASSERT_EQ(execute_key("payout", 0, reserve), "applied");
  set_frozen(1, true);
  create_backup();
  set_frozen(1, false);
  const CaptureReservation capture{make_reservation(1, make_attempt(1, "payout").id, reserve), 100};
  ASSERT_EQ(send(2, capture), "applied");
  restore_backup();
  advance_time(backup_height + 1000);
  EXPECT_EQ(send_approved(compliance_authority, SetFrozen{1, false}), "applied");
  EXPECT_EQ(send_approved(2, capture), "applied");
}

TEST_F(LostBlockTest, PermanentlyRefusedFormat1TransferNeverPays) {
  const Transaction transfer = sign_operation(legacy_wallet, payment);
  ASSERT_EQ(execute(sign_attempt(legacy_wallet, {enable_ids_id}, EnableIds())), "applied");
  ASSERT_EQ(execute(transfer), "format_not_accepted");
  restore_backup();
  EXPECT_EQ(execute(transfer), "payments_suspended");
  Transaction enabling = sign_attempt(legacy_wallet, {enable_ids_id}, EnableIds());
  enabling.generation = 7;
  ASSERT_EQ(execute(add_governance_approvals(enabling)), "applied");
  resume_payments();
  EXPECT_EQ(execute(transfer), "format_not_accepted");
}

TEST_F(LostBlockTest, ReplacedKeyCannotTakeOverItsWallet) {
  ASSERT_EQ(send(1, RotateKey{get_key(20)}), "applied");
  restore_backup();
  EXPECT_EQ(send(1, RotateKey{get_key(21)}), "payments_suspended");
  EXPECT_EQ(send(1, SetSigners{.new_key = get_key(21)}), "payments_suspended");
  const Transaction legacy_rotation = sign_operation(legacy_wallet, RotateKey{get_key(21)});
  EXPECT_EQ(replay_transaction(legacy_rotation), "ok");
  EXPECT_EQ(execute(legacy_rotation), "payments_suspended");
  EXPECT_EQ(send_approved(1, RotateKey{get_key(20)}), "applied");
  resume_payments();
  EXPECT_EQ(send(1, RotateKey{get_key(21)}), "wrong_key");
}

TEST_F(LostBlockTest, ChangeThatNobodyRepeatsOutlastsTheResumption) {
  ASSERT_EQ(send(1, RotateKey{get_key(20)}), "applied");
  restore_backup();
  resume_payments();
  const std::string result = send(1, payment);
  expect_known_failure("the restored state cannot show that a lost block replaced the key",
                       [&] { EXPECT_EQ(result, "wrong_key"); });
}

TEST_F(LostBlockTest, ReplacedKeyThatCancelsAllNoncesDoesNotPreventTheRotation) {
  restore_backup();
  EXPECT_EQ(execute(legacy_wallet, CancelNonces{nonce_max}), "payments_suspended");
  EXPECT_EQ(send_approved(legacy_wallet, RotateKey{get_key(20)}), "applied");
}

TEST_F(LostBlockTest, UnapprovedTransactionUsesOneNonceOrIdAndChangesNoMode) {
  restore_backup();
  const auto make_cancellation = [&](Nonce first, Nonce last) {
    Transaction transaction = make_transaction(legacy_wallet, CancelNonces{last});
    transaction.nonce = first;
    return sign_again(transaction);
  };
  EXPECT_EQ(execute(make_cancellation(10, 10)), "applied");
  EXPECT_EQ(execute(make_cancellation(11, 12)), "payments_suspended");
  EXPECT_EQ(execute(add_governance_approvals(make_cancellation(11, 12))), "applied");
  EXPECT_EQ(send(1, EnableEntryCount()), "payments_suspended");
  EXPECT_EQ(send_approved(1, EnableEntryCount()), "applied");
}

TEST_F(LostBlockTest, ReplacedKeyDoesNotPreventTheRepeatOfAnImport) {
  ASSERT_EQ(execute(legacy_wallet, payment), "applied");
  create_backup();
  const PaymentId id = make_attempt(legacy_wallet, "invoice-1").id;
  ASSERT_EQ(send_with_id(begin_import_id, BeginImport()), "applied");
  ASSERT_EQ(send_with_id(replace_payment_number({}, 2), ImportIds{{{id, OriginalTransaction{legacy_wallet, 0}}}}),
            "applied");
  ASSERT_EQ(send_with_id(enable_ids_id, EnableIds()), "applied");
  ASSERT_EQ(send(legacy_wallet, RotateKey{get_key(20)}), "applied");
  restore_backup();
  EXPECT_EQ(send_with_id(enable_ids_id, EnableIds()), "payments_suspended");
  EXPECT_EQ(send_with_id(begin_import_id, BeginImport()), "payments_suspended");
  ASSERT_EQ(execute(add_governance_approvals(sign_with_id(begin_import_id, BeginImport()))), "applied");
  EXPECT_EQ(send_with_id(replace_payment_number({}, 2), ImportIds{{{id}}}), "payments_suspended");
  EXPECT_EQ(send_with_id(enable_ids_id, EnableIds()), "payments_suspended");
  ASSERT_EQ(send_approved(legacy_wallet, RotateKey{get_key(20)}), "applied");
  resume_payments();
  EXPECT_EQ(send_with_id(enable_ids_id, EnableIds()), "wrong_key");
}

TEST_F(LostBlockTest, ReplacedKeyDoesNotCancelTheRepeatOfAKeyRecovery) {
  const RecoveryPolicy policy{2, 1000, 1};
  ASSERT_EQ(send(1, SetRecovery{policy}), "applied");
  create_backup();
  const RequestRecovery request{1, get_key(20)};
  ASSERT_EQ(send(2, request), "applied");
  advance_time(ledger.executor->get_executed_height() + policy.delay_ms +
               get_recovery_margin_ms(compute_lag_max_ms(chain.genesis.proof_profile)));
  ASSERT_EQ(send(2, CompleteRecovery{1, request.new_key}), "applied");
  restore_backup();
  ASSERT_EQ(send_approved(2, request), "applied");
  const std::string result = send(1, CancelRecovery{1});
  expect_known_failure("the key that a lost recovery replaced cancels the approved request",
                       [&] { EXPECT_NE(result, "applied"); });
}

TEST_F(LostBlockTest, ReplacedKeyInstallsNoRecoveryAccountThatOutlastsTheRotation) {
  ASSERT_EQ(send(2, RotateKey{get_key(20)}), "applied");
  restore_backup();
  EXPECT_EQ(send(2, SetRecovery{RecoveryPolicy{0, 1000, 1}}), "payments_suspended");
  ASSERT_EQ(send_approved(2, RotateKey{get_key(20)}), "applied");
  resume_payments();
  EXPECT_EQ(send(0, RequestRecovery{2, get_key(21)}), "not_recovery_account");
}

TEST_F(LostBlockTest, RecoveryAccountCanBeRemovedDuringASuspension) {
  ASSERT_EQ(send(1, SetRecovery{RecoveryPolicy{2, 1000, 1}}), "applied");
  create_backup();
  restore_backup();
  EXPECT_EQ(send(1, SetRecovery()), "payments_suspended");
  EXPECT_EQ(send_approved(1, SetRecovery()), "applied");
}

TEST_F(LostBlockTest, TooFewPlaceholdersGiveNoLostAddressToAnotherOwner) {
  const auto account_id = static_cast<AccountId>(ledger.executor->get_account_count());
  ASSERT_EQ(send(0, OpenAccount{get_key(20), test_currency}), "applied");
  restore_backup();
  resume_payments();
  ASSERT_EQ(send(0, OpenAccount{get_key(21), test_currency}), "applied");
  const std::string result = send(1, Transfer{account_id, 5});
  expect_known_failure("nothing checks the highest account id that governance states",
                       [&] { EXPECT_EQ(result, "unknown_recipient"); });
}

}  // namespace
}  // namespace proofledger
