#include <numeric>

#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

constexpr uint32_t validator_count = 40;
constexpr uint32_t relay_count = 4;

ClusterOptions make_cluster_options(uint32_t aggregator_count) {
  ClusterOptions options{
      .chain = {.validator_count = validator_count, .aggregator_count = aggregator_count, .governance_key_count = 1},
      .links = {.latency = {100us, 500us}},
      .wide_area = {.site_profile = SiteProfile::regional, .has_home_links = true}};
  options.chain.relay_indexes.resize(relay_count);
  std::iota(options.chain.relay_indexes.begin(), options.chain.relay_indexes.end(), 0);
  return options;
}

std::string format_test_name(std::string name) {
  std::ranges::replace(name, '-', '_');
  return name;
}

class AggregatorTest : public LoadedClusterTest {
 protected:
  explicit AggregatorTest(uint32_t aggregator_count = 4) : LoadedClusterTest(make_cluster_options(aggregator_count)) {
    cluster.start_load({.transactions_per_second = 40});
  }

  ClusterMember& get_aggregator(uint32_t index) { return cluster.get_member(make_aggregator_id(index)); }

  uint64_t sum_validator_numbers(const std::string& name) {
    uint64_t sum = 0;
    for (uint32_t index = 0; index < validator_count; ++index) {
      if (get_validator(index).host.is_running()) sum += get_validator(index).get_number(name);
    }
    return sum;
  }

  /// Requires that the aggregators' sums complete every round of the next 2 s.
  void expect_aggregated_rounds() {
    const ClusterMember& leader = cluster.get_leader();
    const uint64_t round = leader.get_number("certified_round");
    const uint64_t quorum_count = leader.get_number("aggregated_quorums_total");
    cluster.run_for(2s);
    const uint64_t round_count = leader.get_number("certified_round") - round;
    EXPECT_GE(round_count, 20);
    // The last quorums may await the holders' acknowledgements.
    EXPECT_GE(leader.get_number("aggregated_quorums_total") - quorum_count + pipeline_depth, round_count);
  }
};

TEST_F(AggregatorTest, ValidatorsUseTheAggregatorOfTheirSiteAndGetEachProposalOnce) {
  cluster.run_for(2s);
  size_t proposal_count = 0;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (message.receiver.get_id().role != NodeRole::validator || !is_consensus_message<SignedProposal>(message)) return;
    ++proposal_count;
    EXPECT_EQ(message.sender.get_id(), make_aggregator_id(message.receiver.settings.site));
  });
  expect_aggregated_rounds();
  EXPECT_GE(proposal_count, 20 * validator_count);
  EXPECT_EQ(sum_validator_numbers("uses_aggregator"), validator_count);
  EXPECT_EQ(cluster.get_leader().get_number("live_aggregator_count"), 4);
}

// A leader can send several Joins for one view, and other producers can get a quorum for another than the leader does.
TEST_F(AggregatorTest, OnlyTheLeaderSelectsTheViewCertificate) {
  std::map<View, NodeId> first_senders;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (!is_consensus_message<ViewCertificate>(message)) return;
    const View view = decode_alternative<ConsensusMessage, ViewCertificate>(*message.bytes)->join.view;
    if (message.receiver.get_id() != make_producer_id(cluster.get_chain().get_leader(view)))
      first_senders.emplace(view, message.sender.get_id());
  });
  // The aggregators' sums for a distant leader also go to a nearby producer.
  const SimulatedHost& successor = get_successor().host;
  const NodeId bystander = get_successor(2).get_id();
  for (const SimulatedHost* host : cluster.get_simulator().get_hosts())
    cluster.get_network().set_link_settings(successor, *host, {.latency = {50ms, 50ms}});
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (&message.receiver != &successor || !is_consensus_message<VoteSum>(message)) return;
    cluster.get_simulator().schedule(0s, [&, sender = message.sender.get_id(), bytes = message.bytes] {
      cluster.get_member(sender).host.get_runtime().transport.send(bystander, Channel::consensus, bytes);
    });
  });
  cluster.get_leader().restart();
  cluster.wait_until_ready();
  EXPECT_FALSE(first_senders.empty());
  for (const auto& [view, sender] : first_senders)
    EXPECT_EQ(sender, make_producer_id(cluster.get_chain().get_leader(view)));
}

