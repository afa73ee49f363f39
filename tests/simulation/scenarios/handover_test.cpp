#include "membership/messages.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

bool is_handover(const SentMessage& message) {
  return message.channel == Channel::membership &&
         has_alternative_tag<MembershipMessage, HandoverBatch>(*message.bytes);
}

TestChainOptions make_chain_options() {
  return {.producer_count = 5, .validator_count = 7, .relay_indexes = {0, 1}, .governance_key_count = 3};
}

class HandoverScenarioTest : public LoadedClusterTest {
 protected:
  HandoverScenarioTest() : LoadedClusterTest({.chain = make_chain_options()}) {}

  MembershipDelta make_validator_addition() { return {.validators = {{7, plan.create_validator()}}}; }

  /// Returns the longest time without a new final height during the next `duration`.
  Duration measure_finality_gap(Duration duration) {
    Duration gap{};
    Duration gap_max{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      const Height height = cluster.get_finalized_height();
      cluster.run_for(10ms);
      gap = cluster.get_finalized_height() == height ? gap + 10ms : 0ms;
      gap_max = std::max(gap_max, gap);
    }
    return gap_max;
  }

  EpochPlan& plan = cluster.get_plan();
};

TEST_F(HandoverScenarioTest, ValidatorsThatStayNeitherAbstainNorJoinAndTheNewOneVotes) {
  const uint64_t join_count = get_validator(3).get_number("joins_total");
  const uint64_t fallback_count = get_validator(3).get_number("fallbacks_total");
  cluster.change_membership(make_validator_addition());
  EXPECT_FALSE(get_validator(7).is_admitted());
  cluster.wait_until("validator 3 runs epoch 1", [&] { return get_validator(3).get_number("epoch") == 1; });
  EXPECT_EQ(get_validator(3).get_number("abstaining"), 0);
  cluster.wait_until("the new validator votes", [&] { return get_validator(7).get_number("votes_total") != 0; });
  cluster.run_for(5s);
  EXPECT_EQ(get_validator(3).get_number("joins_total"), join_count);
  EXPECT_EQ(get_validator(3).get_number("fallbacks_total"), fallback_count);
  cluster.finish();
}

TEST_F(HandoverScenarioTest, HandoverHasASpareCopyWithinASecond) {
  cluster.change_membership(make_validator_addition());
  cluster.wait_until("validator 3 runs epoch 1", [&] { return get_validator(3).get_number("epoch") == 1; });
  cluster.run_for(1s);
  const DiskImage image = get_validator(3).back_up_disk().image;
  EXPECT_TRUE(image.files.at("/data/handovers.spare") == image.files.at("/data/handovers"));
}

TEST_F(HandoverScenarioTest, LeaderCrashAtTheBoundary) {
  cluster.schedule_after_message(is_handover, [&leader = cluster.get_leader()] { leader.host.lose_power(); });
  cluster.change_membership(make_validator_addition());
  EXPECT_LE(measure_finality_gap(5s), 2s);
  EXPECT_EQ(cluster.get_final_epoch(), 1);
  cluster.finish();
}

TEST_F(HandoverScenarioTest, PartitionAtTheBoundary) {
  const HostList minority{&cluster.get_leader().host, &get_validator(5).host, &get_validator(6).host};
  cluster.schedule_after_message(is_handover, [&] { cluster.get_network().isolate(minority); });
  cluster.change_membership({.validators = {{2, make_test_validator(2, 2)}}});
  EXPECT_LE(measure_finality_gap(5s), 2s);
  cluster.get_network().heal();
  cluster.finish();
}

TEST_F(HandoverScenarioTest, PowerLossOfAllNodesAtTheBoundary) {
  cluster.schedule_after_message(is_handover, [&] {
    for (ClusterMember& member : cluster.get_members()) member.host.lose_power(PowerLossMode::drop_all);
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  });
  cluster.change_membership(make_validator_addition());
  cluster.run_for(2s);
  cluster.finish();
}

TEST_F(HandoverScenarioTest, OldAndEmptyDisksFromBeforeTheBoundaryAbstainInTheNextEpoch) {
  const DiskBackup backup = get_validator(3).back_up_disk();
  apply_change(make_validator_addition());
  get_validator(3).restore_disk(backup);
  get_validator(4).restore_disk({});
  for (const uint32_t index : {3, 4}) get_validator(index).start_if_stopped();
  cluster.wait_until("validator 3 runs epoch 1", [&] { return get_validator(3).get_number("epoch") == 1; });
  EXPECT_EQ(get_validator(3).get_number("abstaining"), 1);
  cluster.finish();
}

