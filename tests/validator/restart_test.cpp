#include <gmock/gmock.h>

#include "validator/consensus_cluster.hpp"

namespace proofledger {
namespace {

constexpr NodeId first_validator = make_validator_id(0);

class RestartTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.run_load(500ms);
    ASSERT_TRUE(cluster.wait_until_final(1s));
  }

  void restart_with_disk(SimulatedHost& host, const DiskImage& disk) {
    host.crash();
    host.get_file_system().restore_image(disk);
    host.restart();
  }

  void expect_first_validator_rejoins_in_view_one() {
    EXPECT_EQ(cluster.get_number(first_validator, "abstaining"), 1);
    EXPECT_FALSE(cluster.get_status(first_validator).is_ready);
    ASSERT_TRUE(cluster.wait_until_final(1s));
    // It signed nothing before it had recovered.
    EXPECT_EQ(cluster.get_number(first_validator, "votes_total"), 0);
    cluster.get_validator_host(1).crash();
    cluster.add_blocks(1);
    EXPECT_TRUE(cluster.wait_until_final(300ms));
    EXPECT_EQ(cluster.get_number(first_validator, "view"), 1);
  }

  ConsensusCluster cluster{{.relay_indexes = {2, 3}}};
};

TEST_F(RestartTest, SingleValidatorRejoinsWithoutViewChange) {
  cluster.get_validator_host(0).restart();
  expect_first_validator_rejoins_in_view_one();
}

TEST_F(RestartTest, EmptyDiskRejoinsWhileOthersFinalize) {
  restart_with_disk(cluster.get_validator_host(0), {});
  expect_first_validator_rejoins_in_view_one();
}

TEST_F(RestartTest, OldDiskRejoinsWhileOthersFinalize) {
  const DiskImage old_disk = cluster.get_validator_host(0).get_file_system().copy_image();
  cluster.run_load(500ms);
  ASSERT_TRUE(cluster.wait_until_final(1s));
  restart_with_disk(cluster.get_validator_host(0), old_disk);
  expect_first_validator_rejoins_in_view_one();
}

TEST_F(RestartTest, NoSignatureLeavesUnlessTheLastSyncSucceeds) {
  cluster.simulator.run_for(1s);
  SimulatedHost& host = cluster.get_validator_host(0);
  // One write and one sync precede a vote.
  host.get_file_system().arm_io_error(1);
  cluster.filters[first_validator] = [](NodeId, const ConsensusMessage& message) {
    EXPECT_FALSE(std::holds_alternative<VoteBatch>(message));
    return true;
  };
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(1s));
  EXPECT_THAT(host.get_io_error(), testing::Optional(testing::ContainsRegex("^sync /.*/voting-record:")));
}

TEST_F(RestartTest, EmptyDisksWithAThirdOfStakeSignNothing) {
  for (uint32_t index = 0; index < 2; ++index) restart_with_disk(cluster.get_validator_host(index), {});
  const Height height = cluster.ledger.get_height();
  cluster.add_blocks(1);
  cluster.simulator.run_for(10s);
  cluster.get_validator_host(0).restart();
  cluster.simulator.run_for(10s);
  EXPECT_EQ(cluster.get_highest_final_height(), height);
  EXPECT_EQ(cluster.get_number(first_validator, "joins_total") + cluster.get_number(first_validator, "votes_total"), 0);
  EXPECT_FALSE(cluster.get_status(first_validator).is_ready);
}

TEST_F(RestartTest, RestoredCopiesAndALaggingValidatorStartNoView) {
  const NodeId current_validator = make_validator_id(1);
  cluster.get_validator_host(0).crash();
  std::map<SimulatedHost*, DiskImage> copies;
  for (SimulatedHost* host : cluster.simulator.get_hosts()) {
    if (host->get_id() == first_validator || host->get_id() == current_validator) continue;
    copies[host] = host->get_file_system().copy_files();
  }
  cluster.run_load(500ms);
  ASSERT_TRUE(cluster.wait_until_final(1s));
  cluster.simulator.get_host(current_validator).crash();
  for (const auto& [host, copy] : copies) restart_with_disk(*host, copy);
  cluster.get_validator_host(0).restart();
  cluster.simulator.run_for(20s);
  EXPECT_EQ(cluster.sum_validator_numbers("votes_total"), 0);
  EXPECT_EQ(cluster.sum_validator_numbers("joins_total"), cluster.get_number(first_validator, "joins_total"));
  EXPECT_TRUE(cluster.get_producer(0).started_views.empty());
}

TEST_F(RestartTest, HoldersEndorseNoJoinBelowTheirCertificates) {
  const ChainContext& chain = cluster.chain.get_context();
  std::set<Hash> outdated_digests;
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.filters[make_producer_id(index)] = [&](NodeId, ConsensusMessage& message) {
      if (auto* request = std::get_if<JoinRequest>(&message)) {
        request->base = make_genesis_certificate(chain);
        request->join.base_rank = {};
        request->join.base_tip = make_reference(chain.genesis_header);
        request->signature = cluster.chain.get_signing_key(make_producer_id(chain.get_leader(request->join.view)))
                                 .sign(hash_join_request(chain.chain_id, *request).bytes);
        if (request->join.challenge_root != Hash()) outdated_digests.insert(hash_join(chain.chain_id, request->join));
      } else if (const auto* status = std::get_if<ProducerStatus>(&message);
                 status != nullptr && status->endorsed_join) {
        EXPECT_FALSE(outdated_digests.contains(status->endorsed_join->join_digest));
      }
      return true;
    };
    cluster.get_validator_host(index).restart();
  }
  cluster.simulator.run_for(5s);
  EXPECT_FALSE(outdated_digests.empty());
  EXPECT_EQ(cluster.sum_validator_numbers("joins_total"), 0);
}

