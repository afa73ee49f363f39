#include "ingress/ingress_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReservationAdmissionTest : public IngressTest {
 protected:
  static constexpr Reserve reserve{
      .recipient = 1, .amount = 1, .valid_for_ms = 31'000'000'000, .currency = test_currency};

  ReservationAdmissionTest() : IngressTest(1, AccountMode::ids) {
    settings.reservation_budget = 1024;
    restart_service();
  }

  Transaction make_reserve(AccountId sender) {
    return sign_format_2(
        {.sender = sender, .operation = reserve, .payment = make_attempt(std::to_string(++key_count), 0, sender)});
  }

  void execute_reserves(AccountId sender, size_t count) {
    std::vector<Transaction> transactions(count);
    for (Transaction& transaction : transactions) transaction = make_reserve(sender);
    execute_block(transactions);
  }

  std::vector<RefusalReason> submit_for_refusals(const Transaction& transaction) {
    submit(first_client, {transaction});
    run_for(1s);
    return take_refusal_reasons(first_client);
  }

  uint64_t key_count = 0;
};

TEST_F(ReservationAdmissionTest, FromTheBudgetOnOnlyWalletsWithFewReservationsAddAny) {
  execute_reserves(0, 1023);
  EXPECT_THAT(submit_for_refusals(make_reserve(0)), IsEmpty());
  execute_lane();
  ASSERT_EQ(get_status_number("ingress_open_reservations"), 1024);
  EXPECT_THAT(submit_for_refusals(make_reserve(0)), ElementsAre(RefusalReason::overloaded));
  EXPECT_THAT(submit_for_refusals(make_payment("transfer", 0, 1)), IsEmpty());
  execute_reserves(2, 4);
  EXPECT_THAT(submit_for_refusals(make_reserve(2)), IsEmpty());
  execute_reserves(3, 1020);
  EXPECT_THAT(submit_for_refusals(make_reserve(2)), ElementsAre(RefusalReason::overloaded));
  EXPECT_THAT(submit_for_refusals(make_reserve(1)), IsEmpty());
  roll_back(0);
  EXPECT_EQ(get_status_number("ingress_open_reservations"), 0);
}

TEST_F(ReservationAdmissionTest, RefusalOfAnEarlyExpiryIsRetryableUntilAnotherResolutionIsFinal) {
  const Transaction transaction = make_reserve(0);
  const Reservation terms = find_reservation(transaction).value();
  const Transaction expiry = sign_format_2(make_expiry_transaction(terms));
  execute_block({transaction});
  EXPECT_THAT(submit_for_refusals(expiry), ElementsAre(RefusalReason::awaiting_finality));
  execute_block({sign_format_2({.operation = VoidReservation{terms}})});
  EXPECT_THAT(submit_for_refusals(expiry), ElementsAre(RefusalReason::awaiting_finality));
  finalize_blocks();
  EXPECT_THAT(submit_for_refusals(expiry), ElementsAre(RefusalReason::not_authorized));
}

}  // namespace
}  // namespace proofledger