TEST_F(AggregatorTest, RelaysCarryEverySixteenthRoundWhileSumsSuffice) {
  cluster.run_for(3s);
  uint64_t vote_count = 0;
  uint64_t announcement_count = 0;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (message.sender.get_id().role != NodeRole::validator || message.receiver.get_id().role != NodeRole::validator)
      return;
    if (message.sender.get_id().index == relay_count && is_consensus_message<VoteBatch>(message)) ++vote_count;
    if (message.receiver.get_id().index == relay_count && is_consensus_message<ProposalAnnouncement>(message))
      ++announcement_count;
  });
  const uint64_t round = cluster.get_leader().get_number("certified_round");
  cluster.run_for(12s);
  // The validator has two relays.
  const double expected_count =
      2 * static_cast<double>(cluster.get_leader().get_number("certified_round") - round) / 16;
  EXPECT_NEAR(static_cast<double>(vote_count), expected_count, 4);
  EXPECT_NEAR(static_cast<double>(announcement_count), expected_count, 4);
  EXPECT_EQ(cluster.get_leader().get_number("unreachable_relay_count"), 0);
  EXPECT_EQ(cluster.get_leader().get_number("stake_online"), cluster.get_chain().total_stake);
}

TEST_F(AggregatorTest, ShortStallsOfOneAggregatorCauseNoSecondPush) {
  cluster.run_for(3s);
  for (int stall_index = 0; stall_index < 20; ++stall_index) {
    get_aggregator(1).host.pause();
    cluster.run_for(250ms);
    get_aggregator(1).host.resume();
    cluster.run_for(570ms);
    EXPECT_EQ(sum_validator_numbers("uses_aggregator"), validator_count) << stall_index;
  }
}

TEST_F(AggregatorTest, OtherSitesCompleteTheOpenBallotsOfAPausedLeader) {
  cluster.run_for(3s);
  ClusterMember& leader = cluster.get_leader();
  const ClusterMember& collector = cluster.get_member(make_producer_id((leader.get_id().index + 1) % 4));
  const uint64_t ballot_count = leader.get_number("ballots_total");
  cluster.wait_until("the leader proposes", [&] { return leader.get_number("ballots_total") > ballot_count; }, 1s);
  const uint64_t round = leader.get_number("certified_round");
  leader.host.pause();
  cluster.run_for(180ms);
  EXPECT_GT(collector.get_number("certified_round"), round);
  EXPECT_EQ(collector.get_number("views_started_total"), leader.get_number("views_started_total"));
}

TEST_F(AggregatorTest, AggregatorsFollowANewLeader) {
  cluster.get_leader().host.crash();
  // The workload's client would wait 1.5 s if it sent to the leader before it saw the link close.
  cluster.run_for(50ms);
  wait_for_progress(1450ms);
  expect_aggregated_rounds();
  cluster.finish();
}

TEST_F(AggregatorTest, ValidatorsLeaveAnAggregatorThatSendsAnInvalidSum) {
  get_aggregator(0).restart("inflate-sums");
  cluster.run_for(4s);
  EXPECT_THAT(cluster.get_leader().get_status().node_lists["faulty_aggregators"],
              testing::ElementsAre(make_aggregator_id(0)));
  EXPECT_EQ(get_aggregator(0).get_number("subscriber_count"), 0);
  expect_aggregated_rounds();
}

class SingleAggregatorTest : public AggregatorTest {
 protected:
  SingleAggregatorTest() : AggregatorTest(1) {}
};

// No other aggregator's sum overlaps it, so only the verification of the total can reject it.
TEST_F(SingleAggregatorTest, InvalidSumOfAllValidatorsIsNoQuorum) {
  get_aggregator(0).restart("inflate-sums");
  const uint64_t quorum_count = cluster.get_leader().get_number("aggregated_quorums_total");
  cluster.run_for(4s);
  EXPECT_THAT(cluster.get_leader().get_status().node_lists["faulty_aggregators"],
              testing::ElementsAre(make_aggregator_id(0)));
  // Honest sums of the open ballots may have been in flight.
  EXPECT_LE(cluster.get_leader().get_number("aggregated_quorums_total"), quorum_count + pipeline_depth);
  cluster.finish();
}

class AggregatorSampleTest : public AggregatorTest, public testing::WithParamInterface<std::string> {};

