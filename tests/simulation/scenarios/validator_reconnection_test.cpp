// Validators after an absence, a partition, a halt or the loss of their relays.

#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

class ValidatorReconnectionTest : public LoadedClusterTest {
 protected:
  ValidatorReconnectionTest() : LoadedClusterTest({.chain = {.validator_count = 7, .relay_indexes = {0, 1}}}) {
    cluster.start_load({.transactions_per_second = 2});
  }

  /// Returns the votes in a minute of a validator that stops after all others, and starts after the chain has resumed.
  uint64_t count_votes_after_staggered_stop(const std::function<void(ClusterMember&)>& edit_disk) {
    ClusterMember& validator = get_validator(0);
    for (uint32_t index = 1; index < 7; ++index) get_validator(index).host.crash();
    cluster.run_for(60s);
    for (const ClusterMember& member : cluster.get_members()) member.host.crash();
    edit_disk(validator);
    for (ClusterMember& member : cluster.get_members()) {
      if (&member != &validator) member.restart();
    }
    wait_for_progress(60s);
    validator.restart();
    cluster.run_for(60s);
    wait_for_progress(5s);
    return validator.get_number("votes_total");
  }
};

TEST_F(ValidatorReconnectionTest, ValidatorsWithALongRoundTripFallBackToProducers) {
  for (const uint32_t index : {2, 3, 4}) {
    for (const ClusterMember& peer : cluster.get_members()) {
      cluster.get_network().set_link_settings(get_validator(index).host, peer.host, {.latency = {500ms, 500ms}});
    }
  }
  wait_for_progress(120s);
  for (const uint32_t index : {0, 1}) get_validator(index).host.crash();
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.run_for(120s);
  EXPECT_TRUE(submission.record);
}

TEST_F(ValidatorReconnectionTest, MinorityVotesAgainAfterAPartitionAndARestart) {
  const ClusterMember& validator = get_validator(2);
  const HostList minority{&get_successor(2).host, &get_successor(3).host, &validator.host, &get_validator(3).host};
  cluster.get_network().isolate(minority);
  cluster.run_for(20s);
  for (SimulatedHost* host : minority) host->restart();
  cluster.get_network().heal();
  cluster.wait_until_ready();
  wait_for_progress(60s);
  const uint64_t vote_count = validator.get_number("votes_total");
  cluster.run_for(60s);
  EXPECT_GT(validator.get_number("votes_total"), vote_count);
}

TEST_F(ValidatorReconnectionTest, ValidatorThatStoppedLastInAHigherViewVotesAgain) {
  EXPECT_GT(count_votes_after_staggered_stop([](ClusterMember&) {}), 0);
}

TEST_F(ValidatorReconnectionTest, ValidatorThatAnEarlierVersionLeftInAHigherViewVotesAgain) {
  const uint64_t vote_count = count_votes_after_staggered_stop([&](ClusterMember& validator) {
    const ChainContext& chain = cluster.get_chain();
    const PublicKey& key = chain.get_identity_key(validator.host.get_id());
    const auto file = VotingRecordFile::open(validator.host.get_file_system(), "/data", chain, key).value();
    EXPECT_FALSE(file->get_view_requests().empty());
    file->write_record(VotingRecord(file->get_loaded_record().value()), {});
  });
  expect_known_failure("a voting record of version 0.2.0 has no view requests", [&] { EXPECT_GT(vote_count, 0); });
}

TEST_F(ValidatorReconnectionTest, ReportedViewNeedsEnoughRequestsAndCountsOnce) {
  const View view = cluster.get_view();
  const auto sign_request = [&](uint32_t index) {
    const ChainContext& chain = cluster.get_chain();
    return sign_view_request(chain, index, SigningKey(make_test_key_seed(make_producer_id(index))), view + 9);
  };
  const auto send_report = [&](uint32_t relay_index, std::vector<ViewRequest> view_requests) {
    const SharedBytes report = encode_consensus_message(ViewReport{std::move(view_requests)});
    std::set<std::string> codes;
    for (uint32_t index = 0; index < 4; ++index) {
      auto& producer = cluster.get_member(make_producer_id(index)).host.get_node<Node>();
      codes.insert(get_error_code(producer.on_message(make_validator_id(relay_index), Channel::consensus, *report)));
    }
    cluster.run_for(6s);
    return codes;
  };
  EXPECT_THAT(send_report(0, {sign_request(1)}), testing::Contains("view_requests_invalid"));
  EXPECT_EQ(cluster.get_view(), view);
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(send_report(1, {sign_request(1), sign_request(2)}), testing::ElementsAre("ok"));
    EXPECT_EQ(cluster.get_view(), view + 9);
  }
}

