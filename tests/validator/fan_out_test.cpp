#include <gtest/gtest.h>

#include <set>

#include "validator/consensus_cluster.hpp"

namespace proofledger {
namespace {

/// One group of ten, with the relays 0 and 1. A quorum needs seven.
const TestChainOptions one_group{.validator_count = 10, .relay_indexes = {0, 1}};

bool drop_message(NodeId, const ConsensusMessage&) {
  return false;
}

bool drop_votes(NodeId, const ConsensusMessage& message) {
  return !std::holds_alternative<VoteBatch>(message);
}

void expect_finality(ConsensusCluster& cluster, Duration timeout) {
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(timeout));
}

TEST(FanOutTest, ProducersServeOnlyRelays) {
  ConsensusCluster cluster({.validator_count = 24, .relay_indexes = {3, 9, 15, 21}});
  expect_finality(cluster, 1s);
  for (uint32_t index = 0; index < 4; ++index) {
    EXPECT_EQ(cluster.get_number(make_producer_id(index), "subscriber_count"), 1);
  }
  EXPECT_EQ(cluster.get_number(make_validator_id(3), "subscriber_count"), 11);
}

TEST(FanOutTest, ValidatorsWithoutRelaysDialProducers) {
  ConsensusCluster cluster({.validator_count = 10});
  expect_finality(cluster, 1s);
  EXPECT_EQ(cluster.get_number(make_producer_id(1), "subscriber_count"), 10);
  EXPECT_EQ(cluster.sum_validator_numbers("subscriber_count"), 0);
}

TEST(FanOutTest, RedundantPushMakesBothRelaysSendEachProposal) {
  for (const uint32_t redundant_push : {0, 1}) {
    ConsensusCluster cluster(one_group, 1, {.redundant_push = redundant_push});
    cluster.run_load(2s);
    ASSERT_TRUE(cluster.wait_until_final(1s));
    std::set<uint32_t> pushing_relays;
    for (const uint32_t relay : {0, 1}) {
      cluster.filters[make_validator_id(relay)] = [&, relay](NodeId receiver, const ConsensusMessage& message) {
        if (receiver == make_validator_id(5) && std::holds_alternative<SignedProposal>(message)) {
          pushing_relays.insert(relay);
        }
        return true;
      };
    }
    expect_finality(cluster, 1s);
    EXPECT_EQ(pushing_relays.size(), 1 + redundant_push);
  }
}

TEST(FanOutTest, OneOpenProposalMakesEachJustifyThePreviousRound) {
  ConsensusCluster cluster(one_group, 1, {.proposal_interval_min = 1ms, .open_proposal_count_max = 1});
  size_t proposal_count = 0;
  cluster.filters[make_producer_id(0)] = [&](NodeId, const ConsensusMessage& message) {
    if (const auto* signed_proposal = std::get_if<SignedProposal>(&message)) {
      ++proposal_count;
      EXPECT_EQ(signed_proposal->proposal.rank.round, signed_proposal->proposal.justify.vote.rank.round + 1);
    }
    return true;
  };
  cluster.run_load(1s, 5ms);
  EXPECT_TRUE(cluster.wait_until_final(300ms));
  EXPECT_GT(proposal_count, 20);
}

TEST(FanOutTest, LargeProofsArePacedToTheRelaysUplinkAndFinalizedByEmptyProposals) {
  TestChainOptions options = one_group;
  options.proof_profile.proof_size = 256 * 1024;
  // Four copies of 2.1 Mbit take 2 s.
  ConsensusCluster cluster(options, 1, {.relay_uplink_kbit_s = 4194});
  ASSERT_TRUE(cluster.wait_until_final(1s));
  std::vector<TimePoint> extension_times;
  cluster.filters[make_producer_id(0)] = [&](NodeId receiver, const ConsensusMessage& message) {
    const auto* signed_proposal = std::get_if<SignedProposal>(&message);
    if (signed_proposal != nullptr && signed_proposal->proposal.extension && receiver == make_validator_id(0)) {
      extension_times.push_back(cluster.simulator.get_time());
    }
    return true;
  };
  expect_finality(cluster, 300ms);
  cluster.run_load(3s, 100ms);
  EXPECT_TRUE(cluster.wait_until_final(1500ms));
  ASSERT_EQ(extension_times.size(), 3);
  EXPECT_GE(extension_times[1] - extension_times[0], 2s);
  EXPECT_GE(extension_times[2] - extension_times[1], 2s);
  EXPECT_EQ(cluster.get_number(make_producer_id(0), "view"), 1);
}

class FaultyRelayTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.wait_until_final(1s)); }

  View get_view() const { return cluster.get_number(make_producer_id(0), "view"); }

  ConsensusCluster cluster{one_group};
};

TEST_F(FaultyRelayTest, DeadRelayCausesNoDelay) {
  cluster.get_validator_host(0).crash();
  expect_finality(cluster, 300ms);
}

