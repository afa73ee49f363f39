// Open bugs in which a restore does damage beyond the transactions of the blocks that it loses.

#include "ledger/control_fixture.hpp"
#include "ledger/reservation_rules.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

class LostBlockTest : public ControlFixture {
 protected:
  void SetUp() override {
    ControlFixture::SetUp();
    create_backup();
  }

  void create_backup() { backup_height = ledger.executor->get_executed_height(); }

  void restore_backup() {
    ledger.roll_back(backup_height);
    start_generation(7);
  }

  ChangeMembership sign_change(const MembershipDelta& delta) const {
    return {std::make_shared<const MembershipChange>(test_chain.make_membership_change(delta))};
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
  send(2, grant);
  const std::string result = send(2, Issue{.recipient = 2, .amount = 5});
  expect_known_failure("any wallet can replay a lost role grant", [&] { EXPECT_EQ(result, "not_issuer"); });
}

TEST_F(LostBlockTest, LostAdmissionOfAProverIsNotReplayed) {
  const auto index = static_cast<uint32_t>(chain.membership.provers.size());
  const ChangeMembership admission = sign_change({.provers = {{index, make_test_prover(index, 0)}}});
  ASSERT_EQ(send(1, admission), "applied");
  restore_backup();
  const std::string result = send(2, admission);
  expect_known_failure("any wallet can replay a lost membership change", [&] { EXPECT_EQ(result, "not_authorized"); });
}

TEST_F(LostBlockTest, WithdrawnActivationStaysVoid) {
  const ChangeMembership activation = sign_change({.release = ReleaseNumber{9, 0}});
  ASSERT_EQ(send(1, sign_change({})), "applied");
  restore_backup();
  const std::string result = send(2, activation);
  expect_known_failure("a lost withdrawal voids no change", [&] { EXPECT_EQ(result, "not_authorized"); });
}

TEST_F(LostBlockTest, LostCaptureCanBeRepeatedAfterALongOutage) {
  const Reserve reserve{2, 2, 100, 20, {}, test_currency};
  ASSERT_EQ(execute_key("payout", 0, reserve), "applied");
  create_backup();
  const CaptureReservation capture{make_reservation(1, make_attempt(1, "payout").id, reserve), 100};
  ASSERT_EQ(send(2, capture), "applied");
  restore_backup();
  const Outcome outcome = execute_at(make_transaction(2, capture), backup_height + 1000);
  expect_known_failure("a reservation expires during a restore that has lost its capture",
                       [&] { EXPECT_EQ(outcome, Outcome::applied); });
}

TEST_F(LostBlockTest, LostFreezeHoldsUntilItIsRepeated) {
  set_frozen(1, true);
  restore_backup();
  const std::string result = send(1, payment);
  expect_known_failure("only the restore procedure holds payments until lost freezes and revocations are repeated",
                       [&] { EXPECT_NE(result, "applied"); });
}

TEST_F(LostBlockTest, PermanentlyRefusedFormat1TransferNeverPays) {
  const Transaction transfer = sign_operation(legacy_wallet, payment);
  ASSERT_EQ(execute(sign_attempt(legacy_wallet, {enable_ids_id}, EnableIds())), "applied");
  ASSERT_EQ(execute(transfer), "format_not_accepted");
  restore_backup();
  const std::string result = execute(transfer);
  expect_known_failure("format 1 names no generation", [&] { EXPECT_NE(result, "applied"); });
}

TEST_F(LostBlockTest, TooFewPlaceholdersGiveNoLostAddressToAnotherOwner) {
  const auto account_id = static_cast<AccountId>(ledger.executor->get_account_count());
  ASSERT_EQ(send(0, OpenAccount{get_key(20), test_currency}), "applied");
  restore_backup();
  ASSERT_EQ(send(0, OpenAccount{get_key(21), test_currency}), "applied");
  const std::string result = send(1, Transfer{account_id, 5});
  expect_known_failure("nothing checks the highest account id that governance states",
                       [&] { EXPECT_EQ(result, "unknown_recipient"); });
}

}  // namespace
}  // namespace proofledger
