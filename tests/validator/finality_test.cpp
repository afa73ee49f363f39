#include <gtest/gtest.h>

#include "validator/consensus_cluster.hpp"

namespace proofledger {
namespace {

constexpr NodeId first_producer = make_producer_id(0);
constexpr NodeId first_validator = make_validator_id(0);

TEST(FinalityTest, NewClusterStartsInViewOneAndFinalizes) {
  ConsensusCluster cluster({.archive_count = 1});
  ASSERT_TRUE(cluster.wait_until_final(700ms));
  cluster.run_load(1s);
  ASSERT_TRUE(cluster.wait_until_final(200ms));
  EXPECT_EQ(cluster.get_number(first_validator, "view"), 1);
  EXPECT_EQ(cluster.get_status(make_producer_id(4)).labels.at("leader"), "producer-0");
  EXPECT_EQ(cluster.sum_validator_numbers("proposals_rejected_total"), 0);
  EXPECT_EQ(cluster.sum_validator_numbers("fallbacks_total"), 0);
  EXPECT_TRUE(cluster.simulator.get_network().get_rejected_messages().empty());
}

TEST(FinalityTest, IdleLedgerCausesNoVoteAndNoViewChange) {
  ConsensusCluster cluster;
  cluster.add_blocks(3);
  ASSERT_TRUE(cluster.wait_until_final(2s));
  cluster.simulator.run_for(1s);
  const uint64_t vote_count = cluster.sum_validator_numbers("votes_total");
  cluster.simulator.run_for(20s);
  EXPECT_EQ(cluster.sum_validator_numbers("votes_total"), vote_count);
  EXPECT_EQ(cluster.get_number(first_producer, "view"), 1);
  EXPECT_GE(cluster.get_number(first_validator, "finality_age_ms"), 20'000);

  cluster.add_blocks(1);
  ASSERT_TRUE(cluster.wait_until_final(150ms));
  EXPECT_EQ(cluster.sum_validator_numbers("votes_total"), vote_count + uint64_t{2} * 4);
}

TEST(FinalityTest, EqualSeedsGiveEqualRuns) {
  const auto run_cluster = [] {
    ConsensusCluster cluster;
    cluster.run_load(1s);
    return cluster.simulator.get_trace_hash();
  };
  EXPECT_EQ(run_cluster(), run_cluster());
}

TEST(FinalityTest, ExactlyTwoThirdsOfStakeIsNoQuorum) {
  ConsensusCluster cluster({.validator_count = 5, .stakes = {2, 1, 1, 1, 1}});
  ASSERT_TRUE(cluster.wait_until_final(1s));
  cluster.simulator.get_network().isolate({&cluster.get_validator_host(0)});
  cluster.add_blocks(2);
  cluster.simulator.run_for(10s);
  EXPECT_EQ(cluster.get_highest_final_height(), 0);
  cluster.simulator.get_network().heal();
  EXPECT_TRUE(cluster.wait_until_final(10s));
}

TEST(FinalityTest, ValidatorCatchesUpOverThousandsOfBlocks) {
  ConsensusCluster cluster;
  ASSERT_TRUE(cluster.wait_until_final(1s));
  cluster.simulator.get_network().isolate({&cluster.get_validator_host(0)});
  cluster.add_blocks(3000);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.get_number(first_validator, "last_header_height"), 0);
  // One of its two upstreams serves nothing.
  cluster.filters[make_producer_id(1)] = [](NodeId, const ConsensusMessage& message) {
    return !std::holds_alternative<FinalityProof>(message) && !std::holds_alternative<HeaderResponse>(message);
  };
  cluster.simulator.get_network().heal();
  ASSERT_TRUE(cluster.wait_until_final(10s));

  // Its last vote is far below the tip, and now its vote is needed.
  cluster.get_validator_host(1).crash();
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(500ms));
  EXPECT_EQ(cluster.get_number(first_producer, "view"), 1);
}

TEST(FinalityTest, LostMessagesDoNotStallFinality) {
  ConsensusCluster cluster({.relay_indexes = {0, 1}});
  for (auto& [node, filter] : cluster.filters) {
    filter = [&](NodeId, const ConsensusMessage&) { return cluster.simulator.get_random().draw_uint64() % 5 != 0; };
  }
  cluster.run_load(5s, 200ms);
  EXPECT_TRUE(cluster.wait_until_final(20s));
}

QuorumCertificate certify_fork(const ConsensusCluster& cluster, const std::vector<BlockHeader>& fork) {
  const BlockReference tip = make_reference(fork.back());
  return cluster.chain.make_quorum_certificate(
      {.rank = {1, 100}, .tip = tip, .justify_rank = {1, 99}, .justify_tip = tip});
}

void expect_certificate_refused(ConsensusCluster& cluster) {
  EXPECT_LT(cluster.get_number(first_validator, "certified_round"), 100);
  // The next blocks need the vote of that validator.
  cluster.get_validator_host(1).crash();
  cluster.add_blocks(10);
  EXPECT_TRUE(cluster.wait_until_final(20s));
}

/// Sends a validator the finality certificate of a fork with `height` blocks, and its last header.
void send_conflicting_certificate(ConsensusCluster& cluster, size_t height) {
  const std::vector<BlockHeader> fork = make_test_headers(cluster.ledger.get_headers()[0], height, 7);
  Transport& transport = cluster.get_producer_host(0).get_runtime().transport;
  transport.send(first_validator, Channel::consensus, encode_consensus_message(certify_fork(cluster, fork)));
  cluster.simulator.run_for(20ms);
  transport.send(first_validator, Channel::consensus, encode_consensus_message(HeaderResponse{{fork.back()}}));
  cluster.simulator.run_for(1s);
}

TEST(FinalityTest, CertificateThatConflictsWithAFinalHeaderIsRefused) {
  ConsensusCluster cluster;
  cluster.add_blocks(1);
  ASSERT_TRUE(cluster.wait_until_final(1s));
  send_conflicting_certificate(cluster, 1);
  expect_certificate_refused(cluster);
}

TEST(FinalityTest, CertificateOfALongerForkAbortsNoNode) {
  for (const size_t height : {2, 3, 1000}) {
    SCOPED_TRACE(height);
    ConsensusCluster cluster;
    cluster.add_blocks(1);
    ASSERT_TRUE(cluster.wait_until_final(1s));
    send_conflicting_certificate(cluster, height);
    expect_certificate_refused(cluster);
  }
}

TEST(FinalityTest, HolderDoesNotAdoptOrRelayTheCertificateOfAValidatorsFork) {
  ConsensusCluster cluster;
  cluster.add_blocks(1);
  ASSERT_TRUE(cluster.wait_until_final(1s));
  const QuorumCertificate certificate = certify_fork(cluster, make_test_headers(cluster.ledger.get_headers()[0], 5, 7));
  for (uint32_t index = 0; index < 4; ++index) {
    cluster.get_validator_host(0).get_runtime().transport.send(make_producer_id(index), Channel::consensus,
                                                               encode_consensus_message(JoinRefusal{1, certificate}));
  }
  cluster.simulator.run_for(1s);
  for (uint32_t index = 0; index < 4; ++index)
    EXPECT_LT(cluster.get_number(make_producer_id(index), "certified_round"), 100);
  expect_certificate_refused(cluster);
}

}  // namespace
}  // namespace proofledger