TEST_P(AggregatorSampleTest, ValidatorsLeaveAnAggregatorThatDropsOrDelaysVotesAndNoOther) {
  get_aggregator(1).restart(GetParam());
  cluster.wait_until("validators use it", [&] { return get_aggregator(1).get_number("subscriber_count") != 0; }, 3s);
  cluster.run_for(7s);
  EXPECT_EQ(get_aggregator(1).get_number("subscriber_count"), 0);
  for (const uint32_t index : {0, 2, 3})
    EXPECT_GE(get_aggregator(index).get_number("subscriber_count"), validator_count / 4) << index;
  EXPECT_EQ(sum_validator_numbers("uses_aggregator"), validator_count);
  expect_aggregated_rounds();
}

INSTANTIATE_TEST_SUITE_P(Behaviors, AggregatorSampleTest, testing::Values("drop-sums", "delay-sums"),
                         [](const auto& parameter) { return format_test_name(parameter.param); });

TEST(AggregatorSpreadTest, ValidatorsSpreadOverEquallyDistantDomains) {
  ClusterOptions options = make_cluster_options(4);
  options.chain.validator_count = 120;
  options.wide_area.site_profile = SiteProfile::none;
  SimulatedCluster cluster(options);
  for (uint32_t index = 1; index < 4; ++index) cluster.get_member(make_aggregator_id(index)).host.pause();
  cluster.run_for(1s);
  for (uint32_t index = 1; index < 4; ++index) cluster.get_member(make_aggregator_id(index)).host.resume();
  cluster.run_for(5s);
  for (uint32_t index = 0; index < 4; ++index) {
    EXPECT_THAT(cluster.get_member(make_aggregator_id(index)).get_number("subscriber_count"),
                testing::AllOf(testing::Ge(15), testing::Le(45)))
        << index;
  }
}

TEST_F(AggregatorTest, InvalidVotesAreNotBlamedOnAggregators) {
  for (uint32_t index = 10; index < 20; ++index) get_validator(index).restart("corrupt-votes");
  cluster.run_for(5s);
  expect_aggregated_rounds();
  EXPECT_EQ(cluster.get_leader().get_number("faulty_aggregator_count"), 0);
  uint64_t penalty_count = 0;
  for (uint32_t index = 0; index < 4; ++index)
    penalty_count += get_aggregator(index).get_number("vote_penalties_total");
  EXPECT_GE(penalty_count, 10);
}

// The slow validator is in no quorum, so only the leader's samples contain its invalid votes.
TEST_F(AggregatorTest, LateInvalidVotesMakeAggregatorsVerifyAndNobodyLeave) {
  bool has_verified_sum = false;
  cluster.run_for(2s);
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (!is_consensus_message<VoteSum>(message)) return;
    has_verified_sum |= decode_alternative<ConsensusMessage, VoteSum>(*message.bytes).value().is_verified;
  });
  cluster.run_for(2s);
  EXPECT_FALSE(has_verified_sum);

  get_validator(10).host.settings.adjust_job_duration = [](std::string_view queue_name, Duration duration) {
    return queue_name == "voting-record" ? 100ms : duration;
  };
  get_validator(10).restart("corrupt-votes");
  cluster.wait_until("the aggregators verify", [&] { return has_verified_sum; }, 20s);
  cluster.run_for(5s);
  expect_aggregated_rounds();
  EXPECT_EQ(cluster.get_leader().get_number("faulty_aggregator_count"), 0);
  // Only the faulty validator may have left.
  for (uint32_t index = 0; index < 4; ++index)
    EXPECT_GE(get_aggregator(index).get_number("subscriber_count"), validator_count / 4 - 1) << index;
}

TEST_F(AggregatorTest, ValidatorsThatVoteThroughEveryAggregatorAreExcluded) {
  SignerSet excluded_voters;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (!is_consensus_message<SignedHeartbeat>(message) || message.sender.get_id().role != NodeRole::producer) return;
    excluded_voters = decode_alternative<ConsensusMessage, SignedHeartbeat>(*message.bytes)
                          .value()
                          .heartbeat.aggregation_faults.excluded_voters;
  });
  for (uint32_t index = 10; index < 20; ++index) get_validator(index).restart("vote-through-all");
  cluster.run_for(6s);
  expect_aggregated_rounds();
  EXPECT_EQ(cluster.get_leader().get_number("faulty_aggregator_count"), 0);
  EXPECT_FALSE(excluded_voters.bits.empty());
  for (uint32_t index = 0; index < validator_count; ++index)
    EXPECT_TRUE((index >= 10 && index < 20) || !excluded_voters.contains(index)) << index;
}

