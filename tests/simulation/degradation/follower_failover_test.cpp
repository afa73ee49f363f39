#include <gmock/gmock.h>

#include "overlay/topology.hpp"
#include "proving/messages.hpp"
#include "simulation/degradation/reference_cluster.hpp"

namespace proofledger {
namespace {

constexpr NodeId follower_id = make_producer_id(5);

TEST(FollowerFailoverTest, IsolatedProducerRefusesClientsOnlyUntilItHasCaughtUp) {
  ReferenceCluster cluster;
  ClusterMember& follower = cluster.get_member(follower_id);
  cluster.run_for(1s);
  cluster.partition_gradually({&follower.host}, 0s);
  cluster.run_for(300ms);
  EXPECT_FALSE(follower.get_status().is_ready);
  cluster.run_for(2s);
  cluster.get_network().heal();
  cluster.run_for(1s);
  EXPECT_TRUE(follower.get_status().is_ready);
}

TEST(FollowerFailoverTest, ResumedProducerServesClientsWithinASecond) {
  ReferenceCluster cluster;
  ClusterMember& follower = cluster.get_member(follower_id);
  cluster.run_load([&] { follower.host.pause(); }, 2s);
  follower.host.resume();
  cluster.run_for(1s);
  EXPECT_TRUE(follower.get_status().is_ready);
}

TEST(FollowerFailoverTest, LastingDelayMovesClientsAndRelays) {
  ReferenceCluster cluster;
  const NodeId relay_id = make_validator_id(1);
  ClusterMember& follower = cluster.get_member(Topology(cluster.get_chain()).get_relay_producer(relay_id.index));
  ASSERT_NE(&follower, &cluster.get_leader());
  const uint64_t fallback_count = cluster.get_member(relay_id).get_number("fallbacks_total");
  cluster.add_latency(follower.host, 80ms);
  cluster.run_for(5s);
  EXPECT_FALSE(follower.get_status().is_ready);
  EXPECT_GT(cluster.get_member(relay_id).get_number("fallbacks_total"), fallback_count);
}

TEST(FollowerFailoverTest, SilentLesseeLosesItsLeaseBeforeTheLeaseTimeout) {
  ReferenceCluster cluster;
  Simulator& simulator = cluster.get_simulator();
  std::optional<std::pair<BlockKey, uint32_t>> stalled_position;
  TimePoint grant_time;
  std::optional<Duration> repeat_delay;
  const auto observe_grant = [&](const SentMessage& message) {
    if (message.channel != Channel::proving || message.receiver.get_id() != follower_id ||
        message.sender.get_id().role != NodeRole::producer)
      return;
    const auto grant = decode_alternative<ProvingMessage, LeaseGrant>(*message.bytes).value_or(LeaseGrant());
    for (const Lease& lease : grant.leases) {
      const std::pair position(grant.block, lease.range.begin);
      if (lease.is_probe || repeat_delay) continue;
      if (stalled_position == position) repeat_delay = simulator.get_time() - grant_time;
      if (stalled_position || lease.producer_index != follower_id.index) continue;
      stalled_position = position;
      grant_time = simulator.get_time();
      simulator.schedule(0s, [&] { cluster.get_member(follower_id).host.pause(); });
    }
  };
  cluster.run_load([&] { cluster.get_network().add_observer(observe_grant); }, 1s);
  EXPECT_LE(repeat_delay.value() / 1ms, 120);
  fmt::print("the lease was repeated after {} ms\n", *repeat_delay / 1ms);
}

}  // namespace
}  // namespace proofledger
