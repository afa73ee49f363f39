// Producers that sign nothing invalid, but obstruct.

#include "availability/messages.hpp"
#include "proving/messages.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

std::string format_fault_name(const testing::TestParamInfo<std::string>& parameter) {
  std::string name = parameter.param;
  std::ranges::replace(name, '-', '_');
  return name;
}

class ObstructingLeaderTest : public LoadedClusterTest, public testing::WithParamInterface<std::string> {};

TEST_P(ObstructingLeaderTest, IsReplacedAndEveryTransferFinalizes) {
  install_faulty_leader(GetParam());
  const View view = cluster.get_view() + 1;
  cluster.wait_until("the next view starts", [&] { return cluster.get_view() == view; }, 6s);
  wait_for_progress();
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);
}

INSTANTIATE_TEST_SUITE_P(Faults, ObstructingLeaderTest,
                         testing::Values("censor-lane", "send-only-heartbeats", "omit-proposals", "omit-leases",
                                         "split-heads"),
                         format_fault_name);

using FaultyLeaderTest = LoadedClusterTest;

TEST_F(FaultyLeaderTest, MisledHolderFollowsFinality) {
  install_faulty_leader("mislead-one-holder");
  const ClusterMember& target = get_successor();
  cluster.run_for(5s);
  EXPECT_GT(target.get_number("dropped_blocks_total"), 0);
  cluster.finish();
}

// Without validators, no view change ends the forwarding.
TEST_F(FaultyLeaderTest, ForwardingOfAnUnorderedBatchBacksOff) {
  install_faulty_leader("censor-lane");
  cluster.run_for(100ms);
  cluster.stop_load();
  for (uint32_t index = 0; index < 4; ++index) get_validator(index).host.pause();
  cluster.run_for(10s);
  std::map<NodeId, std::set<TimePoint>> forward_times;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (message.channel != Channel::bulk) return;
    const auto batch = decode_alternative<BulkMessage, LaneBatch>(*message.bytes);
    if (batch && batch->is_forwarded) forward_times[message.sender.get_id()].insert(cluster.get_simulator().get_time());
  });
  cluster.run_for(30s);
  EXPECT_THAT(forward_times, testing::Not(testing::IsEmpty()));
  for (const auto& [sender, times] : forward_times) EXPECT_LE(times.size(), 10) << format_node_id(sender);

  for (uint32_t index = 0; index < 4; ++index) get_validator(index).host.resume();
  cluster.finish();
}

/// One thread and short segments make the leader lease parts of every block to every producer.
class FaultyLesseeTest : public LoadedClusterTest, public testing::WithParamInterface<std::string> {
 protected:
  FaultyLesseeTest()
      : LoadedClusterTest({.settings = {.producer = {.segment_size = 2}, .prover = {.thread_count = 1}}}) {}
};

TEST_P(FaultyLesseeTest, IsBypassedWithoutViewChange) {
  const View view = cluster.get_view();
  ClusterMember& faulty = get_successor();
  faulty.restart(GetParam());
  bool has_lease = false;
  cluster.schedule_after_message(
      [&](const SentMessage& message) {
        if (message.channel != Channel::proving || &message.receiver != &faulty.host ||
            message.sender.get_id().role != NodeRole::producer)
          return false;
        const auto grant = decode_alternative<ProvingMessage, LeaseGrant>(*message.bytes);
        return grant && std::ranges::count(grant->leases, faulty.get_id().index, &Lease::producer_index) != 0;
      },
      [&] { has_lease = true; });
  cluster.run_for(10s);
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);
  EXPECT_TRUE(has_lease);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultyLesseeTest, testing::Values("invent-state", "ignore-leases"), format_fault_name);

/// A view change needs three producers, and a validator's challenge passes through two.
class ChallengeOmissionTest : public LoadedClusterTest {
 protected:
  ChallengeOmissionTest() : LoadedClusterTest({.chain = {.producer_count = 7, .validator_count = 7}}) {}

  void expect_rejoin_under_omitting_leader(NodeId restarted) {
    ClusterMember& faulty = get_successor();
    faulty.restart("omit-challenges");
    cluster.wait_until_ready();
    cluster.get_leader().host.crash();
    cluster.wait_until("the faulty producer leads", [&] { return &cluster.get_leader() == &faulty; });
    cluster.run_for(5s);
    ASSERT_EQ(cluster.get_leader().get_id(), faulty.get_id());
    cluster.get_member(restarted).restart();
    cluster.wait_until_ready(10s);
    EXPECT_NE(cluster.get_leader().get_id(), faulty.get_id());
    cluster.finish();
  }
};

TEST_F(ChallengeOmissionTest, LeaderThatLeavesValidatorOutIsReplaced) {
  expect_rejoin_under_omitting_leader(make_validator_id(3));
}

TEST_F(ChallengeOmissionTest, LeaderThatLeavesProducerOutIsReplaced) {
  expect_rejoin_under_omitting_leader(get_successor(4).get_id());
}

// The halt raises the progress timeout to 16 s, which is longer than a challenge keeps its slot.
TEST_F(ChallengeOmissionTest, LeaderIsReplacedOnAnIdleChainAfterAHalt) {
  cluster.finish();
  for (uint32_t index = 0; index < 3; ++index) get_validator(index).host.pause();
  for (const uint32_t index : cluster.get_chain().leader_candidates) {
    cluster.get_member(make_producer_id(index)).restart(index == 5 ? "omit-challenges" : "");
  }
  const ClusterMember& faulty = cluster.get_member(make_producer_id(5));
  cluster.wait_until("the faulty producer enters its view", [&] { return faulty.get_number("view") == 6; });
  for (uint32_t index = 0; index < 3; ++index) get_validator(index).host.resume();
  cluster.wait_until("that view starts", [&] { return cluster.get_view() == 6; });
  cluster.wait_until_ready();
  for (const uint32_t index : {0, 1}) cluster.get_member(make_producer_id(index)).restart();
  cluster.wait_until_ready(30s);
  cluster.finish();
}

TEST_F(ChallengeOmissionTest, OverdueChallengeIsCoveredWithoutViewChangeWhenReportsAreDropped) {
  install_faulty_leader("delay-challenges");
  const View view = cluster.get_view();
  cluster.wait_until_ready(10s);
  get_validator(3).restart();
  cluster.wait_until_ready(10s);
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);
}

class ChallengeFloodTest : public LoadedClusterTest {
 protected:
  ChallengeFloodTest() : LoadedClusterTest({.chain = {.validator_count = 10, .relay_indexes = {0, 1}}}) {}
};

TEST_F(ChallengeFloodTest, LyingValidatorsCauseNoViewChangeAndKeepNobodyOut) {
  const View view = cluster.get_view();
  for (const uint32_t index : {0, 1}) get_validator(index).restart("flood-challenges");
  cluster.run_for(10s);
  get_validator(5).restart();
  get_successor().restart();
  cluster.wait_until_ready(20s);
  cluster.stop_load();
  cluster.run_for(10s);
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);
}

}  // namespace
}  // namespace proofledger
