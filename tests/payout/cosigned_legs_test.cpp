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

TEST(CosignedLegs, FindsALegThatOnlyTheStatementOmits) {
  EXPECT_EQ(count_found_legs(true), 1U);
}

TEST(CosignedLegs, FindsALegThatItsOnlyServerOmits) {
  const size_t leg_count = count_found_legs(false);
  expect_known_failure("no proof shows that a statement is complete", [&] { EXPECT_EQ(leg_count, 1U); });
}

}  // namespace
}  // namespace proofledger