class PairedAggregatorTest : public AggregatorTest {
 protected:
  PairedAggregatorTest() : AggregatorTest(8) {}
};

TEST_F(PairedAggregatorTest, OtherAggregatorOfTheSiteTakesOverUntilTheFirstReturns) {
  cluster.run_for(2s);
  const uint64_t first_count = get_aggregator(1).get_number("subscriber_count");
  const uint64_t second_count = get_aggregator(5).get_number("subscriber_count");
  ASSERT_EQ(first_count + second_count, validator_count / 4);
  ASSERT_GT(first_count, 0);
  get_aggregator(1).host.crash();
  cluster.run_for(2s);
  EXPECT_EQ(get_aggregator(5).get_number("subscriber_count"), first_count + second_count);
  get_aggregator(1).restart();
  cluster.run_for(4s);
  EXPECT_EQ(get_aggregator(1).get_number("subscriber_count"), first_count);
  EXPECT_EQ(get_aggregator(5).get_number("subscriber_count"), second_count);
}

class AggregatorChangeTest : public AggregatorTest {
 protected:
  AggregatorChangeTest() : AggregatorTest(0) {}
};

TEST_F(AggregatorChangeTest, GovernanceAddsAndRemovesAggregators) {
  EpochPlan& plan = cluster.get_plan();
  apply_change({.aggregators = {{0, plan.create_aggregator(0)}, {1, plan.create_aggregator(1)}}});
  cluster.run_for(2s);
  expect_aggregated_rounds();
  apply_change({.aggregators = {{.index = 0}, {.index = 1}}});
  EXPECT_EQ(sum_validator_numbers("uses_aggregator"), 0);
  cluster.finish();
}

/// The parameters are a behavior, and the number of aggregators that have it.
class AggregatorFaultTest : public AggregatorTest,
                            public testing::WithParamInterface<std::tuple<std::string, uint32_t>> {};

TEST_P(AggregatorFaultTest, EveryTransferIsFinalWithin1200Milliseconds) {
  const auto& [fault_name, faulty_count] = GetParam();
  const View view = cluster.get_view();
  for (uint32_t index = 0; index < faulty_count; ++index) apply_behavior(get_aggregator(index), fault_name);
  // The maximum is 330 ms without a fault, and 360 to 420 ms with one faulty aggregator.
  EXPECT_LE(measure_latency_max(12s) / 1ms, faulty_count == 1 ? 450 : 1200);
  EXPECT_EQ(cluster.get_view(), view);
  for (uint32_t index = 0; index < faulty_count; ++index) get_aggregator(index).restart();
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(Behaviors, AggregatorFaultTest,
                         testing::Combine(testing::Values("crash", "pause", "drop-sums", "delay-sums",
                                                          "withhold-proposals", "inflate-sums"),
                                          testing::Values(1, 4)),
                         [](const auto& parameter) {
                           return fmt::format("{}_in_{}", format_test_name(std::get<0>(parameter.param)),
                                              std::get<1>(parameter.param));
                         });

class BypassedRelayTest : public AggregatorTest, public testing::WithParamInterface<std::string> {};

// A quorum needs every one of the 27 other validators.
TEST_P(BypassedRelayTest, FaultsOfAllRelaysDelayNoTransferAndLoadNoProducer) {
  cluster.run_for(2s);
  for (uint32_t index = 0; index < 13; ++index) apply_behavior(get_validator(index), GetParam());
  EXPECT_LE(measure_latency_max(12s) / 1ms, 600);
  for (uint32_t index = 13; index < validator_count; ++index)
    EXPECT_EQ(get_validator(index).get_number("fallbacks_total"), 0) << index;
}

INSTANTIATE_TEST_SUITE_P(Behaviors, BypassedRelayTest,
                         testing::Values("crash", "pause", "stall-relay", "drop-votes", "corrupt-votes",
                                         "inflate-aggregates"),
                         [](const auto& parameter) { return format_test_name(parameter.param); });

TEST_F(AggregatorTest, FinalitySurvivesTheLossOfAllRelaysAndThenOfAllAggregators) {
  for (uint32_t index = 0; index < relay_count; ++index) get_validator(index).host.crash();
  cluster.run_for(2s);
  for (uint32_t index = 0; index < 4; ++index) get_aggregator(index).restart("drop-sums");
  wait_for_progress(5s);
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
