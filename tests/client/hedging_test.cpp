#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

/// A load on a ledger whose normal latency is about 0.6 s.
class ClientHedgingTest : public testing::TestWithParam<std::optional<uint32_t>> {
 protected:
  ClientHedgingTest() {
    client.ledger.finality_lag = 500ms / FakeLedger::block_interval;
    run_load(20, 1s);
  }

  /// Expects that every transfer which these rounds submit, except the last ones, is final within `latency_max`.
  void run_load(uint64_t round_count, Duration latency_max) {
    const auto lag_count = static_cast<uint64_t>(latency_max / 100ms - 1) * SimulatedClient::wallet_count;
    uint64_t tag = client.submitted_count;
    for (uint64_t round = 0; round < round_count; ++round) {
      client.submit_rounds(1);
      for (; tag + lag_count < client.submitted_count; ++tag) ASSERT_TRUE(client.results.contains(tag)) << tag;
    }
  }

  SimulatedClient client{{.preferred_failure_domain = GetParam()}};
};

INSTANTIATE_TEST_SUITE_P(PreferredDomains, ClientHedgingTest, testing::Values(std::nullopt, 2));

TEST_P(ClientHedgingTest, PausedProducerDelaysNoTransferBeyondTwoSeconds) {
  client.get_producer_host(2).pause();
  run_load(60, 2s);
}

TEST_P(ClientHedgingTest, WithholderDelaysNoTransferBeyondTwoSecondsAndThenGetsOnlyProbes) {
  client.behaviors[2].withholds_transactions = true;
  run_load(40, 2s);
  const size_t received_count = client.behaviors[2].received.size();
  run_load(100, 2s);
  EXPECT_LE(client.behaviors[2].received.size(), received_count + 32);
}

TEST(ClientRefusals, OverloadOfOneSenderDelaysNoOther) {
  SimulatedClient client;
  for (ProducerBehavior& behavior : client.behaviors) {
    behavior.find_refusal = [](const Transaction& transaction) {
      return transaction.sender == 0 ? std::optional(RefusalReason::overloaded) : std::nullopt;
    };
  }
  std::vector<Transaction> backlog(4000);
  for (Nonce nonce = 0; nonce < backlog.size(); ++nonce) backlog[nonce] = client.make_transfer({.nonce = nonce});
  ASSERT_TRUE(client.submit_transactions(backlog));
  client.simulator.run_for(1s);
  for (AccountId sender = 2; sender < 12; ++sender) {
    ASSERT_TRUE(client.submit_transactions(std::array{client.make_transfer({.sender = sender})}));
    client.simulator.run_for(400ms);
    EXPECT_TRUE(client.results.contains(client.submitted_count - 1));
  }
  EXPECT_LT(client.get_core().get_statistics().resend_count, 1000);
  for (ProducerBehavior& behavior : client.behaviors) behavior.find_refusal = nullptr;
  client.expect_all_applied(4s);
}

}  // namespace
}  // namespace proofledger
