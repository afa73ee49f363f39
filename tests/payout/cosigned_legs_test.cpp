#include "payout/cosigned_legs.hpp"

#include <gtest/gtest.h>

#include "client/support/loopback_producer.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

/// Wallet 0 has cosigned one leg, which its statement omits. Returns the number of legs that CosignedLegs finds.
size_t count_found_legs(bool is_in_outcomes) {
  LoopbackProducer producer(2);
  const std::unique_ptr<Client> client = producer.create_client();
  Wallet wallet(*client, 0, std::nullopt, 60s);
  while (wallet.get_observed_height() == 0) wallet.prove_account().value();
  const Height height = wallet.get_observed_height();

  OutcomeEntry entry{.position = {height, 0}, .operation = AtomicTransfer{.legs = {{0, 1, 5}}}};
  entry.record.sender = 1;
  entry.record.outcome = Outcome::applied;
  OutcomesAnswer outcomes{.finalized_height = height, .next_position = {height + 1, 0}};
  if (is_in_outcomes) outcomes.entries.push_back(entry);
  producer.run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
    behavior.find_answer = [=](const Query& query) -> std::optional<Answer> {
      if (std::holds_alternative<StatementQuery>(query))
        return StatementAnswer{.first_height = 1, .last_height = height};
      if (std::holds_alternative<OutcomesQuery>(query)) return outcomes;
      return std::nullopt;
    };
  });
  AnchorSource anchors(wallet, *client);
  return CosignedLegs(wallet, anchors, {}).fetch_legs(0).value().size();
}

/// Returns the statement queries of two scans, with at least one block between their ranges.
std::vector<StatementQuery> record_statement_queries() {
  std::vector<StatementQuery> queries;
  LoopbackProducer producer(2);
  const std::unique_ptr<Client> client = producer.create_client();
  Wallet wallet(*client, 0, std::nullopt, 60s);
  AnchorSource anchors(wallet, *client);
  CosignedLegs legs(wallet, anchors, {});
  for (size_t scan_index = 0; scan_index < 2; ++scan_index) {
    const Height height_min = wallet.get_observed_height() + 2;
    while (wallet.get_observed_height() < height_min) wallet.prove_account().value();
    const Height height = wallet.get_observed_height();
    producer.run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [&queries, height](const Query& query) -> std::optional<Answer> {
        if (std::holds_alternative<OutcomesQuery>(query))
          return OutcomesAnswer{.finalized_height = height, .next_position = {height + 1, 0}};
        if (!std::holds_alternative<StatementQuery>(query)) return std::nullopt;
        queries.push_back(std::get<StatementQuery>(query));
        return StatementAnswer{.first_height = queries.back().from.value().value, .last_height = height};
      };
    });
    legs.fetch_legs(height).value();
  }
  producer.run_on_producer([](FakeLedger&, ProducerBehavior& behavior) { behavior = {}; });
  return queries;
}

TEST(CosignedLegs, ReadsOnlyTheRequestedHeightsAndBeginsWithASmallPage) {
  const std::vector<StatementQuery> queries = record_statement_queries();
  ASSERT_GE(queries.size(), 2U);
  for (const StatementQuery& query : queries) {
    EXPECT_EQ(query.from.value().value, query.to.value().value);
    EXPECT_LT(query.entry_count_max, 100U);
  }
}

TEST(CosignedLegs, FindsALegThatOnlyTheStatementOmits) {
  EXPECT_EQ(count_found_legs(true), 1U);
}

TEST(CosignedLegs, FindsALegThatItsOnlyServerOmits) {
  const size_t leg_count = count_found_legs(false);
  expect_known_failure("no proof shows that a statement is complete", [&] { EXPECT_EQ(leg_count, 1U); });
}

}  // namespace
}  // namespace proofledger