TEST_F(HandoverScenarioTest, ErasedHoldersTakeTheHandoverOfTheOnlySurvivor) {
  apply_change(make_validator_addition());
  cluster.stop_load();
  cluster.finish();
  for (uint32_t index = 1; index < 5; ++index) cluster.get_member(make_producer_id(index)).restore_disk({});
  cluster.run_for(ClusterChecker::loss_detection_time);
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  wait_for_progress(60s);
  cluster.finish();
}

TEST_F(HandoverScenarioTest, RetiredKeysFinalizeNothingAfterTheirEpoch) {
  const TestChain first_epoch(cluster.get_chain().genesis);
  apply_change(make_validator_addition());
  ClusterMember& validator = get_validator(3);
  validator.host.crash();
  cluster.run_for(20s);

  const BlockHeader parent{.height = HeaderStore::default_segment_height_count};
  const SharedBytes forgery = encode_consensus_message(first_epoch.make_finality_proof(make_test_headers(parent, 1)));
  std::optional<NodeId> upstream;
  const auto is_request = [&](const SentMessage& message) {
    upstream = message.receiver.get_id();
    return &message.sender == &validator.host && is_consensus_message<FinalityRequest>(message);
  };
  bool is_delivered = false;
  cluster.schedule_after_message(is_request, [&] {
    is_delivered = validator.host.get_node<Node>().on_message(*upstream, Channel::consensus, *forgery).has_value();
  });
  validator.restart();
  cluster.wait_until("the forged proof is delivered", [&] { return is_delivered; });
  cluster.finish();
}

TEST_F(HandoverScenarioTest, OfflineNodesCatchUpAfterAllTheirPeersWereReplaced) {
  ClusterMember& validator = get_validator(6);
  ClusterMember& producer = cluster.get_member(make_producer_id(4));
  validator.host.crash();
  producer.host.crash();
  apply_change({.producers = {{5, plan.create_producer(1)}}});
  for (uint32_t index = 0; index < 4; ++index) {
    MembershipDelta delta{.producers = {{index, plan.create_producer(index)}},
                          .provers = {{index, plan.create_prover(index)}}};
    if (index < 2) delta.validators = {{index, plan.create_validator(1, true)}};
    apply_change(std::move(delta));
  }
  validator.start_if_stopped();
  producer.start_if_stopped();
  cluster.finish();
  EXPECT_EQ(validator.get_number("epoch"), 5);
  wait_for_progress();
  EXPECT_GT(validator.get_number("votes_total"), 0);
}

TEST_F(HandoverScenarioTest, RemovedValidatorWaitsAndIsAdmittedAgain) {
  apply_change({.validators = {{.index = 6}}});
  EXPECT_EQ(get_validator(6).get_status().labels["state"], "awaiting_admission");
  apply_change({.validators = {{6, make_test_validator(6)}}});
  cluster.finish();
  wait_for_progress();
  EXPECT_GT(get_validator(6).get_number("votes_total"), 0);
}

TEST_F(HandoverScenarioTest, RevokedProvingKeyProvesNothing) {
  apply_change({.provers = {{.index = 3}}});
  const ClusterMember& forger = install_faulty_leader("forge-proof");
  cluster.wait_until("the forger is replaced", [&] { return &cluster.get_leader() != &forger; });
  EXPECT_GT(cluster.get_member(make_producer_id(3)).get_number("proposals_rejected_total"), 0);
  cluster.finish();
  // Holders also reject the forged state root by execution, and the checker uses the validators' verifier.
  size_t received_count = 0;
  for (const auto& [digest, observed] : cluster.get_checker().get_votes(/*epoch=*/1).get_proposals()) {
    const auto& extension = observed.proposal.extension;
    if (!extension || extension->headers.back().state_root != extension->headers.back().ordering_id) continue;
    received_count += observed.receivers.size();
    EXPECT_THAT(observed.voters, testing::IsEmpty());
  }
  EXPECT_GT(received_count, 0);
}

TEST_F(HandoverScenarioTest, AllProducersTogetherCannotForgeAHandover) {
  apply_change({.validators = {{.index = 5}, {.index = 6}}});
  for (uint32_t index = 0; index < 5; ++index) cluster.get_member(make_producer_id(index)).restart("forge-handover");
  cluster.run_for(3s);
  for (const uint32_t index : {0U, 1U}) {
    EXPECT_GT(get_validator(index).get_number("handovers_rejected_total"), 0) << index;
    EXPECT_EQ(get_validator(index).get_number("epoch"), 1) << index;
  }
  cluster.finish();
}

}  // namespace
}  // namespace proofledger
