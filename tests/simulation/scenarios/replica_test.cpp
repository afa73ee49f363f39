// Replicas beside honest holders.

#include "simulation/answer_checker.hpp"
#include "simulation/scenarios/replica_fixture.hpp"
#include "simulation/scenarios/retention_fixture.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ReplicaLoadTest, ClientsThatKnowOnlyReplicasGetEveryReceiptAndCurrentAnswers) {
  SimulatedCluster cluster({.chain = {.governance_key_count = 1}, .keyed_account_count = 4});
  for (SimulatedHost* host : cluster.get_simulator().get_hosts()) {
    host->settings.dials_replicas = host->get_id().role == NodeRole::client;
  }
  SimulatedReplica first(cluster, 0);
  SimulatedReplica second(cluster, 1);
  AnswerChecker::start(cluster, /*dials_replicas=*/true);
  cluster.start_load({.transactions_per_second = 1000});
  cluster.run_for(5s);
  cluster.finish();
  const uint64_t forwarded_count =
      first.get_number("forwarded_transactions_total") + second.get_number("forwarded_transactions_total");
  EXPECT_GE(forwarded_count, cluster.get_checker().get_ledger().get_outcome_count());
  EXPECT_LT(2 * first.get_number("forwarded_batches_total"), first.get_number("forwarded_transactions_total"));
  EXPECT_EQ(cluster.get_leader().get_number("replica_count"), 2);
}

class NearbyReplicaTest : public ReplicaTest {
 protected:
  NearbyReplicaTest() : ReplicaTest(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options{.links = {.latency = {100us, 100us}}};
    options.settings.producer.idle_block_interval = 103ms;
    return options;
  }
};

TEST_F(NearbyReplicaTest, CheckerKnowsTheHeightOfEveryAnswer) {
  // Without load, no receipt makes the checker read headers between its periodic checks.
  cluster.finish();
  for (SimulatedHost* host : cluster.get_simulator().get_hosts()) host->settings.sync_duration = {100us, 100us};
  const Height end_height = cluster.get_finalized_height() + 20;
  for (Height height = 0; height < end_height;) {
    client.answers.clear();
    client.send_request(QueryRequest{0, LookupQuery{{0, Nonce{1} << 30}}});
    ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !client.answers.empty(); }, 1s));
    height = std::get<LookupAnswer>(client.answers.front()).finalized_height;
    ASSERT_LE(height, cluster.get_finalized_height());
  }
}

TEST_F(ReplicaTest, ConcurrentReadsShareAConfirmation) {
  size_t probe_count = 0;
  faults.accept_request = [&](uint32_t holder_index, Channel channel, ByteSpan message) {
    if (holder_index == 0 && channel == Channel::ordering && has_alternative_tag<OrderingMessage, HeightProbe>(message))
      ++probe_count;
    return true;
  };
  const Height height = find_highest_released_height();
  for (uint64_t id = 0; id < 500; ++id) client.send_request(QueryRequest{id, LookupQuery{{0, Nonce{1} << 30}}});
  cluster.wait_until("all reads have an answer", [&] { return client.answers.size() == 500; }, 100ms);
  for (const Answer& answer : client.answers) EXPECT_GE(std::get<LookupAnswer>(answer).finalized_height, height);
  EXPECT_LE(probe_count, 4);
}

TEST_F(ReplicaTest, CutOffReplicaRefusesEvenReceipts) {
  const TransactionKey key = client.submit_transfer();
  wait_for_receipts(1);
  cluster.get_network().partition({&replica.host}, list_holder_hosts());
  cluster.run_for(300ms);
  expect_no_stale_read();
  cluster.run_for(1s);
  EXPECT_EQ(client.look_up_key(key), std::nullopt);
  client.submit_transfer();
  cluster.run_for(100ms);
  EXPECT_THAT(client.refusal_reasons, ElementsAre(RefusalReason::not_ready));
  cluster.get_network().heal();
  replica.wait_until_current();
  expect_current_read();
}

TEST_F(ReplicaTest, ReplicaThatReachesOnlyAnIsolatedHalfOfTheHoldersRefuses) {
  cluster.get_network().partition({&replica.host}, {&get_holder(2).host, &get_holder(3).host});
  cluster.run_for(3s);
  EXPECT_EQ(client.look_up_key(), std::nullopt);
}

TEST_F(ReplicaTest, ReplicaThatGetsNoBlocksRefuses) {
  faults.edit_response = [](uint32_t, Channel channel, Bytes&) { return channel != Channel::bulk; };
  cluster.run_for(500ms);
  expect_no_stale_read();
  EXPECT_FALSE(replica.get_status().is_serving());
  EXPECT_GT(replica.get_number("lag_blocks"), 0);
}

TEST_F(ReplicaTest, PausedReplicaAnswersNoReadFromItsOldState) {
  replica.host.pause();
  cluster.run_for(1s);
  cluster.get_simulator().schedule(5ms, [&] { replica.host.resume(); });
  expect_no_stale_read();
  replica.wait_until_current();
}

TEST_F(ReplicaTest, OldDiskCatchesUpBeforeItAnswers) {
  const DiskBackup backup = replica.back_up_disk();
  cluster.run_for(5s);
  const Height height = replica.get_number("finalized_height");
  replica.restore_disk(backup);
  std::optional<Height> read_height;
  cluster.run_for(10ms);
  cluster.wait_until("a read succeeds", [&] { return (read_height = client.look_up_key()).has_value(); });
  EXPECT_GE(read_height, height);
}

