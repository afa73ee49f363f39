#include "ledger/id_fixture.hpp"
#include "ledger/reservation_rules.hpp"

namespace proofledger {
namespace {

/// The payer has reserved 100 for the recipient. The timestamp of a test block is its height.
class ReservationTest : public IdFixture {
 protected:
  static constexpr AccountId resolver = 0;
  static constexpr AccountId payer = 1;
  static constexpr AccountId recipient = 2;
  static constexpr AccountId compliance_authority = 3;
  static constexpr uint64_t valid_for_ms = 20;

  void SetUp() override {
    IdFixture::SetUp();
    initial_balance = get_balance(payer);
    ASSERT_EQ(execute_key("payout-1", 0, reserve), "applied");
    expiry_time_ms = ledger.executor->get_executed_height() + valid_for_ms;
  }

  std::string send(AccountId sender, const Operation& operation) {
    return execute(sign_again({sender, next_nonces[sender]++, 1000, operation}));
  }
  std::string capture(Amount amount, std::vector<Leg> legs = {}) {
    return send(resolver, CaptureReservation{terms, amount, std::move(legs)});
  }
  std::string set_frozen(AccountId account_id, bool is_frozen) {
    return execute(compliance_authority, SetFrozen{account_id, is_frozen});
  }

  /// Signs with a key that no account has.
  std::string send_unauthorized(Transaction transaction) {
    transaction.expiry_height = 1000;
    sign_transaction(transaction, chain.chain_id, make_test_wallet_key(99));
    return execute(transaction);
  }
  std::string expire() { return send_unauthorized(make_expiry_transaction(terms)); }

  /// Makes `timestamp_ms` the timestamp of the next block.
  void advance_time(uint64_t timestamp_ms) {
    while (ledger.executor->get_executed_height() + 1 < timestamp_ms) ledger.append_block({});
  }

  Amount get_available_balance() const {
    return ledger.executor->find_executed_account(payer).value().get_available_balance();
  }

