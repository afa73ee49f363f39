#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

TEST(ClientRouting, SpreadsSendersAndVerifiesEachCertificateOnce) {
  SimulatedClient client;
  client.submit_rounds(10);
  client.expect_all_applied(1s);
  for (const ProducerBehavior& behavior : client.behaviors) EXPECT_GE(behavior.received.size(), 100);
  const ClientStatistics statistics = client.get_core().get_statistics();
  EXPECT_EQ(statistics.resend_count, 0);
  // One for each block with receipts, and that of the head.
  EXPECT_EQ(statistics.certificate_verification_count, 11);
}

TEST(ClientRouting, SpreadsOneSenderWhateverItsNonces) {
  SimulatedClient client;
  std::vector<Transaction> transactions(400);
  for (size_t index = 0; index < transactions.size(); ++index)
    transactions[index] = client.make_transfer({.nonce = index * SimulatedClient::producer_count});
  ASSERT_TRUE(client.submit_transactions(transactions));
  client.expect_all_applied(1s);
  size_t received_count = 0;
  for (const ProducerBehavior& behavior : client.behaviors) {
    EXPECT_GE(behavior.received.size(), 70);
    received_count += behavior.received.size();
  }
  EXPECT_EQ(received_count, transactions.size());
}

TEST(ClientRouting, SendsAnAlternateSubmissionToAnotherProducer) {
  SimulatedClient client;
  const Transaction transaction = client.make_transfer({});
  const std::array submissions{Submission{transaction}, Submission{transaction, 1, true}};
  size_t result_count = 0;
  ASSERT_TRUE(client.get_core().submit(submissions, [&](auto results) { result_count += results.size(); }));
  client.simulator.run_for(1s);
  EXPECT_EQ(result_count, 2);
  EXPECT_EQ(std::ranges::count_if(client.behaviors, [](const auto& behavior) { return !behavior.received.empty(); }),
            2);
}

TEST(ClientRouting, PrefersItsFailureDomainAndLeavesItAfterACrash) {
  SimulatedClient client({.preferred_failure_domain = 2});
  client.submit_rounds(2);
  client.expect_all_applied(1s);
  EXPECT_EQ(client.behaviors[2].received.size(), client.submitted_count);
  client.get_producer_host(2).crash();
  client.submit_rounds(2);
  client.expect_all_applied(1s);
}

TEST(ClientFailover, ResendsAtOnceAfterADisconnection) {
  SimulatedClient client;
  client.behaviors[1].drops_transactions = true;
  client.submit_rounds(2);
  client.get_producer_host(1).crash();
  client.expect_all_applied(500ms);
  EXPECT_EQ(client.get_core().get_statistics().resend_count, client.behaviors[1].received.size());
}

TEST(ClientFailover, LeavesAPausedProducer) {
  SimulatedClient client;
  client.get_producer_host(2).pause();
  client.submit_rounds(30);
  client.expect_all_applied(500ms);
}

TEST(ClientFailover, LeavesAProducerThatAnswersPollsButDropsTransactions) {
  SimulatedClient client;
  client.behaviors[3].drops_transactions = true;
  client.submit_rounds(25);
  const size_t received_count = client.behaviors[3].received.size();
  client.submit_rounds(30);
  EXPECT_EQ(client.behaviors[3].received.size(), received_count);
  client.expect_all_applied(500ms);
}

TEST(ClientFailover, ReturnsToAProducerAfterItsPenalty) {
  SimulatedClient client;
  client.behaviors[3].drops_transactions = true;
  client.submit_rounds(25);
  client.behaviors[3] = {};
  client.simulator.run_for(6s);
  client.submit_rounds(1);
  client.expect_all_applied(500ms);
  EXPECT_FALSE(client.behaviors[3].received.empty());
}

TEST(ClientFailover, ResendsEverythingThatAllProducersLost) {
  SimulatedClient client;
  for (ProducerBehavior& behavior : client.behaviors) behavior.drops_transactions = true;
  std::vector<Transaction> transactions(8000);
  for (Nonce nonce = 0; nonce < transactions.size(); ++nonce)
    transactions[nonce] = client.make_transfer({.nonce = nonce});
  ASSERT_TRUE(client.submit_transactions(transactions));
  client.simulator.run_for(100ms);
  for (ProducerBehavior& behavior : client.behaviors) behavior.drops_transactions = false;
  client.expect_all_applied(3s);
}

TEST(ClientFailover, SurvivesARestartOfAllProducers) {
  SimulatedClient client;
  client.submit_rounds(1);
  for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) client.get_producer_host(index).crash();
  client.submit_rounds(20);
  for (uint32_t index = 0; index < SimulatedClient::producer_count; ++index) client.get_producer_host(index).restart();
  client.expect_all_applied(3s);
}

/// The retry budget is 100 transactions a second for each producer.
uint64_t get_resend_budget(Duration duration) {
  return uint64_t{100} * SimulatedClient::producer_count * (duration / 1s);
}

TEST(ClientRetries, StaysWithinTheBudgetWhileFinalityIsSlow) {
  SimulatedClient client;
  client.ledger.finality_lag = 20s / FakeLedger::block_interval;
  client.submit_rounds(150);
  client.expect_all_applied(21s);
  EXPECT_LE(client.get_core().get_statistics().resend_count, get_resend_budget(35s));
}

TEST(ClientRetries, StaysWithinTheBudgetWhileTheChainIsHalted) {
  SimulatedClient client;
  client.ledger.is_halted = true;
  client.submit_rounds(100);
  client.ledger.is_halted = false;
  client.expect_all_applied(1s);
  EXPECT_LE(client.get_core().get_statistics().resend_count, get_resend_budget(10s));
}

TEST(ClientRetries, TimesOutWithoutAReceipt) {
  SimulatedClient client({.submission_timeout = 5s});
  client.ledger.is_halted = true;
  const Transaction transaction = client.make_transfer({.nonce = 9});
  const SubmissionResult result = client.submit_and_wait(transaction);
  EXPECT_EQ(result.status, SubmissionStatus::timed_out);
  EXPECT_EQ(result.transaction, transaction);
  EXPECT_EQ(result.proof, nullptr);
  EXPECT_EQ(client.get_core().get_in_flight_count(), 0);
  for (const ProducerBehavior& behavior : client.behaviors) EXPECT_THAT(behavior.received, testing::Each(transaction));
}

TEST(ClientLimits, RefusesSubmissionsBeyondTheInFlightLimit) {
  SimulatedClient client({.in_flight_count_max = SimulatedClient::wallet_count});
  client.submit_rounds(1);
  const std::array extra{client.make_transfer({.nonce = 1})};
  EXPECT_EQ(get_error_code(client.submit_transactions(extra)), "client_overloaded");
  client.expect_all_applied(1s);
  EXPECT_EQ(get_error_code(client.submit_transactions(extra)), "ok");
}

TEST(ClientDeterminism, ReplaysASeedIdentically) {
  const auto run_scenario = [](uint64_t seed) {
    SimulatedClient client({}, seed);
    client.behaviors[0].drops_transactions = true;
    client.behaviors[1].find_refusal = make_constant_refusal(RefusalReason::overloaded);
    client.submit_rounds(5);
    client.get_producer_host(2).crash();
    client.expect_all_applied(5s);
    return client.simulator.get_trace_hash();
  };
  for (uint64_t seed = 0; seed < 5; ++seed) EXPECT_EQ(run_scenario(seed), run_scenario(seed));
}

}  // namespace
}  // namespace proofledger
