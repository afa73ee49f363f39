#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

/// A cluster whose producers have several hundred blocks to replay after a restart.
class ReplayingLeaderTest : public LoadedClusterTest {
 protected:
  ReplayingLeaderTest() {
    cluster.wait_until("400 blocks are final", [&] { return cluster.get_finalized_height() >= 400; });
  }

  static void restart_with_slow_replay(ClusterMember& producer) {
    producer.host.settings.job_duration = {20ms, 20ms};
    producer.restart();
  }

  uint64_t count_proven_segments() {
    uint64_t segment_count = 0;
    for (const ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::prover) segment_count += member.get_number("proven_segments_total");
    }
    return segment_count;
  }
};

TEST_F(ReplayingLeaderTest, ProducerThatIsCatchingUpIsSkipped) {
  ClusterMember& replaying_producer = get_successor();
  const ClusterMember& expected_leader = get_successor(2);
  const View view = cluster.get_view();
  restart_with_slow_replay(replaying_producer);
  cluster.run_for(500ms);

  cluster.get_leader().restart();
  cluster.wait_until("the next view starts", [&] { return cluster.get_view() > view; });

  ASSERT_LT(replaying_producer.get_number("committed_height"), 300);
  EXPECT_EQ(&cluster.get_leader(), &expected_leader);
  replaying_producer.host.settings.job_duration = HostSettings().job_duration;
  cluster.finish();
}

TEST_F(ReplayingLeaderTest, NoFinalBlockIsProvenAgainWhileAllProducersReplay) {
  cluster.finish();
  cluster.run_for(1s);
  const Height final_height = cluster.get_finalized_height();
  const uint64_t segment_count = count_proven_segments();
  const View view = cluster.get_view();
  for (const uint32_t index : cluster.get_chain().leader_candidates)
    restart_with_slow_replay(cluster.get_member(make_producer_id(index)));

  cluster.wait_until("a view starts", [&] { return cluster.get_view() > view; });
  ASSERT_LT(cluster.get_leader().get_number("committed_height"), 300);
  cluster.wait_until_ready();

  // Each new block is empty, and so takes one segment, which a follower may probe too.
  EXPECT_LE(count_proven_segments() - segment_count, 4 * (cluster.get_finalized_height() - final_height + 1));
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
