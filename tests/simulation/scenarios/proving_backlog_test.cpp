#include "faults/forwarding_transport.hpp"
#include "proving/messages.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

class SingleProverTest : public LoadedClusterTest {
 protected:
  // Only the leader has a prover, so no follower has a lease that it could see to be slow.
  SingleProverTest() : LoadedClusterTest({.chain = {.prover_count = 1}, .links = {.keepalive_timeout = 1min}}) {}
};

TEST_F(SingleProverTest, PausedProverCausesNoViewChange) {
  const View view = cluster.get_view();
  SimulatedHost& prover = cluster.get_member(make_prover_id(0)).host;
  prover.pause();
  cluster.run_for(10s);
  prover.resume();
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view);
}

using HaltedFinalityTest = LoadedClusterTest;

TEST_F(HaltedFinalityTest, EveryProducerKeepsProving) {
  for (const uint32_t index : {0, 1}) get_validator(index).host.pause();
  expect_finality_halt(5s);
  for (uint32_t index = 0; index < 4; ++index) {
    const ClusterMember& producer = cluster.get_member(make_producer_id(index));
    EXPECT_GT(producer.get_number("unfinalized_transfers"), 500);
    EXPECT_LT(producer.get_number("unproven_transfers"), 50);
  }
  for (const uint32_t index : {0, 1}) get_validator(index).host.resume();
  cluster.finish();
}

class MergingLeaderTest : public LoadedClusterTest {
 protected:
  // Each block takes several leases, which the leader must merge.
  MergingLeaderTest()
      : LoadedClusterTest({.settings = {.producer = {.segment_size = 1}, .prover = {.thread_count = 1}}}) {}
};

TEST_F(MergingLeaderTest, LeaderWithoutProversIsReplacedOnce) {
  const View view = cluster.get_view();
  HostList provers;
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::prover) provers.push_back(&member.host);
  }
  cluster.get_network().partition({&cluster.get_leader().host}, provers);
  // The next view takes long enough to start that a suspicion of the old leader would be applied to it.
  cluster.get_network().default_link_settings.latency = {10ms, 15ms};
  cluster.wait_until("another producer leads", [&] { return cluster.get_view() > view; }, 10s);
  cluster.finish();
  EXPECT_EQ(cluster.get_view(), view + 1);
}

TEST_F(MergingLeaderTest, LateLeaderGetsLeasesAgainAfterItsOwnProbe) {
  const NodeId leader = cluster.get_leader().get_id();
  const auto is_probed = std::make_shared<bool>();
  cluster.get_network().add_observer([=](const SentMessage& message) {
    if (message.channel != Channel::proving || message.sender.get_id() != leader) return;
    for (const LeaseGrant grant = decode_alternative<ProvingMessage, LeaseGrant>(*message.bytes).value_or(LeaseGrant());
         const Lease& lease : grant.leases) {
      if (lease.producer_index == leader.index) *is_probed = lease.is_probe;
    }
  });
  SimulatedHost& prover = cluster.get_member(make_prover_id(leader.index)).host;
  prover.pause();
  cluster.wait_until("the leader gets a probe", [&] { return *is_probed; }, 5s);
  prover.resume();
  cluster.wait_until("the leader gets an ordinary lease", [&] { return !*is_probed; }, 5s);
  cluster.finish();
}

TEST(ProvingBacklogTest, ErasedProducerIsReadyOnlyAfterItHasExecutedTheTail) {
  ClusterOptions options{.settings = {.producer = {.queue_delay_max = 10min}, .prover = {.thread_count = 1}},
                         .links = {.latency = {10ms, 15ms}}};
  options.chain.proof_profile.transfer_cpu_us = 200'000;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 80});
  cluster.run_for(20s);
  ClusterMember& producer = cluster.get_leader();
  const Height pending_height = producer.get_number("available_height");
  producer.restore_disk({});
  producer.restart();
  cluster.wait_until_ready();
  EXPECT_LT(cluster.get_finalized_height(), pending_height);
  EXPECT_GE(producer.get_number("executed_height"), pending_height);
  cluster.finish(180s);
}

// Relays take 4.2 s for a proof, so the proofs of these 150 blocks would take ten minutes without merges.
TEST(ProvingBacklogTest, SlowMergesKeepUpWithBlocksThatOutpaceProposals) {
  ClusterOptions options{.chain = {.relay_indexes = {0, 1}, .proof_profile = find_proof_profile("stark").value()}};
  options.settings.producer.block_size_max = 4;
  options.settings.consensus.relay_uplink_kbit_s = 500;
  options.settings.prover.thread_count = 32;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 20});
  cluster.run_for(30s);
  EXPECT_GT(cluster.get_leader().get_number("executed_height"), 100);
  cluster.finish(200s);
  EXPECT_EQ(cluster.get_view(), 1);
}

/// Offers 200 transfers a second to stark provers for 20 s. Returns the leader's highest unfinalized_transfers.
uint64_t measure_peak_tail_size(ClusterOptions options) {
  options.chain.proof_profile = find_proof_profile("stark").value();
  options.settings.producer.tail_memory_max_mib = 1;
  options.settings.producer.derived_tail_size_min = 400;
  SimulatedCluster cluster(options);
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 200});
  uint64_t peak_tail_size = 0;
  for (Duration elapsed = 0s; elapsed < 20s; elapsed += 100ms) {
    cluster.run_for(100ms);
    peak_tail_size = std::max(peak_tail_size, cluster.get_leader().get_number("unfinalized_transfers"));
  }
  EXPECT_EQ(cluster.get_leader().get_number("unproven_transfers_max"), (1 << 20) / 896);
  cluster.finish(300s);
  EXPECT_EQ(cluster.get_view(), 1);
  return peak_tail_size;
}

TEST(ProvingBacklogTest, TailGrowsWithSlowProofsUpToTheMemoryBudget) {
  EXPECT_GT(measure_peak_tail_size({.settings = {.prover = {.thread_count = 1}}}), 500);
}

TEST(ProvingBacklogTest, TailGrowsWithSlowProofsOnTheDefaultThreads) {
  EXPECT_GT(measure_peak_tail_size({}), 500);
}

TEST(ProvingBacklogTest, LargeProofsOnSlowRelayLinksCauseNoViewChange) {
  // The simulator limits each connection, so this is a share of a relay's 10 Mbit/s uplink.
  constexpr uint64_t bytes_per_second = 1'250'000 / 20;
  SimulatedCluster cluster(
      {.chain = {.validator_count = 7, .relay_indexes = {0, 1}, .proof_profile = find_proof_profile("stark").value()}});
  for (const uint32_t relay : {0, 1}) {
    for (uint32_t member = 2; member < 7; ++member) {
      cluster.get_network().set_link_settings(cluster.get_member(make_validator_id(relay)).host,
                                              cluster.get_member(make_validator_id(member)).host,
                                              {.bytes_per_second = bytes_per_second});
    }
  }
  cluster.wait_until_ready();
  cluster.start_load({.transactions_per_second = 20});
  cluster.run_for(20s);
  cluster.finish(300s);
  EXPECT_EQ(cluster.get_view(), 1);
}

}  // namespace
}  // namespace proofledger