TEST_F(FaultyRelayTest, SilentForwardingProducerCausesNoDelay) {
  cluster.filters[make_producer_id(1)] = drop_message;
  expect_finality(cluster, 300ms);
}

TEST_F(FaultyRelayTest, EachMemberGetsEachProposalOnce) {
  std::map<std::pair<NodeId, Rank>, int> proposal_counts;
  size_t certificate_count = 0;
  for (const uint32_t index : {0, 1}) {
    cluster.filters[make_validator_id(index)] = [&](NodeId receiver, const ConsensusMessage& message) {
      if (const auto* proposal = std::get_if<SignedProposal>(&message))
        ++proposal_counts[{receiver, proposal->proposal.rank}];
      if (std::holds_alternative<QuorumCertificate>(message)) ++certificate_count;
      return true;
    };
  }
  cluster.run_load(2s, 25ms);
  EXPECT_GT(proposal_counts.size(), 8 * 30);
  for (const auto& [delivery, count] : proposal_counts) EXPECT_EQ(count, 1);
  EXPECT_LT(certificate_count, proposal_counts.size() / 2);
  EXPECT_EQ(cluster.sum_validator_numbers("fetches_total"), 0);
}

TEST_F(FaultyRelayTest, MembersFetchTwiceFromTheStandbyAndThenSwapRelays) {
  cluster.filters[make_validator_id(0)] = [](NodeId, const ConsensusMessage& message) {
    return !std::holds_alternative<SignedProposal>(message);
  };
  expect_finality(cluster, 300ms);
  cluster.run_load(2s);
  EXPECT_TRUE(cluster.wait_until_final(300ms));
  EXPECT_EQ(cluster.get_number(make_validator_id(2), "fetches_total"), 2);
  EXPECT_EQ(cluster.get_number(make_validator_id(3), "fetches_total"), 0);
  EXPECT_EQ(get_view(), 1);
}

TEST_F(FaultyRelayTest, InvalidSignaturesArePenalizedWithoutDelay) {
  const auto wrong_signature = cluster.chain.get_voting_key(0).sign_uncompressed(as_byte_span("another message"));
  for (const uint32_t index : {0, 5}) {
    cluster.filters[make_validator_id(index)] = [&](NodeId, ConsensusMessage& message) {
      if (auto* batch = std::get_if<VoteBatch>(&message)) batch->parts[0].signature = wrong_signature;
      return true;
    };
  }
  expect_finality(cluster, 300ms);
  EXPECT_EQ(cluster.get_number(make_validator_id(1), "vote_penalties_total"), 2);
  EXPECT_EQ(cluster.get_number(make_producer_id(1), "vote_penalties_total"), 0);
}

TEST_F(FaultyRelayTest, ProvisionalVotesAloneFormQuorums) {
  for (const NodeId node : {make_validator_id(0), make_validator_id(1), make_producer_id(1)}) {
    cluster.filters[node] = [](NodeId receiver, const ConsensusMessage& message) {
      const auto* batch = std::get_if<VoteBatch>(&message);
      return batch == nullptr || batch->is_provisional || receiver.role == NodeRole::validator;
    };
  }
  expect_finality(cluster, 300ms);
  EXPECT_EQ(cluster.get_number(make_producer_id(0), "invalid_provisional_quorums_total"), 0);
}

TEST_F(FaultyRelayTest, FalseProvisionalQuorumCostsOneCheckForEachBallot) {
  const uint64_t first_round = cluster.get_number(make_producer_id(0), "certified_round");
  cluster.filters[make_validator_id(1)] = [](NodeId, ConsensusMessage& message) {
    if (auto* batch = std::get_if<VoteBatch>(&message); batch != nullptr && batch->is_provisional) {
      batch->parts[0].members = 0b1111111111;
    }
    return true;
  };
  expect_finality(cluster, 300ms);
  const uint64_t check_count = cluster.get_number(make_producer_id(0), "invalid_provisional_quorums_total");
  EXPECT_GT(check_count, 0);
  EXPECT_LE(check_count, cluster.get_number(make_producer_id(0), "certified_round") - first_round);
  EXPECT_EQ(cluster.get_number(make_producer_id(0), "vote_penalties_total"), 0);
}

TEST_F(FaultyRelayTest, MemberWithAnInvalidSignatureStaysOffTheProvisionalPathAfterItsPenalty) {
  const auto wrong_signature = cluster.chain.get_voting_key(5).sign_uncompressed(as_byte_span("another message"));
  cluster.filters[make_validator_id(5)] = [&](NodeId, ConsensusMessage& message) {
    if (auto* batch = std::get_if<VoteBatch>(&message)) batch->parts[0].signature = wrong_signature;
    return true;
  };
  cluster.run_load(1s, 100ms);
  const uint64_t check_count = cluster.get_number(make_producer_id(0), "invalid_provisional_quorums_total");
  cluster.run_load(12s, 1s);
  EXPECT_EQ(cluster.get_number(make_validator_id(0), "vote_penalties_total"), 2);
  EXPECT_EQ(cluster.get_number(make_producer_id(0), "invalid_provisional_quorums_total"), check_count);
}

