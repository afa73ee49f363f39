#include <numeric>

#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

// Three groups, in which validator i is a member of group i mod 3. A quorum needs every one of the 39 honest votes.
constexpr uint32_t validator_count = 58;
constexpr uint32_t group_count = 3;
constexpr uint32_t relay_count = 2 * group_count;
constexpr uint32_t faulty_count = 19;
constexpr uint32_t relays_per_producer = 2;
constexpr uint32_t fallback_count_max = 24;

ClusterOptions make_cluster_options() {
  ClusterOptions options{.chain = {.validator_count = validator_count}, .links = {.latency = {10ms, 20ms}}};
  options.chain.relay_indexes.resize(relay_count);
  std::iota(options.chain.relay_indexes.begin(), options.chain.relay_indexes.end(), 0);
  options.settings.consensus.fallback_validator_count_max = fallback_count_max;
  return options;
}

/// The parameters are a behavior, and the number of groups whose relays all have it.
class RelayFaultTest : public LoadedClusterTest, public testing::WithParamInterface<std::tuple<std::string, uint32_t>> {
 protected:
  RelayFaultTest() : LoadedClusterTest(make_cluster_options()) {}

  std::vector<ClusterMember*> select_faulty_members() {
    std::vector<ClusterMember*> members;
    for (uint32_t index = 0; members.size() < faulty_count; ++index) {
      if (index >= relay_count || index % group_count < std::get<1>(GetParam())) {
        members.push_back(&cluster.get_member(make_validator_id(index)));
      }
    }
    return members;
  }
};

TEST_P(RelayFaultTest, FinalityContinues) {
  cluster.start_load({.transactions_per_second = 10});
  const std::vector<ClusterMember*> faulty_members = select_faulty_members();
  for (ClusterMember* member : faulty_members) apply_behavior(*member, std::get<0>(GetParam()));
  // The period includes the validators' first trial without their fallbacks.
  EXPECT_LE(measure_latency_max(28s) / 1ms, 5000);
  for (uint32_t index = 0; index < 4; ++index) {
    const ClusterMember& producer = cluster.get_member(make_producer_id(index));
    EXPECT_LE(producer.get_number("subscriber_count"), relays_per_producer + fallback_count_max);
  }

  for (ClusterMember* member : faulty_members) member->restart();
  cluster.finish();
}

INSTANTIATE_TEST_SUITE_P(Behaviors, RelayFaultTest,
                         testing::Combine(testing::Values("crash", "pause", "stall-relay", "drop-votes",
                                                          "duplicate-traffic", "corrupt-votes", "inflate-aggregates"),
                                          testing::Values(1, group_count)),
                         [](const auto& parameter) {
                           std::string name = std::get<0>(parameter.param);
                           std::ranges::replace(name, '-', '_');
                           return fmt::format("{}_in_{}_groups", name, std::get<1>(parameter.param));
                         });

// finish() requires Byzantine nodes to catch up too, so a behavior must not keep its own node banned.
TEST(AggregateInflaterTest, AttacksOnlyWhileItFetchesNoHeaders) {
  SimulatedCluster cluster;
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 20});
  ClusterMember& inflater = cluster.get_member(make_validator_id(3));
  inflater.restart("inflate-aggregates");
  std::optional<TimePoint> request_time;
  Duration vote_delay_min = Duration::max();
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (&message.sender != &inflater.host) return;
    const TimePoint now = cluster.get_simulator().get_time();
    if (is_consensus_message<HeaderRequest>(message)) request_time = now;
    if (request_time && is_consensus_message<VoteBatch>(message)) {
      vote_delay_min = std::min(vote_delay_min, now - *request_time);
    }
  });
  cluster.run_for(20s);
  cluster.finish();
  ASSERT_NE(vote_delay_min, Duration::max());
  EXPECT_GT(vote_delay_min / 1ms, 2000);
  EXPECT_THAT(cluster.get_network().get_rejected_messages(),
              testing::Contains(testing::Field(&RejectedMessage::error,
                                               testing::Field(&Error::code, ErrorCode("vote_part_not_allowed")))));
}

}  // namespace
}  // namespace proofledger
