// A removal that a faulty leader orders and the honest holders refuse, through their restart and failed views.

#include "simulation/scenarios/failed_views.hpp"

namespace proofledger {
namespace {

/// One of four holders is down, so the replacement of another leaves two copies. Only the leader accepts that.
class RefusedRemovalTest : public testing::Test {
 protected:
  RefusedRemovalTest() {
    cluster.wait_until_ready();
    faulty_leader.allows_copy_loss = true;
    faulty_leader.restart();
    cluster.wait_until_ready();
    while (&cluster.get_leader() != &faulty_leader) {
      cluster.get_leader().restart();
      cluster.wait_until_ready();
    }
    get_holder(2).host.crash();
    cluster.run_for(4s);
    cluster.change_membership({.producers = {{3, cluster.get_plan().create_producer(3)}}});
    int refusal_count = 0;
    cluster.wait_until("a certificate orders the refused change", [&] {
      const bool lacks_custody = observer.get_number("certified_height") > observer.get_number("available_height");
      refusal_count = lacks_custody ? refusal_count + 1 : 0;
      return refusal_count == 10;
    });
    change_height = observer.get_number("certified_height");
  }

  ClusterMember& get_holder(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  void restart_honest_holders() {
    observer.restart();
    removed_holder.restart();
  }

  void wait_for_change_height() {
    cluster.wait_until(
        "a block at change_height is final", [&] { return cluster.get_finalized_height() >= change_height; }, 120s);
    cluster.run_for(3s);
  }

  SimulatedCluster cluster{{.chain = {.governance_key_count = 1}}};
  ClusterMember& faulty_leader = get_holder(0);
  ClusterMember& observer = get_holder(1);
  ClusterMember& removed_holder = get_holder(3);
  Height change_height = 0;
};

TEST_F(RefusedRemovalTest, StalledDiskDoesNotLiftTheGuard) {
  const auto sync_duration = std::exchange(faulty_leader.host.settings.sync_duration, {25s, 25s});
  wait_for_next_view(cluster);
  cluster.run_for(300ms);
  restart_honest_holders();
  cluster.run_for(20s);
  faulty_leader.host.settings.sync_duration = sync_duration;
  wait_for_change_height();
  EXPECT_EQ(cluster.get_final_epoch(), 0);
}

TEST_F(RefusedRemovalTest, MissingVotesDoNotLiftTheGuard) {
  wait_for_next_view(cluster);
  fail_view_without_votes(cluster);
  restart_honest_holders();
  for (int view_index = 0; view_index < 3; ++view_index) {
    wait_for_next_view(cluster);
    fail_view_without_votes(cluster);
  }
  wait_for_change_height();
  EXPECT_EQ(cluster.get_final_epoch(), 0);
}

}  // namespace
}  // namespace proofledger
