#include "client/chain_check.hpp"
#include "client/simulated_client.hpp"
#include "client/support/loopback_producer.hpp"

namespace proofledger {
namespace {

TEST(StaleReads, LaggingNodesThatConnectLaterShowNoLossAndNoOlderState) {
  SimulatedClient client({.allows_stale_reads = true});
  const RegistryAnswer old_state = client.ledger.prove_registry();
  for (const uint32_t index : {1, 2, 3}) {
    client.get_producer_host(index).crash();
    client.behaviors.at(index).find_answer = [old_state](const Query& query) -> std::optional<Answer> {
      if (std::holds_alternative<HeaderRangeQuery>(query)) return QueryError{"not_found", "", true};
      return std::holds_alternative<RegistryQuery>(query) ? std::optional<Answer>(old_state) : std::nullopt;
    };
  }
  const auto read_height = [&] {
    return std::get<RegistryAnswer>(client.run_query(RegistryQuery()).value()).finality.headers.front().height;
  };
  client.simulator.run_for(5s);
  const Height verified_height = read_height();
  ASSERT_GT(verified_height, old_state.finality.headers.back().height);
  for (const uint32_t index : {1, 2, 3}) client.get_producer_host(index).restart();
  client.simulator.run_for(10s);
  EXPECT_FALSE(client.get_core().get_chain_guard().has_mismatch());
  for (uint32_t count = 0; count < 2 * SimulatedClient::producer_count; ++count)
    EXPECT_GE(read_height(), verified_height);
}

TEST(StaleReads, LaggingNodeDoesNotDisproveASavedProof) {
  LoopbackProducer producer{2, 0, AccountMode::ids};
  FinalityProof proof;
  producer.run_on_producer([&](FakeLedger& ledger, ProducerBehavior& behavior) {
    behavior.find_answer = [old_state = ledger.prove_registry()](const Query& query) -> std::optional<Answer> {
      if (std::holds_alternative<RegistryQuery>(query)) return old_state;
      if (std::holds_alternative<StatusQuery>(query)) return std::nullopt;
      return QueryError{"not_found", ""};
    };
    for (int count = 0; count < 20; ++count) ledger.produce_block();
    proof = ledger.prove_finality(ledger.get_finalized_height());
  });
  const auto client = producer.create_client({.allows_stale_reads = true});
  EXPECT_EQ(get_error_code(compare_with_chain(*client, proof, 0)), "not_found");
}

}  // namespace
}  // namespace proofledger
