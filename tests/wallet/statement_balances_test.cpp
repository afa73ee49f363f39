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
      behavior.find_answer = [answer](const Query& request) {
        return std::holds_alternative<StatementQuery>(request) ? std::optional(answer) : std::nullopt;
      };
    });
  }

  std::array<LoopbackProducer, 3> producers{LoopbackProducer(2, 0), LoopbackProducer(2, 1), LoopbackProducer(2, 2)};
  const std::unique_ptr<Client> client =
      Client::create(
          producers[0].get_chain(),
          {.producer_addresses = {producers[0].get_address(), producers[1].get_address(), producers[2].get_address()},
           .settings = {.query_timeout = 2s}})
          .value();
  const StatementQuery query{.to = RangeBound{.value = 1}};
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
  for (size_t count = 0; count < producers.size(); ++count)
    EXPECT_EQ(client->fetch_statement(query).value().opening_balance, honest.opening_balance);
}

TEST_F(StatementBalancesTest, OneProducerCannotOmitAFailureOrEntriesThatCancelOut) {
  StatementAnswer complete = honest;
  for (const int64_t change : {5, 0, 3, -3}) {
    complete.entries.push_back({.entry = {{1, static_cast<uint32_t>(complete.entries.size())}}, .change = change});
  }
  for (const auto& [first_index, end_index] : {std::pair(1, 2), {2, 4}}) {
    StatementAnswer incomplete = complete;
    incomplete.entries.erase(incomplete.entries.begin() + first_index, incomplete.entries.begin() + end_index);
    for (size_t index = 0; index < producers.size(); ++index)
      serve_statement(index, index == 0 ? incomplete : complete);
    // Consecutive queries start at different producers.
    for (size_t count = 0; count < producers.size(); ++count)
      EXPECT_EQ(client->fetch_statement(query).value().entries.size(), complete.entries.size());
  }
}

TEST_F(StatementBalancesTest, ProofsOutweighAllProducers) {
  EXPECT_EQ(get_error_code(check_statement_balances(forged, {10, 15})), "statement_inconsistent");
  EXPECT_EQ(get_error_code(check_statement_balances(forged, {15, 16})), "statement_inconsistent");
  EXPECT_TRUE(check_statement_balances(honest, {10, 15}));
}

TEST_F(StatementBalancesTest, OneProducerAloneConfirmsNothing) {
  serve_statement(0, honest);
  for (const size_t index : {1, 2}) serve_statement(index, QueryError{"not_ready", "the producer lags", true});
  EXPECT_EQ(get_error_code(client->fetch_statement(query)), "answer_unconfirmed");
  serve_statement(1, forged);
  EXPECT_EQ(get_error_code(client->fetch_statement(query)), "answer_unconfirmed");
  EXPECT_TRUE(producers[0].create_client()->fetch_statement(query));
}

TEST_F(StatementBalancesTest, OpenRangeEndsAtAHeightThatTwoProducersHave) {
  for (size_t index = 0; index < producers.size(); ++index) {
    producers.at(index).run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [index](const Query& request) -> std::optional<Answer> {
        const auto* statement = std::get_if<StatementQuery>(&request);
        if (statement == nullptr) return std::nullopt;
        const RangeBound end = statement->to.value_or(RangeBound{.value = 10 + index});
        return StatementAnswer{.first_height = 1, .last_height = end.value, .is_closed = statement->to.has_value()};
      };
    });
  }
  const StatementAnswer page = client->fetch_statement({}).value();
  EXPECT_TRUE(page.last_height == 10 || page.last_height == 11);
  EXPECT_FALSE(page.is_closed);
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
