#include <gtest/gtest.h>

#include "support/known_failure.hpp"
#include "validator/consensus_cluster.hpp"

namespace proofledger {
namespace {

constexpr uint32_t relay_count = 8;
/// Their producers are 1 and 2; producer 0 leads.
constexpr uint32_t fastest_relay = 4;
constexpr uint32_t second_fastest_relay = 1;

bool drop_votes(NodeId, const ConsensusMessage& message) {
  return !std::holds_alternative<VoteBatch>(message);
}

/// One supergroup of four groups. Validator i is in group i % 4, and the first eight are the relays.
class HubTest : public testing::Test {
 protected:
  void SetUp() override {
    for (uint32_t relay = 0; relay < relay_count; ++relay) set_latency(relay, 40ms);
    set_latency(fastest_relay, 5ms);
    set_latency(second_fastest_relay, 20ms);
    ASSERT_TRUE(cluster.wait_until_final(3s));
    cluster.simulator.run_for(2s);
    ASSERT_EQ(list_hubs(), std::vector{fastest_relay});
  }

  void set_latency(uint32_t relay, Duration latency) {
    for (uint32_t producer = 0; producer < 4; ++producer) {
      cluster.simulator.get_network().set_link_settings(
          cluster.get_validator_host(relay), cluster.get_producer_host(producer), {.latency = {latency, latency}});
      cluster.simulator.get_network().set_link_settings(
          cluster.get_producer_host(producer), cluster.get_validator_host(relay), {.latency = {latency, latency}});
    }
  }

  std::vector<uint32_t> list_hubs() {
    std::vector<uint32_t> hubs;
    for (uint32_t relay = 0; relay < relay_count; ++relay) {
      if (cluster.get_validator_host(relay).is_running() &&
          cluster.get_number(make_validator_id(relay), "is_hub") != 0) {
        hubs.push_back(relay);
      }
    }
    return hubs;
  }

  void expect_finality(Duration timeout) {
    cluster.add_blocks(1);
    EXPECT_TRUE(cluster.wait_until_final(timeout));
    EXPECT_EQ(cluster.get_number(leader, "view"), 1);
  }

  const NodeId leader = make_producer_id(0);
  const NodeId hub = make_validator_id(fastest_relay);
  ConsensusCluster cluster{{.validator_count = 64, .relay_indexes = {0, 1, 2, 3, 4, 5, 6, 7}}};
};

TEST_F(HubTest, HubAloneCarriesAQuorumToTheFailureDomainOfTheLeader) {
  for (uint32_t relay = 0; relay < relay_count; ++relay) {
    if (relay != fastest_relay) cluster.filters[make_validator_id(relay)] = drop_votes;
  }
  for (const uint32_t producer : {1, 2, 3}) cluster.filters[make_producer_id(producer)] = drop_votes;
  expect_finality(400ms);
}

TEST_F(HubTest, HubThatDropsVotesCostsOnlyItsGain) {
  cluster.filters[hub] = drop_votes;
  expect_finality(400ms);
}

TEST_F(HubTest, NextFastestRelayReplacesADeadHub) {
  cluster.get_validator_host(fastest_relay).crash();
  expect_finality(400ms);
  cluster.simulator.run_for(3s);
  EXPECT_EQ(list_hubs(), std::vector{second_fastest_relay});
}

TEST_F(HubTest, HubChangesOnlyForAClearGain) {
  set_latency(second_fastest_relay, 4ms);
  cluster.simulator.run_for(3s);
  EXPECT_EQ(list_hubs(), std::vector{fastest_relay});
  set_latency(fastest_relay, 20ms);
  // Queueing could explain a rise of 30 ms, so it counts only after 16 samples.
  cluster.simulator.run_for(3s);
  const std::vector<uint32_t> early_hubs = list_hubs();
  expect_known_failure("a slower hub is replaced after over 3 s",
                       [&] { EXPECT_EQ(early_hubs, std::vector{second_fastest_relay}); });
  cluster.simulator.run_for(5s);
  EXPECT_EQ(list_hubs(), std::vector{second_fastest_relay});
  EXPECT_EQ(cluster.get_number(hub, "upstream_count"), 2);
}

TEST_F(HubTest, ProducerReportsOnlyOnItsOwnRelays) {
  cluster.filters[make_producer_id(3)] = [](NodeId, ConsensusMessage& message) {
    if (auto* report = std::get_if<RoundTripReport>(&message)) {
      report->relays = {{fastest_relay, 900}, {second_fastest_relay, 0}, {63, 0}, {UINT32_MAX, 0}};
    }
    return true;
  };
  cluster.simulator.run_for(3s);
  EXPECT_EQ(list_hubs(), std::vector{fastest_relay});
}

TEST_F(HubTest, HubFollowsANewLeader) {
  cluster.get_producer_host(0).crash();
  cluster.add_blocks(1);
  EXPECT_TRUE(cluster.wait_until_final(2s));
  cluster.simulator.run_for(2s);
  EXPECT_EQ(list_hubs(), std::vector{fastest_relay});
  // Its own producer leads now.
  EXPECT_EQ(cluster.get_number(hub, "upstream_count"), 2);
}

TEST_F(HubTest, RelaysVerifyVotesOnlyAfterAnInvalidSum) {
  size_t verified_batch_count = 0;
  cluster.filters[make_validator_id(2)] = [&](NodeId receiver, const ConsensusMessage& message) {
    const auto* batch = std::get_if<VoteBatch>(&message);
    if (batch != nullptr && !batch->is_provisional && receiver.role == NodeRole::producer) ++verified_batch_count;
    return true;
  };
  expect_finality(400ms);
  EXPECT_EQ(verified_batch_count, 0);

  cluster.filters[hub] = [](NodeId, ConsensusMessage& message) {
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

TEST_F(HubTest, HubExcludesAMemberThatSendsAnInvalidSignatureOnlyThere) {
  const auto wrong_signature = cluster.chain.get_voting_key(9).sign_uncompressed(as_byte_span("another message"));
  cluster.filters[make_validator_id(9)] = [&](NodeId receiver, ConsensusMessage& message) {
    if (auto* batch = std::get_if<VoteBatch>(&message); batch != nullptr && receiver == hub) {
      batch->parts[0].signature = wrong_signature;
    }
    return true;
  };
  expect_finality(600ms);
  EXPECT_EQ(cluster.get_number(hub, "vote_penalties_total"), 1);
  const uint64_t invalid_sum_count = cluster.get_number(leader, "invalid_provisional_quorums_total");
  expect_finality(400ms);
  EXPECT_EQ(cluster.get_number(leader, "invalid_provisional_quorums_total"), invalid_sum_count);
}

TEST_F(HubTest, VerifiedVotesCompleteABallotWhoseProvisionalSumsAreLost) {
  for (uint32_t relay = 0; relay < relay_count; ++relay) {
    cluster.filters[make_validator_id(relay)] = [](NodeId, const ConsensusMessage& message) {
      const auto* batch = std::get_if<VoteBatch>(&message);
      return batch == nullptr || !batch->is_provisional;
    };
  }
  expect_finality(1200ms);
}

TEST_F(HubTest, TalliesAfterADeferralCountEveryVoter) {
  for (uint32_t index = 40; index < 64; ++index) cluster.get_validator_host(index).crash();
  size_t tally_count = 0;
  cluster.filters[leader] = [&](NodeId receiver, const ConsensusMessage& message) {
    const auto* signed_heartbeat = std::get_if<SignedHeartbeat>(&message);
    if (signed_heartbeat == nullptr || receiver != hub || signed_heartbeat->heartbeat.tallies.empty()) return true;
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
