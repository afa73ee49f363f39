#include <gtest/gtest.h>

#include "validator/consensus_cluster.hpp"

namespace proofledger {
namespace {

constexpr uint32_t relay_count = 8;

/// Four groups. Validator i is in group i % 4, and the first eight are the relays.
class DeferralTest : public testing::Test {
 protected:
  void SetUp() override {
    for (uint32_t relay = 0; relay < relay_count; ++relay)
      set_latency(relay, relay == fastest_relay.index ? 5ms : 40ms);
    ASSERT_TRUE(cluster.wait_until_final(3s));
    cluster.simulator.run_for(2s);
  }

  void set_latency(uint32_t relay, Duration latency) {
    for (uint32_t producer = 0; producer < 4; ++producer) {
      cluster.simulator.get_network().set_link_settings(
          cluster.get_validator_host(relay), cluster.get_producer_host(producer), {.latency = {latency, latency}});
      cluster.simulator.get_network().set_link_settings(
          cluster.get_producer_host(producer), cluster.get_validator_host(relay), {.latency = {latency, latency}});
    }
  }

  void expect_finality(Duration timeout) {
    cluster.add_blocks(1);
    EXPECT_TRUE(cluster.wait_until_final(timeout));
    EXPECT_EQ(cluster.get_number(leader, "view"), 1);
  }

  const NodeId leader = make_producer_id(0);
  const NodeId fastest_relay = make_validator_id(4);
  ConsensusCluster cluster{{.validator_count = 64, .relay_indexes = {0, 1, 2, 3, 4, 5, 6, 7}}};
};

TEST_F(DeferralTest, RelaysVerifyVotesOnlyAfterAnInvalidSum) {
  size_t verified_batch_count = 0;
  cluster.filters[make_validator_id(2)] = [&](NodeId receiver, const ConsensusMessage& message) {
    const auto* batch = std::get_if<VoteBatch>(&message);
    if (batch != nullptr && !batch->is_provisional && receiver.role == NodeRole::producer) ++verified_batch_count;
    return true;
  };
  expect_finality(400ms);
  EXPECT_EQ(verified_batch_count, 0);

  cluster.filters[fastest_relay] = [](NodeId, ConsensusMessage& message) {
    if (auto* batch = std::get_if<VoteBatch>(&message); batch != nullptr && batch->is_provisional) {
      for (VotePart& part : batch->parts) part.signature = {};
    }
    return true;
  };
  expect_finality(600ms);
  EXPECT_GT(cluster.get_number(leader, "invalid_provisional_quorums_total"), 0);
  EXPECT_GT(verified_batch_count, 0);
  cluster.simulator.run_for(2s);
  expect_finality(400ms);
}

TEST_F(DeferralTest, RelayExcludesAMemberThatSendsAnInvalidSignatureOnlyThere) {
  const auto wrong_signature = cluster.chain.get_voting_key(8).sign_uncompressed(as_byte_span("another message"));
  cluster.filters[make_validator_id(8)] = [&](NodeId receiver, ConsensusMessage& message) {
    if (auto* batch = std::get_if<VoteBatch>(&message); batch != nullptr && receiver == fastest_relay) {
      batch->parts[0].signature = wrong_signature;
    }
    return true;
  };
  expect_finality(600ms);
  EXPECT_EQ(cluster.get_number(fastest_relay, "vote_penalties_total"), 1);
  const uint64_t invalid_sum_count = cluster.get_number(leader, "invalid_provisional_quorums_total");
  expect_finality(400ms);
  EXPECT_EQ(cluster.get_number(leader, "invalid_provisional_quorums_total"), invalid_sum_count);
}

TEST_F(DeferralTest, VerifiedVotesCompleteABallotWhoseProvisionalSumsAreLost) {
  for (uint32_t relay = 0; relay < relay_count; ++relay) {
    cluster.filters[make_validator_id(relay)] = [](NodeId, const ConsensusMessage& message) {
      const auto* batch = std::get_if<VoteBatch>(&message);
      return batch == nullptr || !batch->is_provisional;
    };
  }
  expect_finality(1200ms);
}

TEST_F(DeferralTest, TalliesAfterADeferralCountEveryVoter) {
  for (uint32_t index = 40; index < 64; ++index) cluster.get_validator_host(index).crash();
  size_t tally_count = 0;
  cluster.filters[leader] = [&](NodeId receiver, const ConsensusMessage& message) {
    const auto* signed_heartbeat = std::get_if<SignedHeartbeat>(&message);
    if (signed_heartbeat == nullptr || receiver != make_validator_id(0) || signed_heartbeat->heartbeat.tallies.empty())
      return true;
    ++tally_count;
    for (uint32_t index = 0; index < 40; ++index) {
      EXPECT_TRUE(signed_heartbeat->heartbeat.tallies[0].counted.contains(index)) << index;
    }
    return true;
  };
  cluster.add_blocks(1);
  cluster.simulator.run_for(900ms);
  EXPECT_GE(tally_count, 3);
}

}  // namespace
}  // namespace proofledger