TEST(PowerLossTest, IntactDisksRecoverWithAFifthOfTheStakeOffline) {
  ConsensusCluster cluster({.validator_count = 10});
  cluster.run_load(1s);
  for (SimulatedHost* host : cluster.simulator.get_hosts()) host->lose_power();
  for (SimulatedHost* host : cluster.simulator.get_hosts()) {
    if (host->get_id().role == NodeRole::producer || host->get_id().index >= 2) host->restart();
  }
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(5s));
}

TEST_F(RestartTest, AllValidatorsRestartWhileProducersRun) {
  for (uint32_t index = 0; index < 4; ++index) cluster.get_validator_host(index).restart();
  EXPECT_TRUE(cluster.wait_until_final(3s));
}

TEST_F(RestartTest, PowerLossOnAllNodesTwiceKeepsEveryFinalBlock) {
  for (int cut_count = 0; cut_count < 2; ++cut_count) {
    cluster.run_load(1s);
    const Height final_height = cluster.get_highest_final_height();
    for (SimulatedHost* host : cluster.simulator.get_hosts()) host->lose_power(PowerLossMode::drop_all);
    for (SimulatedHost* host : cluster.simulator.get_hosts()) host->restart();
    ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.get_producer(0).covered_height.has_value(); }, 5s));
    EXPECT_GE(cluster.get_producer(0).covered_height, final_height);
  }
  EXPECT_TRUE(cluster.wait_until_final(2s));
}

TEST_F(RestartTest, RestartedFollowerCausesNoViewChange) {
  restart_with_disk(cluster.get_producer_host(2), {});
  ASSERT_TRUE(cluster.wait_until_final(1s));
  EXPECT_EQ(cluster.get_producer(2).covered_height, cluster.ledger.get_height());
  EXPECT_EQ(cluster.get_number(make_producer_id(2), "view"), 1);
}

TEST(ProducerRestartTest, ProducersWithEmptyDisksDoNotLeadAViewAgain) {
  // The first process of producer 0 gets a view certificate that nobody else sees.
  ConsensusCluster cluster;
  cluster.filters[make_producer_id(0)] = [](NodeId, const ConsensusMessage& message) {
    return !std::holds_alternative<ViewCertificate>(message) && !std::holds_alternative<SignedProposal>(message);
  };
  ASSERT_TRUE(cluster.simulator.run_until([&] { return !cluster.get_producer(0).started_views.empty(); }, 1s));
  ASSERT_EQ(cluster.get_producer(0).started_views[0].view, 1);
  cluster.filters[make_producer_id(0)] = nullptr;
  for (SimulatedHost* host : cluster.simulator.get_hosts()) host->crash();
  for (SimulatedHost* host : cluster.simulator.get_hosts()) {
    if (host->get_id().role == NodeRole::producer) host->get_file_system().erase();
    host->restart();
  }
  ASSERT_TRUE(cluster.wait_until_final(5s));
  EXPECT_GT(cluster.get_producer(0).started_views[0].view, 1);
}

TEST(ValidatorSetupTest, InitializationNeedsNoRecordAndNoMembership) {
  const TestChain chain;
  SimulatedFileSystem file_system;
  const ValidatorOptions options{.key_seed = make_test_key_seed(make_validator_id(9)), .data_directory = "/data"};
  EXPECT_EQ(get_error_code(Validator::initialize(file_system, chain.get_context(), options)), "ok");
  EXPECT_EQ(get_error_code(Validator::initialize(file_system, chain.get_context(), options)), "voting_record_exists");
}

TEST(ValidatorSetupTest, CreationNeedsTheKeyOfTheIndex) {
  const TestChain chain;
  Simulator simulator(1);
  const Runtime& runtime = simulator.add_host(first_validator).start_runtime();
  ValidatorOptions options{
      .validator_index = 4, .key_seed = chain.get_key_seed(first_validator), .data_directory = "/data"};
  EXPECT_EQ(get_error_code(Validator::create(runtime, chain.get_context(), options)), "validator_index_invalid");
  options.validator_index = 1;
  EXPECT_EQ(get_error_code(Validator::create(runtime, chain.get_context(), options)), "validator_key_mismatch");
}

class RandomFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultTest, FinalityResumesAfterFaultsStop) {
  ConsensusCluster cluster({.validator_count = 5, .relay_indexes = {0, 1}}, GetParam());
  Simulator& simulator = cluster.simulator;
  const auto draw_host = [&] {
    return simulator.get_hosts()[simulator.get_random().draw_uint64() % simulator.get_hosts().size()];
  };
  for (int fault_count = 0; fault_count < 20; ++fault_count) {
    SimulatedHost& host = *draw_host();
    switch (simulator.get_random().draw_uint64() % 5) {
      case 0:
        host.lose_power();
        host.restart();
        break;
      case 1:
        host.restart();
        break;
      case 2:
        simulator.get_network().isolate({&host});
        break;
      case 3:
        if (SimulatedHost* receiver = draw_host(); receiver != &host) {
          simulator.get_network().partition_one_way({&host}, {receiver});
        }
        break;
      default:
        simulator.get_network().heal();
    }
    cluster.run_load(Duration(simulator.get_random().draw_uint64() % 600'000), 130ms);
  }
  simulator.get_network().heal();
  EXPECT_TRUE(cluster.wait_until_final(30s));
  EXPECT_TRUE(simulator.get_network().get_rejected_messages().empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace proofledger
