// The recovery of a halt that has ended by itself since the draft.

#include "availability/messages.hpp"
#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

constexpr uint32_t holder_count = 7;
constexpr uint32_t first_absent_index = 5;

/// All nodes restart without two holders, which halts the chain. Those return after the draft.
class LateRecoveryTest : public LoadedClusterTest {
 protected:
  LateRecoveryTest() : LoadedClusterTest({.chain = {.producer_count = holder_count, .governance_key_count = 3}}) {
    cluster.stop_load();
    cluster.finish();
    for (ClusterMember& member : cluster.get_members()) member.host.crash();
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role != NodeRole::producer || member.get_id().index < first_absent_index) member.restart();
    }
    expect_finality_halt(2s);
    draft = governance.create_draft({.accepted_warnings = {"witnesses_missing", "nodes_missing"}});
  }

  ClusterMember& get_holder(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  void resume_chain() {
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    wait_for_progress(60s);
    cluster.finish();
  }

  void send_start(uint32_t sender_index, uint32_t receiver_index) {
    const Bytes message = encode(OrderingMessage(draft.generation.value()));
    ASSERT_TRUE(get_holder(receiver_index)
                    .host.get_node<Node>()
                    .on_message(make_producer_id(sender_index), Channel::ordering, message));
  }

  void expect_generation_count(size_t count) {
    wait_for_progress();
    cluster.finish();
    EXPECT_EQ(cluster.get_checker().get_ledger().get_model().get_registry().generations.size(), count);
  }

  RecoveryOperator governance{cluster};
  RecoveryDraft draft;
};

TEST_F(LateRecoveryTest, ApplicationFailsAndStartsNoGeneration) {
  resume_chain();
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "recovery_outdated");
  expect_generation_count(0);
}

TEST_F(LateRecoveryTest, HoldersRefuseTheSignedStartOfAnyClient) {
  resume_chain();
  const SharedBytes request = encode_halt_message(GenerationRequest{0, draft.generation.value()});
  for (uint32_t index = 0; index < holder_count; ++index) {
    ASSERT_TRUE(
        get_holder(index).host.get_node<Node>().on_message({NodeRole::client, 9000}, Channel::membership, *request));
  }
  expect_generation_count(0);
}

TEST_F(LateRecoveryTest, HoldersAdoptTheStartOfTheirPeersOnlyFromMoreThanCanBeFaulty) {
  resume_chain();
  for (uint32_t index = 0; index < 5; ++index) {
    for (const uint32_t sender_index : {5U, 6U}) send_start(sender_index, index);
  }
  expect_generation_count(0);
  send_start(4, 0);
  EXPECT_EQ(get_holder(0).get_number("generation_pending"), 1U);
}

TEST_F(LateRecoveryTest, HolderThatMissedTheLaterBlocksGetsNoSignedStart) {
  ClusterMember& lagging_holder = get_holder(0);
  const DiskBackup halted_disk = lagging_holder.back_up_disk();
  resume_chain();
  lagging_holder.restore_disk(halted_disk);
  cluster.get_network().set_delay_rule([&](const SentMessage& message) -> Duration {
    return &message.receiver == &lagging_holder.host && message.sender.get_id().role != NodeRole::client ? 5s : 0s;
  });
  lagging_holder.restart();
  cluster.run_for(1500ms);
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "recovery_outdated");
  cluster.get_network().set_delay_rule({});
  expect_generation_count(0);
}

// To the holders, that equals the draft of a copy of the cluster whose chain has the same blocks.
TEST_F(LateRecoveryTest, StartThatNamesOtherProcessesIsVoidOnTheHaltedChain) {
  for (uint32_t index = 0; index < first_absent_index; ++index) get_holder(index).restart();
  cluster.run_for(2s);
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "recovery_outdated");
  const SharedBytes request = encode_halt_message(GenerationRequest{0, draft.generation.value()});
  for (uint32_t index = 1; index < first_absent_index; ++index) {
    ASSERT_TRUE(
        get_holder(index).host.get_node<Node>().on_message({NodeRole::client, 9000}, Channel::membership, *request));
    send_start(0, index);
  }
  resume_chain();
  expect_generation_count(0);
}

TEST_F(LateRecoveryTest, TimelyApplicationCanBeRepeatedAfterTheChainHasResumed) {
  ASSERT_TRUE(governance.apply_draft(draft));
  resume_chain();
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  expect_generation_count(1);
}

}  // namespace
}  // namespace proofledger
