#include "payout/chain_monitor.hpp"

#include <gtest/gtest.h>

#include <atomic>

#include "access/query_scope.hpp"
#include "client/support/loopback_producer.hpp"
#include "support/known_failure.hpp"
#include "support/loopback.hpp"

namespace proofledger {
namespace {

TEST(ChainMonitorTest, VerificationAfterADisconnectionFitsASmallQuota) {
  // The quota of four producers at 1 query a second, between disconnections that are 5 s apart.
  constexpr size_t query_cost_max = 20;
  std::atomic<size_t> query_cost = 0;
  LoopbackProducer producer(2);
  const auto client = producer.create_client({.query_timeout = 60s, .attempt_timeout = 30s});
  producer.run_on_producer([&](FakeLedger& ledger, ProducerBehavior& behavior) {
    // The header of a FakeLedger's account proof is not on its chain, so a HeadersQuery must return that header.
    behavior.find_answer = [&query_cost, proof = ledger.prove_account(0)](const Query& query) -> std::optional<Answer> {
      if (!std::holds_alternative<StatusQuery>(query)) query_cost += get_query_scope(query).cost;
      if (std::holds_alternative<AccountProofQuery>(query)) return proof;
      if (std::holds_alternative<HeadersQuery>(query)) return proof.finality;
      return std::nullopt;
    };
  });
  ChainMonitor monitor(Wallet(*client, 0, std::nullopt, 60s), *client);
  ASSERT_TRUE(client->prove_account(0));

  const uint64_t connection_count = client->get_connection_count();
  producer.disconnect_clients();
  ASSERT_TRUE(wait_until([&] { return client->get_connection_count() > connection_count; }));
  const Status status = monitor.confirm_chain();
  ASSERT_TRUE(status) << status.error().message;
  expect_known_failure("each loss of all connections costs a query for headers, which counts as 100",
                       [&] { EXPECT_LE(query_cost.load(), query_cost_max); });
}

}  // namespace
}  // namespace proofledger