TEST(ValidatorOutageTest, EpochThatEndsAfterTheOutageDoesNotProlongIt) {
  SimulatedCluster cluster({.chain = {.governance_key_count = 1}});
  cluster.wait_until_ready();
  const std::array validators{&cluster.get_member(make_validator_id(0)), &cluster.get_member(make_validator_id(1))};
  for (const ClusterMember* validator : validators) validator->host.crash();
  cluster.change_membership({.provers = {{0, cluster.get_plan().create_prover(0)}}});
  cluster.run_for(70s);
  for (ClusterMember* validator : validators) validator->restart();
  cluster.wait_until("the change is final", [&] { return cluster.get_final_epoch() == 1; }, 120s);
  const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.wait_until("a transfer has a receipt", [&] { return submission.record.has_value(); }, 5s);
}

class RelayedHaltTest : public LoadedClusterTest {
 protected:
  static constexpr uint32_t validator_count = 40;

  RelayedHaltTest()
      : LoadedClusterTest(
            {.chain = {.prover_count = 1, .validator_count = validator_count, .relay_indexes = {0, 1, 2, 3}}}) {}

  uint64_t count_producer_subscribers() {
    uint64_t count = 0;
    for (uint32_t index = 0; index < 4; ++index)
      count += cluster.get_member(make_producer_id(index)).get_number("subscriber_count");
    return count;
  }
};

TEST_F(RelayedHaltTest, ValidatorsStayWithWorkingRelays) {
  cluster.finish();
  cluster.get_member(make_prover_id(0)).host.pause();
  cluster.run_for(20s);
  ASSERT_LT(count_producer_subscribers(), validator_count / 2);
  for (int second = 0; second < 200; ++second) {
    cluster.run_for(1s);
    ASSERT_LT(count_producer_subscribers(), validator_count / 2);
  }
}

TEST(FullHistoryValidatorTest, FetchesTheHeadersThatItsRelaysHavePruned) {
  ClusterOptions options{.chain = {.validator_count = 7, .relay_indexes = {0, 1}}};
  options.settings.consensus.header_segment_height_count = 16;
  options.settings.consensus.header_retention_count = 32;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  ClusterMember& validator = cluster.get_member(make_validator_id(6));
  validator.host.crash();
  const Height missed_height = cluster.get_finalized_height() + 10;
  cluster.start_load();
  cluster.wait_until("the relays have pruned", [&] { return cluster.get_finalized_height() > missed_height + 100; });
  cluster.finish();
  validator.keeps_all_headers = true;
  validator.restart();
  cluster.wait_until("the validator reports its gap", [&] { return validator.get_status().is_restoring_history; });
  cluster.wait_until("the validator is ready", [&] { return validator.get_status().is_ready; }, 60s);
  for (Height height = 1; height <= missed_height + 100; ++height) {
    ASSERT_EQ(get_error_code(validator.get_header_store()->read_header(height)), "ok") << height;
  }
  cluster.wait_until("only the relays are upstreams", [&] { return validator.get_number("upstream_count") == 2; });
}

TEST(FullHistoryValidatorTest, KnowsAnOldGapAfterARestart) {
  ClusterOptions options;
  options.settings.consensus.header_segment_height_count = 16;
  options.settings.consensus.header_retention_count = 0;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 40});
  cluster.wait_until(
      "a start no longer reads the first headers",
      [&] { return cluster.get_finalized_height() > HeaderStore::recent_header_count + 80; }, 180s);
  ClusterMember& validator = cluster.get_member(make_validator_id(3));
  validator.host.crash();
  ++validator.data_loss_count;
  validator.data_loss_time = validator.host.get_simulator().get_time();
  // As a skip leaves them: one short segment, and one without a file.
  SimulatedFileSystem& disk = validator.host.get_file_system();
  for (const auto& [path, content] : disk.copy_image().files) {
    if (path.filename() == "00000000000000000017.headers")
      disk.open_file(path, OpenMode::read_write_create)->truncate(640);
    if (path.stem() == "00000000000000000033") disk.remove_file(path);
  }
  validator.restart();
  // In a long history, the scrub takes hours to find the gap.
  EXPECT_EQ(validator.get_header_store()->find_damaged_height(0), 19);
  cluster.wait_until("the validator is ready", [&] { return validator.get_status().is_ready; }, 60s);
  for (Height height = 1; height <= 64; ++height) {
    ASSERT_EQ(get_error_code(validator.get_header_store()->read_header(height)), "ok") << height;
  }
}

}  // namespace
}  // namespace proofledger
