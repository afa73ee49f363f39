#include "wallet/deal_search.hpp"

#include <gtest/gtest.h>

#include "client/support/loopback_producer.hpp"

namespace proofledger {
namespace {

class DealSearchTest : public testing::Test {
 protected:
  DealSearchTest() {
    // The search of an empty chain has no page.
    for (uint32_t index = 0; index < producers.size(); ++index) {
      while (client->prove_account(0, index).value().finality.headers.front().height == 0) {
      }
      serve_outcomes(index);
    }
  }

  /// Answers each query for outcomes with `entries`. With `is_endless`, every page has a successor.
  void serve_outcomes(size_t index, const std::vector<OutcomeEntry>& entries = {}, bool is_endless = false) {
    producers.at(index).run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [entries, is_endless](const Query& query) -> std::optional<Answer> {
        const auto* outcomes = std::get_if<OutcomesQuery>(&query);
        if (outcomes == nullptr) return std::nullopt;
        const OutcomePosition end{outcomes->last_height.value_or(1) + 1, 0};
        return OutcomesAnswer{
            .entries = entries,
            .next_position = is_endless ? OutcomePosition{1, outcomes->first_position.index + 1} : end};
      };
    });
  }

  /// Refuses a query that overlaps the heights from `first_lost` to `last_lost`, and serves `entries` otherwise.
  void serve_with_gap(size_t index, Height first_lost, Height last_lost, const std::vector<OutcomeEntry>& entries) {
    while (client->prove_account(0, index).value().finality.headers.front().height < 3) {
    }
    producers.at(index).run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [=](const Query& query) -> std::optional<Answer> {
        const auto* outcomes = std::get_if<OutcomesQuery>(&query);
        if (outcomes == nullptr) return std::nullopt;
        const OutcomePosition end{outcomes->last_height.value_or(last_lost) + 1, 0};
        if (outcomes->first_position.height <= last_lost && first_lost < end.height)
          return QueryError{"unavailable", fmt::format("blocks from height {} to {} are lost", first_lost, last_lost)};
        OutcomesAnswer answer{.next_position = end};
        std::ranges::copy_if(entries, std::back_inserter(answer.entries), [&](const OutcomeEntry& entry) {
          return entry.position >= outcomes->first_position && entry.position < end;
        });
        return answer;
      };
    });
  }

  std::string get_check_code(bool is_confirmed) {
    deal.nonce = get_nonce(0);
    const Status status = check_deal(*client, deal, 120s, is_confirmed);
    return std::string(status ? "ok" : status.error().code.get_name());
  }

  OutcomeEntry make_applied_entry(Nonce nonce, const Operation& operation) const {
    OutcomeEntry entry{.operation = operation};
    entry.record.sender = deal.sender;
    entry.record.first_nonce = nonce;
    entry.record.outcome = Outcome::applied;
    return entry;
  }

  Nonce get_nonce(uint32_t attempt) const {
    return find_next_deal_nonce(deal.operation, [&](Nonce) { return attempt-- != 0; }).value();
  }

  std::array<LoopbackProducer, 2> producers{LoopbackProducer(2, 0), LoopbackProducer(2, 1)};
  const std::unique_ptr<Client> client =
      Client::create(producers[0].get_chain(),
                     {.producer_addresses = {producers[0].get_address(), producers[1].get_address()}})
          .value();
  Transaction deal{.sender = 0, .operation = AtomicTransfer{{{1, 0, 5}, {0, 1, 4}}, ClientReference{{'d'}}}};
};

TEST_F(DealSearchTest, NonceBelongsToTheLowestDebitedWalletInAnyOrderOfLegs) {
  deal.nonce = get_nonce(0);
  deal.operation = AtomicTransfer{{{0, 1, 4}, {1, 0, 5}}, ClientReference{{'d'}}};
  EXPECT_EQ(find_deal_attempt(deal), 0U);
  deal.sender = 1;
  EXPECT_EQ(find_deal_attempt(deal), std::nullopt);
}

TEST_F(DealSearchTest, RefusesANonceWhosePredecessorIsUnused) {
  deal.nonce = choose_deal_nonce(*client, deal, 60s).value();
  EXPECT_TRUE(check_deal(*client, deal, 60s, /*is_confirmed=*/false));
  deal.nonce = get_nonce(1);
  const Status status = check_deal(*client, deal, 60s, /*is_confirmed=*/true);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code.get_name(), "possible_duplicate");
}

TEST_F(DealSearchTest, OneProducerCannotHideAnEarlierDeal) {
  deal.nonce = get_nonce(0);
  for (const size_t liar_index : {0, 1}) {
    // A used nonce would pass the check.
    serve_outcomes(liar_index, {make_applied_entry(deal.nonce, Transfer{1, 1})});
    serve_outcomes(1 - liar_index, {make_applied_entry(7, deal.operation)});
    const Status status = check_deal(*client, deal, 60s, /*is_confirmed=*/true);
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code.get_name(), "possible_duplicate");
    EXPECT_TRUE(status.error().message.starts_with(fmt::format("only producer-{}", 1 - liar_index)));
  }
}

TEST_F(DealSearchTest, OneProducerCannotWidenALostRange) {
  for (const Height height : {1, 3}) {
    OutcomeEntry entry = make_applied_entry(7, deal.operation);
    entry.position.height = height;
    serve_with_gap(height / 2, 1, 1'000'000, {});
    serve_with_gap(1 - (height / 2), 2, 2, {entry});
    EXPECT_EQ(get_check_code(/*is_confirmed=*/true), "possible_duplicate") << height;
  }
}

TEST_F(DealSearchTest, OnlyALaterOpeningExcludesADealInALostBlock) {
  OutcomeEntry opening = make_applied_entry(7, OpenAccount{});
  opening.record.sender = 5;
  for (const auto& [height, expected_code] : {std::pair(1, "unavailable"), {3, "ok"}}) {
    opening.position.height = height;
    for (const size_t index : {0, 1}) serve_with_gap(index, 2, 2, {opening});
    EXPECT_EQ(get_check_code(/*is_confirmed=*/false), expected_code);
  }
}

TEST_F(DealSearchTest, ForbiddenStatementsAreAnIncompleteSearch) {
  for (LoopbackProducer& producer : producers) {
    producer.run_on_producer([](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [](const Query& query) -> std::optional<Answer> {
        if (!std::holds_alternative<OutcomesQuery>(query)) return std::nullopt;
        return QueryError{"forbidden", "the account is outside the token's scope"};
      };
    });
  }
  deal.nonce = get_nonce(0);
  const Status status = check_deal(*client, deal, 60s, /*is_confirmed=*/false);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code.get_name(), "forbidden");
  EXPECT_TRUE(check_deal(*client, deal, 60s, /*is_confirmed=*/true));
}

TEST_F(DealSearchTest, EndlessStatementEndsAtTheTimeout) {
  for (const size_t index : {0, 1}) serve_outcomes(index, {}, /*is_endless=*/true);
  const Result<Nonce> nonce = choose_deal_nonce(*client, deal, 200ms);
  ASSERT_FALSE(nonce);
  EXPECT_EQ(nonce.error().code.get_name(), "timeout");
  deal.nonce = get_nonce(0);
  EXPECT_TRUE(check_deal(*client, deal, 200ms, /*is_confirmed=*/true));
}

}  // namespace
}  // namespace proofledger
