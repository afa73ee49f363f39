// Additions of so many holders that those which stay are no release quorum.

#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

class HolderAdditionTest : public LoadedClusterTest {
 protected:
  HolderAdditionTest() : LoadedClusterTest({.chain = {.producer_count = 5, .governance_key_count = 3}}) {}

  void expect_three_dead_holders_refused() {
    MembershipDelta delta{.custody_policy = cluster.get_chain().membership.custody_policy};
    delta.custody_policy->signer_count_min = 5;
    for (uint32_t index = 5; index < 8; ++index) {
      delta.producers.push_back({index, cluster.get_plan().create_producer(index % 4)});
    }
    cluster.change_membership(std::move(delta));
    for (uint32_t index = 5; index < 8; ++index) cluster.get_member(make_producer_id(index)).host.crash();
    cluster.run_for(10s);
    EXPECT_EQ(cluster.get_final_epoch(), 0);
    wait_for_progress();
  }
};

TEST_F(HolderAdditionTest, AdmissionRefusesTheChange) {
  expect_three_dead_holders_refused();
}

TEST_F(HolderAdditionTest, ChangeThatAFaultyLeaderOrdersGetsNoCustody) {
  install_faulty_leader("inject-change");
  cluster.wait_until_ready();
  expect_three_dead_holders_refused();
}

}  // namespace
}  // namespace proofledger
