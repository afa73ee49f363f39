#include "client/simulated_client.hpp"

namespace proofledger {
namespace {

TEST(ConnectionLimit, NewConnectionGetsNoResendUntilItIsAllowed) {
  SimulatedClient client;
  ClientCore& core = client.get_core();
  core.limit_submissions(core.get_connection_count());
  for (ProducerBehavior& behavior : client.behaviors) behavior.drops_transactions = true;
  client.submit_rounds(2);
  // Producer 0 keeps its connection, so each retry searches for another producer.
  for (uint32_t index = 1; index < SimulatedClient::producer_count; ++index) {
    client.get_producer_host(index).crash();
    client.behaviors.at(index) = {};
    client.get_producer_host(index).restart();
  }
  client.submit_rounds(2);
  client.simulator.run_for(20s);
  ASSERT_EQ(core.get_connection_count(), 7);
  for (uint32_t index = 1; index < SimulatedClient::producer_count; ++index)
    EXPECT_EQ(client.behaviors.at(index).received.size(), 0);
  core.limit_submissions(core.get_connection_count());
  client.expect_all_applied(30s);
}

TEST(ConnectionLimit, StopEndsCurrentAndLaterSubmissions) {
  SimulatedClient client;
  ClientCore& core = client.get_core();
  core.limit_submissions(0);
  client.submit_rounds(1);
  core.stop_submissions();
  core.limit_submissions(core.get_connection_count());
  client.submit_rounds(1);
  ASSERT_EQ(client.results.size(), client.submitted_count);
  for (const auto& [tag, result] : client.results) EXPECT_EQ(result.status, SubmissionStatus::timed_out);
  for (const ProducerBehavior& behavior : client.behaviors) EXPECT_EQ(behavior.received.size(), 0);
}

TEST(AnchorTracker, KeepsTheHighestReceiptOfEachConnection) {
  SimulatedClient client({.producer_indexes = {0}});
  AnchorTracker& tracker = client.get_core().get_anchor_tracker();
  tracker.start_tracking();
  client.submit_and_wait(client.make_transfer({.nonce = 0}));
  const Height first_height = client.submit_and_wait(client.make_transfer({.nonce = 1})).get_height();
  ASSERT_TRUE(client.run_query(LookupQuery{{0, 0}}));
  client.get_producer_host(0).crash();
  client.get_producer_host(0).restart();
  const Height second_height = client.submit_and_wait(client.make_transfer({.nonce = 2})).get_height();
  const auto has_height = [](Height height) { return testing::Field(&ChainAnchor::height, height); };
  EXPECT_THAT(tracker.take_anchors(), testing::ElementsAre(has_height(first_height), has_height(second_height)));
  ASSERT_TRUE(client.run_query(LookupQuery{{0, 1}}));
  EXPECT_THAT(tracker.take_anchors(), testing::ElementsAre(has_height(first_height)));
}

TEST(AnchorTracker, KeepsAnAccountProofAboveTheHighestReceipt) {
  SimulatedClient client({.producer_indexes = {0}});
  const Height first_height = client.submit_and_wait(client.make_transfer({.nonce = 0})).get_height();
  const Height second_height = client.submit_and_wait(client.make_transfer({.nonce = 1})).get_height();
  AnchorTracker& tracker = client.get_core().get_anchor_tracker();
  tracker.start_tracking();
  ASSERT_TRUE(client.run_query(AccountProofQuery{0}));
  ASSERT_TRUE(client.run_query(LookupQuery{{0, 0}}));
  EXPECT_THAT(tracker.take_anchors(),
              testing::ElementsAre(testing::Field(&ChainAnchor::height, first_height),
                                   testing::Field(&ChainAnchor::height, testing::Ge(second_height))));
}

}  // namespace
}  // namespace proofledger