  const Reserve reserve{recipient, resolver, 100, valid_for_ms, {}, test_currency};
  const Reservation terms = make_reservation(payer, make_attempt(payer, "payout-1").id, reserve);
  Amount initial_balance = 0;
  uint64_t expiry_time_ms = 0;
};

TEST_F(ReservationTest, NoOtherDebitSpendsTheReservedAmount) {
  EXPECT_EQ(get_balance(payer), initial_balance);
  const Amount available = initial_balance - 100;
  ASSERT_EQ(get_available_balance(), available);
  EXPECT_EQ(send(payer, Transfer{recipient, available + 1}), "insufficient_funds");
  EXPECT_EQ(send(recipient, AtomicTransfer{{{payer, recipient, available}, {payer, recipient, 1}}}),
            "insufficient_funds");
  EXPECT_EQ(send(0, Redeem{payer, available + 1}), "insufficient_funds");
  EXPECT_EQ(execute_key("payout-2", 0, Reserve{recipient, payer, available + 1, 1, {}, test_currency}),
            "insufficient_funds");
  EXPECT_EQ(send(payer, Transfer{recipient, available}), "applied");
  EXPECT_EQ(capture(100), "applied");
  EXPECT_EQ(get_balance(payer), 0);
}

TEST_F(ReservationTest, PartialCaptureReleasesTheRemainderAndIsTheOnlyResolution) {
  EXPECT_EQ(capture(101), "invalid_fields");
  EXPECT_EQ(capture(0), "invalid_fields");
  ASSERT_EQ(capture(60), "applied");
  EXPECT_EQ(get_available_balance(), initial_balance - 60);
  EXPECT_EQ(capture(40), "reservation_captured");
  EXPECT_EQ(send(resolver, VoidReservation{terms}), "reservation_captured");
  advance_time(expiry_time_ms + 1);
  EXPECT_EQ(expire(), "not_authorized");
  EXPECT_EQ(get_balance(payer), initial_balance - 60);
}

TEST_F(ReservationTest, FeeLegSpendsTheRemainderButNoOtherReservation) {
  ASSERT_EQ(execute_key("payout-2", 0, Reserve{recipient, payer, initial_balance - 100, 50, {}, test_currency}),
            "applied");
  ASSERT_EQ(execute_key("salt", 0, SaltAccounts{payer, payer}), "applied");
  ASSERT_EQ(send(0, Issue{4, 5000, {}, {}, peso}), "applied");
  EXPECT_EQ(capture(90, {{payer, 3, 11, test_currency}}), "insufficient_funds");
  ASSERT_EQ(capture(90, {{payer, 3, 10, test_currency}, {4, 5, 5000, peso}}), "applied");
  EXPECT_EQ(get_balance(payer), initial_balance - 100);
  EXPECT_EQ(get_balance(5), 5000);
}

TEST_F(ReservationTest, ResolverCannotDebitThePayerInALeg) {
  Transaction transaction =
      sign_again({resolver, 50, 1000, CaptureReservation{terms, 1, {{payer, resolver, 99, test_currency}}}});
  transaction.operation = replace_cosignatures(transaction.operation, {});
  sign_transaction(transaction, chain.chain_id, make_test_wallet_key(resolver));
  EXPECT_EQ(execute(transaction), "invalid_fields");
}

TEST_F(ReservationTest, FailedCaptureDoesNotBlockTheVoid) {
  ASSERT_EQ(capture(100, {{4, 5, 1, peso}}), "insufficient_funds");
  EXPECT_EQ(get_available_balance(), initial_balance - 100);
  ASSERT_EQ(send(resolver, VoidReservation{terms}), "applied");
  EXPECT_EQ(get_available_balance(), initial_balance);
  EXPECT_EQ(capture(100), "reservation_voided");
}

TEST_F(ReservationTest, OnlyTheNamedResolverResolves) {
  for (const AccountId sender : {payer, recipient}) {
    EXPECT_EQ(send(sender, CaptureReservation{terms, 100}), "not_resolver");
    EXPECT_EQ(send(sender, VoidReservation{terms}), "not_resolver");
  }
  Reservation altered = terms;
  altered.recipient = resolver;
  EXPECT_EQ(send(resolver, CaptureReservation{altered, 100}), "unknown_reservation");
  ASSERT_EQ(capture(100), "applied");
  altered.resolver = recipient;
  EXPECT_EQ(send(recipient, VoidReservation{altered}), "unknown_reservation");
}

TEST_F(ReservationTest, CaptureAppliesAtTheExpiryTime) {
  advance_time(expiry_time_ms);
  EXPECT_EQ(capture(100), "applied");
}

TEST_F(ReservationTest, AnyKeyExpiresItAfterTheExpiryTime) {
  advance_time(expiry_time_ms);
  EXPECT_EQ(expire(), "not_authorized");
  EXPECT_EQ(capture(100), "reservation_expired");
  ASSERT_EQ(expire(), "applied");
  EXPECT_EQ(get_available_balance(), initial_balance);
  EXPECT_EQ(expire(), "attempt_used");
  EXPECT_EQ(send(resolver, VoidReservation{terms}), "reservation_expired");
}

TEST_F(ReservationTest, ExpiryUsesNoOtherIdOrNonce) {
  advance_time(expiry_time_ms + 1);
  Transaction transaction = make_expiry_transaction(terms);
  transaction.sender = recipient;
  EXPECT_EQ(send_unauthorized(transaction), "invalid_fields");
  transaction.sender = payer;
  transaction.payment = {derive_resolution_id(terms, Resolution::captured)};
  EXPECT_EQ(send_unauthorized(transaction), "invalid_fields");
  transaction.payment.reset();
  transaction.nonce = 50;
  EXPECT_EQ(send_unauthorized(transaction), "invalid_fields");
}

TEST_F(ReservationTest, PayerCannotUseTheIdOfAResolution) {
  const PaymentAttempt attempt{derive_resolution_id(terms, Resolution::voided)};
  EXPECT_EQ(execute(sign_attempt(payer, attempt, CancelId())), "invalid_fields");
  EXPECT_EQ(send(recipient, AtomicTransfer{{{payer, recipient, 1}}, {}, {{.account_id = payer, .payment = attempt}}}),
            "invalid_fields");
  EXPECT_EQ(capture(100), "applied");
}

TEST_F(ReservationTest, FreezeStopsCapturesAndReservesButNoVoid) {
  for (const AccountId account_id : {payer, recipient, resolver}) {
    ASSERT_EQ(set_frozen(account_id, true), "applied");
    EXPECT_EQ(capture(100), account_id == recipient ? "recipient_frozen" : "sender_frozen");
    ASSERT_EQ(set_frozen(account_id, false), "applied");
  }
  for (const AccountId account_id : {payer, recipient, resolver}) ASSERT_EQ(set_frozen(account_id, true), "applied");
  EXPECT_EQ(execute_key("payout-2", 0, reserve), "sender_frozen");
  EXPECT_EQ(send(resolver, VoidReservation{terms}), "applied");
}

TEST_F(ReservationTest, FreezeDoesNotStopTheExpiry) {
  ASSERT_EQ(set_frozen(payer, true), "applied");
  advance_time(expiry_time_ms + 1);
  EXPECT_EQ(expire(), "applied");
}

TEST_F(ReservationTest, ExecutorListsThoseThatHaveExpired) {
  EXPECT_TRUE(ledger.executor->list_expired_reservations(expiry_time_ms, 10).empty());
  const std::vector<OpenReservation> expected{{terms, expiry_time_ms}};
  const Height height = ledger.executor->get_executed_height();
  ASSERT_EQ(execute_key("payout-2", 0, reserve), "applied");
  EXPECT_EQ(ledger.executor->list_expired_reservations(expiry_time_ms + 1, 10), expected);
  EXPECT_EQ(ledger.executor->list_expired_reservations(expiry_time_ms + 2, 1).size(), 1);
  ASSERT_EQ(capture(100), "applied");
  EXPECT_TRUE(ledger.executor->list_expired_reservations(expiry_time_ms + 1, 10).empty());
  ledger.roll_back(height);
  EXPECT_EQ(ledger.executor->list_expired_reservations(UINT64_MAX, 10), expected);
}

TEST_F(ReservationTest, WitnessCannotHideReservations) {
  ledger.append_block({sign_again({resolver, 50, 1000, CaptureReservation{terms, 100}})});
  SegmentWitness witness = ledger.committer->build_witness({ledger.executor->get_executed_height(), 0, 1});
  Account& account = witness.accounts.at(payer);
  account.reservations = account.reservations.extract_paths({});
  EXPECT_EQ(get_error_code(replay_segment(chain, witness)), "witness_invalid");
  account.sections = account.list_all_sections();
  account.reservations = {};
  EXPECT_EQ(get_error_code(replay_segment(chain, witness)), "witness_invalid");
}

TEST(ReservationLimitTest, ReserveFailsAtTheLimitOfOpenReservations) {
  std::vector<Account> accounts = make_test_accounts(1);
  accounts[0].mode = AccountMode::ids;
  accounts[0].reservations = {open_reservation_count_max, 1, Hash()};
  NonceTable nonce_table;
  AccountRecord record = nonce_table.create_record(accounts[0]);
  ReservationTable table;
  table.load_set(0, accounts[0].reservations, record);
  const Registry registry;
  const ControlTable controls;
  const StateReader state{
      [&](AccountId) { return &record; }, /*get_key=*/nullptr, nonce_table, registry, table, controls};
  EXPECT_EQ(evaluate_reserve(0, {}, state), Outcome::reservation_limit_reached);
  table.load_set(0, {open_reservation_count_max - 1, 1, Hash()}, record);
  EXPECT_EQ(evaluate_reserve(0, {}, state), Outcome::applied);
}

}  // namespace
}  // namespace proofledger
