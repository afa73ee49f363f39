// Hand-overs that only nodes have whose keys the other members do not accept.

#include "membership/messages.hpp"
#include "simulation/scenarios/early_handover.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

class HandoverDeliveryTest : public LoadedClusterTest {
 protected:
  HandoverDeliveryTest()
      : LoadedClusterTest({.chain = {.producer_count = 6, .validator_count = 7, .governance_key_count = 3}}) {}
};

TEST_F(HandoverDeliveryTest, RemovedMembersDeliverTheHandoverThatOnlyTheyHave) {
  ClusterMember& leader = cluster.get_leader();
  const HostList removed{&leader.host, &get_validator(0).host, &get_validator(1).host, &get_validator(2).host};
  const auto is_retained = [&](const SimulatedHost& host) {
    return host.get_id().role != NodeRole::client && std::ranges::count(removed, &host) == 0;
  };
  // Votes reach only the leader, and its messages reach the retained members late.
  cluster.get_network().set_delay_rule([&](const SentMessage& message) -> Duration {
    if (!is_retained(message.receiver) || is_retained(message.sender)) return 0ms;
    return message.sender.get_id().role == NodeRole::validator ? Duration(1h) : Duration(100ms);
  });
  MembershipDelta delta{.validators = {{.index = 0}, {.index = 1}, {.index = 2}},
                        .producers = {{.index = leader.get_id().index}},
                        .provers = {{.index = leader.get_id().index}}};
  cluster.change_membership(std::move(delta));
  cluster.wait_until("the last block is final", [&] { return cluster.get_final_epoch() == 1; });
  for (ClusterMember& member : cluster.get_members()) {
    if (!is_retained(member.host)) continue;
    ASSERT_LT(member.get_number("last_header_height"), cluster.get_finalized_height());
    member.host.crash();
  }
  cluster.get_network().set_delay_rule({});
  ASSERT_FALSE(cluster.get_simulator().run_until([&] { return !leader.is_admitted(); }, 3s));
  ASSERT_TRUE(run_until_early_handover(cluster, leader));
  cluster.run_for(3s);
  ASSERT_FALSE(leader.is_admitted() || get_validator(0).is_admitted());
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.finish();
}

TEST_F(HandoverDeliveryTest, UnsolicitedBatchOfAClientIsRefused) {
  auto& producer = cluster.get_leader().host.get_node<Node>();
  const Bytes batch = encode(MembershipMessage(HandoverBatch{}));
  EXPECT_EQ(get_error_code(producer.on_message({NodeRole::client, 9000}, Channel::membership, batch)),
            "message_not_allowed");
}

}  // namespace
}  // namespace proofledger