TEST_F(ReplicaTest, ReadsAndPaymentsContinueWithoutAnyOneHolder) {
  cluster.start_load({.transactions_per_second = 5});
  for (uint32_t index = 0; index < 4; ++index) {
    index % 2 == 0 ? get_holder(index).host.crash() : get_holder(index).host.pause();
    for (size_t count = 0; count < 8; ++count) {
      client.submit_transfer();
      cluster.run_for(5ms);
    }
    wait_for_receipts(size_t{8} * (index + 1), 5s);
    expect_current_read();
    index % 2 == 0 ? get_holder(index).start_if_stopped() : get_holder(index).host.resume();
    cluster.wait_until_ready();
    cluster.run_for(11s);
  }
  EXPECT_THAT(client.refusal_reasons, IsEmpty());
  EXPECT_GT(replica.get_number("forwarding_retries_total"), 0);
}

TEST_F(ReplicaTest, SubmissionsGoToTheNearestHolder) {
  for (const uint32_t index : {0, 1, 3}) {
    cluster.get_network().set_link_settings(replica.host, get_holder(index).host, {.latency = {40ms, 40ms}});
  }
  cluster.run_for(3s);
  std::set<uint32_t> holder_indexes;
  faults.accept_request = [&](uint32_t holder_index, Channel channel, ByteSpan) {
    if (channel == Channel::client) holder_indexes.insert(holder_index);
    return true;
  };
  for (size_t count = 0; count < 8; ++count) {
    client.submit_transfer();
    cluster.run_for(5ms);
  }
  wait_for_receipts(8);
  EXPECT_THAT(holder_indexes, ElementsAre(2));
}

TEST_F(ReplicaTest, SubmissionDoesNotOutliveItsLinks) {
  faults.accept_request = [](uint32_t, Channel channel, ByteSpan) { return channel != Channel::client; };
  const TransactionKey key = client.submit_transfer();
  cluster.run_for(50ms);
  // Each link is replaced while others stay usable, as a paused replica can see a restore of all holders.
  std::optional<uint32_t> resent_index;
  size_t replaced_count = 0;
  faults.accept_request = [&](uint32_t holder_index, Channel channel, ByteSpan) {
    if (channel != Channel::client) return true;
    if (holder_index < replaced_count) resent_index = holder_index;
    return false;
  };
  while (replaced_count < 4) {
    cluster.get_network().break_link(replica.host, get_holder(static_cast<uint32_t>(replaced_count++)).host);
    cluster.run_for(200ms);
  }
  cluster.run_for(3s);
  EXPECT_EQ(resent_index, std::nullopt);
  EXPECT_THAT(client.refusal_reasons, ElementsAre(RefusalReason::not_ready));
  EXPECT_EQ(cluster.get_checker().get_ledger().find_outcome(key.sender, key.nonce, key.nonce), nullptr);
}

TEST_F(ReplicaTest, FollowsTheReplacementOfEveryHolder) {
  AnswerChecker::start(cluster, /*dials_replicas=*/true);
  const DiskBackup backup = replica.back_up_disk();
  for (uint32_t index = 0; index < 4; ++index) {
    apply_change({.producers = {{index, cluster.get_plan().create_producer(index)}}});
    replica.wait_until_current();
  }
  EXPECT_EQ(replica.get_number("epoch"), 4);
  client.submit_transfer();
  wait_for_receipts(1);

  replica.restore_disk(backup);
  replica.wait_until_current();
  EXPECT_EQ(replica.get_number("epoch"), 4);
  expect_current_read();
}

TEST_F(ReplicaTest, RepairsADamagedHeader) {
  cluster.run_for(2s);
  const Height height = replica.get_header_store().get_last_header().height;
  DiskBackup backup = replica.back_up_disk();
  size_t damaged_count = 0;
  const Hash root = replica.get_header_store().read_header(5)->ordering_id;
  for (auto& [path, content] : backup.image.files) {
    const auto found = std::ranges::search(content, root.bytes);
    if (path.extension() == ".blocks" || found.empty()) continue;
    found.front() ^= 1;
    ++damaged_count;
  }
  ASSERT_GT(damaged_count, 0);
  replica.restore_disk(backup);
  replica.wait_until_current();
  for (Height index = 1; index <= height; ++index) EXPECT_TRUE(replica.get_header_store().read_header(index));
}

TEST_F(RetentionTest, NewReplicaLoadsASnapshotAndGetsPrunedHistoryFromArchives) {
  const Submission& oldest = get_oldest_submission();
  ASSERT_LE(oldest.height, producer.get_number("pruned_height"));
  SimulatedReplica replica(cluster, 0);
  replica.wait_until_current();
  EXPECT_GT(replica.get_number("snapshot_syncs_total"), 0);
  ReplicaClient& client = ReplicaClient::start(cluster);
  client.send_request(SubmitRequest{{oldest.transaction}});
  cluster.wait_until("the oldest transaction has its receipt", [&] { return client.receipt_count == 1; }, 1s);
}

}  // namespace
}  // namespace proofledger
