#include "wallet/statement_balances.hpp"

#include <gtest/gtest.h>

#include "client/support/loopback_producer.hpp"

namespace proofledger {
namespace {

class StatementBalancesTest : public testing::Test {
 protected:
  void SetUp() override {
    for (uint32_t index = 0; index < producers.size(); ++index) ASSERT_TRUE(client->fetch_status(index));
  }

  void serve_statement(size_t index, const Answer& answer) {
    producers.at(index).run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [answer](const Query& query) {
        return std::holds_alternative<StatementQuery>(query) ? std::optional(answer) : std::nullopt;
      };
    });
  }

  std::array<LoopbackProducer, 3> producers{LoopbackProducer(2, 0), LoopbackProducer(2, 1), LoopbackProducer(2, 2)};
  const std::unique_ptr<Client> client =
      Client::create(
          producers[0].get_chain(),
          {.producer_addresses = {producers[0].get_address(), producers[1].get_address(), producers[2].get_address()}})
          .value();
  const StatementAnswer honest{
      .first_height = 1, .last_height = 1, .is_closed = true, .opening_balance = 10, .closing_balance = 15};
  /// It omits the credit of 5, and so opens with the closing balance.
  const StatementAnswer forged{
      .first_height = 1, .last_height = 1, .is_closed = true, .opening_balance = 15, .closing_balance = 15};
};

TEST_F(StatementBalancesTest, OneProducerCannotHideACreditInTheOpeningBalance) {
  serve_statement(0, forged);
  serve_statement(1, honest);
  serve_statement(2, honest);
  EXPECT_EQ(get_error_code(confirm_statement_balances(*client, {}, forged, {.closing_balance = 15})),
            "statement_inconsistent");
  EXPECT_TRUE(confirm_statement_balances(*client, {}, honest, {.closing_balance = 15}).value());
}

TEST_F(StatementBalancesTest, ProofsOutweighAllProducers) {
  for (size_t index = 0; index < producers.size(); ++index) serve_statement(index, forged);
  EXPECT_EQ(get_error_code(confirm_statement_balances(*client, {}, forged, {10, 15})), "statement_inconsistent");
  EXPECT_EQ(get_error_code(confirm_statement_balances(*client, {}, forged, {15, 16})), "statement_inconsistent");
}

TEST_F(StatementBalancesTest, OneProducerAloneConfirmsNothing) {
  serve_statement(0, honest);
  EXPECT_FALSE(confirm_statement_balances(*client, {}, honest, {}).value());
  EXPECT_TRUE(confirm_statement_balances(*client, {}, honest, {10, 15}).value());
}

TEST_F(StatementBalancesTest, SavedProofIsVerified) {
  AccountProofAnswer answer = client->prove_account(1).value();
  EXPECT_EQ(load_balance_proof(*client, 1, format_balance_proof(answer, 0)).value().proof.account.balance,
            test_wallet_balance);
  EXPECT_FALSE(load_balance_proof(*client, 0, format_balance_proof(answer, 0)));
  ++answer.proof.account.balance;
  EXPECT_FALSE(load_balance_proof(*client, 1, format_balance_proof(answer, 0)));
}

}  // namespace
}  // namespace proofledger
