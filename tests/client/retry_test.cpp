#include "client/congestion_control.hpp"
#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

TEST(ClientFailover, LeavesAWithholderThatDeliversTheReceiptsOfDuplicates) {
  SimulatedClient client;
  ProducerBehavior& withholder = client.behaviors[3];
  withholder.withholds_transactions = true;
  client.ledger.finality_lag = 700ms / FakeLedger::block_interval;
  client.ledger.is_halted = true;
  client.submit_rounds(18);
  client.ledger.is_halted = false;
  client.submit_rounds(11);
  const size_t received_count = withholder.received.size();
  client.submit_rounds(9);
  EXPECT_EQ(withholder.received.size(), received_count);
  for (uint64_t tag = 0; tag < uint64_t{29} * SimulatedClient::wallet_count; ++tag) {
    ASSERT_TRUE(client.results.contains(tag)) << tag;
  }
}

TEST(ClientRetries, TakesTheReceiptOfAnOldPaymentForNoSignOfALoss) {
  SimulatedClient client;
  const std::array old_transactions{client.make_transfer({.nonce = 1000})};
  client.submit_and_wait(old_transactions.front());
  client.simulator.run_for(3s);
  client.ledger.is_halted = true;
  for (int second = 0; second < 6; ++second) {
    client.submit_rounds(10);
    ASSERT_TRUE(client.submit_transactions(old_transactions));
  }
  // The retry budget of four producers for 4.5 s.
  EXPECT_LE(client.get_core().get_statistics().resend_count, 1800);
}

TEST(ClientRetries, LargeTransactionsStayWithinTheRequestLimit) {
  SimulatedClient client;
  client.ledger.is_halted = true;
  const AtomicTransfer transfer{.legs = std::vector<Leg>(16), .cosignatures = std::vector<Cosignature>(16)};
  std::vector transactions(2400, Transaction{.expiry_height = 1000, .operation = transfer});
  for (Nonce nonce = 0; Transaction& transaction : transactions) transaction.nonce = nonce++;
  ASSERT_TRUE(client.submit_transactions(transactions));
  client.simulator.run_for(200ms);
  size_t received_count = 0;
  for (const ProducerBehavior& behavior : client.behaviors) received_count += behavior.received.size();
  EXPECT_EQ(received_count, transactions.size());
  EXPECT_EQ(client.get_core().get_statistics().resend_count, 0);
}

size_t send_for_one_tick(CongestionControl& control, TimePoint now) {
  size_t count = 0;
  for (; control.can_send(now); ++count) control.record_submission();
  return count;
}

TEST(CongestionControl, RaisesItsLimitOnlyAfterAPollAnswer) {
  CongestionControl control;
  TimePoint now{1h};
  for (int event = 0; event < 3; ++event, now += 100ms) control.record_refusal(now, 100ms);
  for (int tick = 0; tick < 100; ++tick, now += client_tick_interval) {
    control.handle_tick(now, 1);
    ASSERT_EQ(send_for_one_tick(control, now), 32);
  }
  control.handle_tick(now, 2);
  EXPECT_EQ(send_for_one_tick(control, now), 48);
}

TEST(CongestionControl, FallsToTheRateOfTheReceipts) {
  CongestionControl control;
  TimePoint now{1h};
  for (int tick = 0; tick < 1000; ++tick, now += client_tick_interval) {
    for (int receipt = 0; receipt < 2000; ++receipt) control.record_receipt();
    control.handle_tick(now, 0);
  }
  control.record_refusal(now, 100ms);
  EXPECT_EQ(send_for_one_tick(control, now + 99ms), 0);
  EXPECT_NEAR(static_cast<double>(send_for_one_tick(control, now + 100ms)), 2000, 5);
}

}  // namespace
}  // namespace proofledger
