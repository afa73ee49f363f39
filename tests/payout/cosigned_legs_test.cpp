#include "payout/cosigned_legs.hpp"

#include <gmock/gmock.h>

#include "client/support/loopback_producer.hpp"

namespace proofledger {
namespace {

/// How a producer answers a query for the outcomes of wallet 0.
enum class Role : uint8_t { honest, omits_leg, has_pruned, makes_no_progress, lags_at_first, has_short_pages };

/// Three producers with equal, empty chains.
struct Producers {
  std::array<LoopbackProducer, 3> producers{LoopbackProducer(2, 0), LoopbackProducer(2, 1), LoopbackProducer(2, 2)};
  const std::unique_ptr<Client> client =
      Client::create(
          TestChain().get_shared_context(),
          {.producer_addresses = {producers[0].get_address(), producers[1].get_address(), producers[2].get_address()}})
          .value();

  void set_answers(size_t index, const std::function<std::optional<Answer>(const Query&)>& find_answer) {
    producers.at(index).run_on_producer(
        [&](FakeLedger&, ProducerBehavior& behavior) { behavior.find_answer = find_answer; });
  }
};

Answer answer_outcomes(Role role, const OutcomesQuery& query, size_t query_index) {
  const Height last_height = query.last_height.value();
  if (role == Role::has_pruned) return QueryError{"pruned", "the block is pruned"};
  if (role == Role::lags_at_first && query_index < 2) return QueryError{"not_found", "last_height is not final", true};
  if (role == Role::makes_no_progress) return OutcomesAnswer{.next_position = query.first_position};
  if (role == Role::has_short_pages && query.first_position.height < last_height)
    return OutcomesAnswer{.next_position = {last_height, 0}};
  OutcomesAnswer answer{.finalized_height = last_height, .next_position = {last_height + 1, 0}};
  OutcomeEntry entry{.position = {last_height, 0}, .operation = AtomicTransfer{.legs = {{0, 1, 5}}}};
  entry.record.sender = 1;
  entry.record.outcome = Outcome::applied;
  if (role != Role::omits_leg) answer.entries.push_back(entry);
  return answer;
}

/// Wallet 0 has cosigned one leg, which its statement omits. Returns the number of legs found, or the error code.
std::string count_found_legs(const std::array<Role, 3>& roles, Duration timeout = 60s) {
  Producers cluster;
  Wallet prover(*cluster.client, 0, std::nullopt, 60s);
  while (prover.get_observed_height() < 2) prover.prove_account().value();
  const Height height = prover.get_observed_height();
  for (size_t index = 0; index < roles.size(); ++index) {
    cluster.set_answers(
        index,
        [height, role = roles[index], query_count = size_t{0}](const Query& query) mutable -> std::optional<Answer> {
          if (std::holds_alternative<StatementQuery>(query))
            return StatementAnswer{.first_height = 1, .last_height = height};
          if (const auto* outcomes = std::get_if<OutcomesQuery>(&query))
            return answer_outcomes(role, *outcomes, query_count++);
          return std::nullopt;
        });
  }
  Wallet wallet(*cluster.client, 0, std::nullopt, timeout);
  wallet.observe_final_height(height);
  ChainMonitor monitor(wallet, *cluster.client);
  AnchorSource anchors(wallet, *cluster.client, monitor);
  const Result<std::vector<PaidTransfer>> legs = CosignedLegs(wallet, anchors, {}).fetch_legs(0);
  return legs ? std::to_string(legs->size()) : std::string(legs.error().code.get_name());
}

/// Returns the statement queries of two scans, with at least one block between their ranges.
std::vector<StatementQuery> record_statement_queries() {
  std::vector<StatementQuery> queries;
  std::mutex mutex;
  Producers cluster;
  Wallet wallet(*cluster.client, 0, std::nullopt, 60s);
  ChainMonitor monitor(wallet, *cluster.client);
  AnchorSource anchors(wallet, *cluster.client, monitor);
  CosignedLegs legs(wallet, anchors, {});
  for (size_t scan_index = 0; scan_index < 2; ++scan_index) {
    const Height height_min = wallet.get_observed_height() + 2;
    while (wallet.get_observed_height() < height_min) wallet.prove_account().value();
    const Height height = wallet.get_observed_height();
    for (size_t index = 0; index < cluster.producers.size(); ++index) {
      cluster.set_answers(index, [&queries, &mutex, height](const Query& query) -> std::optional<Answer> {
        if (std::holds_alternative<OutcomesQuery>(query))
          return OutcomesAnswer{.finalized_height = height, .next_position = {height + 1, 0}};
        if (!std::holds_alternative<StatementQuery>(query)) return std::nullopt;
        const std::scoped_lock lock(mutex);
        queries.push_back(std::get<StatementQuery>(query));
        return StatementAnswer{.first_height = queries.back().from.value().value, .last_height = height};
      });
    }
    legs.fetch_legs(height).value();
  }
  for (size_t index = 0; index < cluster.producers.size(); ++index) cluster.set_answers(index, {});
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
  EXPECT_EQ(count_found_legs({Role::honest, Role::honest, Role::honest}), "1");
}

TEST(CosignedLegs, FindsALegAtAnySecondProducer) {
  for (const Role role : {Role::honest, Role::lags_at_first, Role::has_short_pages})
    EXPECT_EQ(count_found_legs({Role::omits_leg, Role::has_pruned, role}), "1") << static_cast<int>(role);
}

TEST(CosignedLegs, ProducerWithoutProgressDelaysNoScan) {
  EXPECT_EQ(count_found_legs({Role::makes_no_progress, Role::honest, Role::honest}), "1");
}

TEST(CosignedLegs, RefusesAHistoryThatOnlyOneProducerServes) {
  for (const Role role : {Role::has_pruned, Role::makes_no_progress})
    EXPECT_EQ(count_found_legs({Role::omits_leg, Role::has_pruned, role}, 1s), "answer_unconfirmed");
}

/// Returns the number of legs in block 1, or the error code. Each producer gives one answer to every query for them.
std::string count_available_legs(const std::array<Answer, 4>& answers, Duration timeout = 60s) {
  std::array producers{LoopbackProducer(2, 0), LoopbackProducer(2, 1), LoopbackProducer(2, 2), LoopbackProducer(2, 3)};
  ClientOptions options;
  for (size_t index = 0; index < answers.size(); ++index) {
    options.producer_addresses.push_back(producers[index].get_address());
    producers[index].run_on_producer([&](FakeLedger&, ProducerBehavior& behavior) {
      behavior.find_answer = [answer = answers[index]](const Query& query) {
        return std::holds_alternative<OutcomesQuery>(query) ? std::optional(answer) : std::nullopt;
      };
    });
  }
  const std::unique_ptr<Client> client = Client::create(TestChain().get_shared_context(), options).value();
  Wallet wallet(*client, 0, std::nullopt, timeout);
  const Result<std::vector<PaidTransfer>> legs = fetch_available_legs(wallet, 1, 2);
  return legs ? std::to_string(legs->size()) : std::string(legs.error().code.get_name());
}

TEST(CosignedLegs, OmitsOnlyABlockThatIsLostOrThatEveryProducerLacks) {
  const QueryError lost{"unavailable", "the query needs blocks from height 1 to 1, of which some are lost", true};
  const QueryError unreadable{"unavailable", "data at height 1 is unavailable here: corrupt", true};
  const QueryError pruned{"pruned", "this producer has pruned the heights up to 1", true};
  const QueryError lagging{"index_lagging", "the index is at height 0", true};
  EXPECT_EQ(count_available_legs({unreadable, unreadable, lost, pruned}), "0");
  EXPECT_EQ(count_available_legs({lost, lost, lost, lagging}, 2s), "0");
  EXPECT_EQ(count_available_legs({lost, lost, lost, answer_outcomes(Role::honest, {.last_height = 1}, 0)}), "1");
  EXPECT_EQ(count_available_legs({unreadable, unreadable, unreadable, lagging}, 2s), "answer_unconfirmed");
  EXPECT_EQ(count_available_legs({pruned, pruned, pruned, lagging}, 2s), "answer_unconfirmed");
  EXPECT_EQ(count_available_legs({lost, lost, lost, OutcomesAnswer{.next_position = {1, 1}}}), "answer_unconfirmed");
}

}  // namespace
}  // namespace proofledger