TEST_F(FaultyRelayTest, OverlappingAggregatesFormAQuorumOfEveryRemainingVote) {
  for (const uint32_t index : {7, 8, 9}) cluster.get_validator_host(index).crash();
  // Each relay hears a different part of the group, and both hear the validators 0, 1 and 4.
  for (const uint32_t index : {2, 3, 5, 6}) {
    cluster.filters[make_validator_id(index)] = [index](NodeId receiver, const ConsensusMessage& message) {
      return receiver.index == index % 2 || drop_votes(receiver, message);
    };
  }
  expect_finality(cluster, 1s);
  EXPECT_EQ(get_view(), 1);
}

TEST_F(FaultyRelayTest, ValidatorsGoDirectWhenBothRelaysDropVotes) {
  for (const uint32_t index : {0, 1}) cluster.filters[make_validator_id(index)] = drop_votes;
  expect_finality(cluster, 5s);
  const View view = get_view();
  cluster.run_load(2s, 500ms);
  expect_finality(cluster, 300ms);
  EXPECT_EQ(get_view(), view);
}

TEST_F(FaultyRelayTest, ValidatorsLeaveSilentRelaysAndReturn) {
  for (const uint32_t index : {0, 1}) cluster.filters[make_validator_id(index)] = drop_message;
  expect_finality(cluster, 6s);
  for (const uint32_t index : {0, 1}) cluster.filters[make_validator_id(index)] = nullptr;
  cluster.simulator.run_for(3s);
  for (uint32_t index = 2; index < 10; ++index) {
    EXPECT_EQ(cluster.get_number(make_validator_id(index), "upstream_count"), 2);
  }
}

TEST_F(FaultyRelayTest, ValidatorsLeaveRelaysThatPassOnOnlyHeartbeats) {
  for (const uint32_t index : {0, 1}) {
    cluster.filters[make_validator_id(index)] = [](NodeId, const ConsensusMessage& message) {
      return std::holds_alternative<SignedHeartbeat>(message);
    };
  }
  expect_finality(cluster, 6s);
}

TEST(FanOutTest, ValidatorsPreferAnotherGroupsRelaysToProducers) {
  ConsensusCluster cluster({.validator_count = 22, .relay_indexes = {0, 1, 2, 3}});
  ASSERT_TRUE(cluster.wait_until_final(1s));
  for (const uint32_t index : {0, 2}) cluster.get_validator_host(index).crash();
  expect_finality(cluster, 3s);
  EXPECT_EQ(cluster.get_number(make_producer_id(0), "subscriber_count"), 0);
  EXPECT_EQ(cluster.sum_validator_numbers("subscriber_count"), 20 + 9);
}

TEST(FanOutTest, LostSubscriptionIsRenewed) {
  ConsensusCluster cluster;
  cluster.filters[make_validator_id(0)] = [](NodeId receiver, const ConsensusMessage&) { return receiver.index == 0; };
  ASSERT_TRUE(cluster.wait_until_final(1s));
  ASSERT_EQ(cluster.get_number(make_producer_id(1), "subscriber_count"), 3);
  cluster.filters[make_validator_id(0)] = nullptr;
  cluster.simulator.run_for(4s);
  EXPECT_EQ(cluster.get_number(make_producer_id(1), "subscriber_count"), 4);
}

TEST(FanOutTest, MalformedMessageIsRejectedByName) {
  ConsensusCluster cluster;
  ASSERT_TRUE(cluster.wait_until_final(1s));
  const auto send_from = [&](uint32_t index, const SharedBytes& bytes) {
    cluster.get_validator_host(index).get_runtime().transport.send(make_producer_id(0), Channel::consensus, bytes);
    cluster.simulator.run_for(10ms);
    return cluster.simulator.get_network().get_rejected_messages().back().error.code.get_name();
  };
  EXPECT_EQ(send_from(0, std::make_shared<const Bytes>(Bytes{0, 1, 2})), "malformed");
  EXPECT_EQ(send_from(1, encode_consensus_message(VoteBatch{.parts = {{.members = 1U << 4}}})), "vote_part_invalid");
  EXPECT_EQ(send_from(2, encode_consensus_message(VoteBatch{.parts = {{.members = 1}}})), "vote_part_not_allowed");
  EXPECT_EQ(send_from(3, encode_consensus_message(ProducerStatus{})), "message_not_allowed");
  expect_finality(cluster, 300ms);
}

}  // namespace
}  // namespace proofledger
