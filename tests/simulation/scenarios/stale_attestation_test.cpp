// Holders lose their disks after they have attested a block, and before it is final.

#include "simulation/scenarios/history_checks.hpp"

namespace proofledger {
namespace {

class StaleAttestationTest : public LoadedClusterTest {
 protected:
  StaleAttestationTest() : LoadedClusterTest({.chain = {.prover_count = 1}}) {
    prover.host.crash();
    cluster.run_for(1s);
    cluster.stop_load();
    EXPECT_GT(leader.get_number("available_height"), cluster.get_finalized_height());
  }

  void expect_proofs_without_finality() {
    const Height height = cluster.get_finalized_height();
    prover.start_if_stopped();
    cluster.run_for(5s);
    EXPECT_GT(leader.get_number("proven_height"), height);
    EXPECT_EQ(cluster.get_finalized_height(), height);
    // Missing acknowledgements also prevent finality, but not the votes.
    EXPECT_EQ(cluster.get_member(make_validator_id(0)).get_number("last_vote_height"), height);
  }

  ClusterMember& leader = cluster.get_leader();
  ClusterMember& prover = cluster.get_member(make_prover_id(0));
  std::array<ClusterMember*, 3> followers{&get_successor(1), &get_successor(2), &get_successor(3)};
};

TEST_F(StaleAttestationTest, DisconnectedSignersDoNotCount) {
  for (ClusterMember* follower : followers) follower->restore_disk({});
  expect_proofs_without_finality();
  for (ClusterMember* follower : followers) follower->start_if_stopped();
  cluster.finish();
}

TEST_F(StaleAttestationTest, SilentSignersDoNotCount) {
  for (const ClusterMember* follower : followers) follower->host.pause();
  cluster.run_for(1s);
  expect_proofs_without_finality();
  for (const ClusterMember* follower : followers) follower->host.resume();
  cluster.finish();
}

TEST_F(StaleAttestationTest, RestartedSignersCountOnlyAfterTheyAttestAgain) {
  // The first proofs arrive after the followers have reconnected, and before they replace the leader.
  cluster.get_network().set_delay_rule([this](const SentMessage& message) -> Duration {
    if (&message.sender == &prover.host) return 200ms;
    return message.channel == Channel::bulk ? 10s : 0s;
  });
  prover.start_if_stopped();
  cluster.wait_until("the prover is connected", [&] { return leader.get_number("connected_prover_threads") > 0; });
  for (ClusterMember* follower : followers) {
    follower->restore_disk({});
    follower->start_if_stopped();
  }
  expect_proofs_without_finality();
  EXPECT_EQ(leader.get_number("live_holder_count"), 4);
  cluster.get_network().set_delay_rule(nullptr);
  cluster.finish();
}

/// The signers have attested the order tip too, and the proofs arrive before the leader orders another block.
TEST_F(StaleAttestationTest, AttestedOrderTipOfRestartedSignersGetsNoVote) {
  const Height height = leader.get_number("executed_height");
  cluster.wait_until("a new block is available", [&] { return leader.get_number("available_height") > height; });
  cluster.run_for(50ms);
  cluster.get_network().set_delay_rule(
      [](const SentMessage& message) -> Duration { return message.channel == Channel::bulk ? 10s : 0s; });
  for (ClusterMember* follower : followers) {
    follower->restore_disk({});
    follower->start_if_stopped();
  }
  expect_proofs_without_finality();
  cluster.get_network().set_delay_rule(nullptr);
  cluster.finish();
}

/// The signers lose their disks after the committing proposal has left.
class ErasedSignerTest : public testing::Test {
 protected:
  ErasedSignerTest() {
    cluster.wait_until_ready();
    leader = &cluster.get_leader();
    ClusterMember& prover = cluster.get_member(make_prover_id(0));
    prover.host.crash();
    submission = &cluster.get_workload().submit_transfer(1, 2, 1);
    cluster.run_for(1s);
    released_height = leader->get_number("finalized_height");
    cluster.get_network().set_delay_rule([](const SentMessage& message) -> Duration {
      return message.sender.get_id().role == NodeRole::validator ? 400ms : 0ms;
    });
    prover.start_if_stopped();
    cluster.wait_until("a block is proven", [&] { return leader->get_number("proven_height") > released_height; });
    cluster.run_for(150ms);
    EXPECT_EQ(cluster.get_finalized_height(), released_height);
    signers = {&get_follower(cluster, 1), &get_follower(cluster, 2), &get_follower(cluster, 3)};
    for (ClusterMember* signer : signers) signer->restore_disk({});
  }

  void expect_finality_without_receipt() {
    cluster.run_for(5s);
    ASSERT_GT(cluster.get_finalized_height(), released_height);
    EXPECT_EQ(leader->get_number("finalized_height"), released_height);
    EXPECT_FALSE(submission->record);
    for (const ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role != NodeRole::validator) continue;
      EXPECT_LE(member.get_number("finalized_height"), released_height);
    }

    cluster.get_network().set_delay_rule(nullptr);
    for (ClusterMember* signer : signers) signer->start_if_stopped();
    cluster.finish();
  }

  SimulatedCluster cluster{{.chain = {.producer_count = 5, .prover_count = 1}}};
  const ClusterMember* leader = nullptr;
  const Submission* submission = nullptr;
  Height released_height = 0;
  std::array<ClusterMember*, 3> signers{};
};

TEST_F(ErasedSignerTest, FinalBlockGetsNoReceiptUntilThreeHoldersStoreIt) {
  expect_finality_without_receipt();
}

/// A release quorum syncs the finality certificate, so only the missing copies prevent the receipt.
TEST_F(ErasedSignerTest, CertificateWithoutItsBlockIsNoCopy) {
  cluster.get_network().set_delay_rule(
      [](const SentMessage& message) -> Duration { return message.channel == Channel::bulk ? 10s : 0s; });
  for (ClusterMember* signer : signers) signer->start_if_stopped();
  expect_finality_without_receipt();
}

}  // namespace
}  // namespace proofledger
