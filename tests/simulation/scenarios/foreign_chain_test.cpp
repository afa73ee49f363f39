// Hand-overs and recoveries of a copy of the cluster, which have valid certificates and higher views than the chain.

#include "membership/messages.hpp"
#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"

namespace proofledger {
namespace {

constexpr View foreign_view = 1'000'000;
constexpr Height passed_height = 3;
constexpr Height future_height = 100'000;

/// The parameter is the height of the copy's block.
class ForeignChainTest : public LoadedClusterTest, public testing::WithParamInterface<Height> {
 protected:
  ForeignChainTest()
      : LoadedClusterTest({.chain = {.validator_count = 7, .relay_indexes = {5, 6}, .governance_key_count = 3}}) {}

  /// Ends epoch 0 at the height of the parameter.
  Handover make_foreign_handover() const {
    Handover handover = copy.make_handover({.height = GetParam() - 1}, {.validators = {{7, make_test_validator(7)}}});
    Vote vote = handover.finality.certificate.vote;
    vote.rank.view = vote.justify_rank.view = foreign_view;
    handover.finality.certificate = copy.make_quorum_certificate(vote);
    return handover;
  }

  void send_handover(NodeId sender, NodeId receiver) {
    Node& node = cluster.get_member(receiver).host.get_node<Node>();
    const SharedBytes batch = encode_shared(MembershipMessage(HandoverBatch{{make_foreign_handover()}}));
    ASSERT_TRUE(node.on_message(sender, Channel::membership, *batch));
  }

  void expect_first_epoch() {
    cluster.run_for(3s);
    for (const ClusterMember& member : cluster.get_members()) {
      EXPECT_EQ(member.get_number("epoch"), 0U) << format_node_id(member.get_id());
    }
    cluster.finish();
  }

  const TestChain copy{cluster.get_chain().genesis};
};

TEST_P(ForeignChainTest, HoldersAndProversDoNotTakeTheHandoverOfABootstrapEndpoint) {
  for (const NodeId receiver : {make_producer_id(0), make_producer_id(1), make_prover_id(0)}) {
    send_handover(bootstrap_peer, receiver);
  }
  expect_first_epoch();
}

TEST_P(ForeignChainTest, HoldersAndProversDoNotTakeTheHandoverOfOneHolder) {
  for (uint32_t index = 0; index < 3; ++index) {
    send_handover(make_producer_id(3), make_producer_id(index));
    send_handover(make_producer_id(3), make_prover_id(index));
  }
  expect_first_epoch();
}

TEST_P(ForeignChainTest, HoldersAndRelaysDoNotTakeTheHandoverOfTheirSubscribers) {
  for (uint32_t index = 0; index < 4; ++index) {
    send_handover(make_validator_id(5), make_producer_id(index));
    send_handover(make_validator_id(6), make_producer_id(index));
    send_handover(make_validator_id(index), make_validator_id(5));
  }
  expect_first_epoch();
}

TEST_P(ForeignChainTest, ValidatorDoesNotTakeTheHandoverOfOneUpstream) {
  send_handover(make_validator_id(5), make_validator_id(0));
  send_handover(bootstrap_peer, make_validator_id(1));
  send_handover(make_producer_id(0), make_validator_id(5));
  send_handover(make_producer_id(0), make_validator_id(6));
  expect_first_epoch();
}

TEST_P(ForeignChainTest, ErasedHolderDoesNotTakeTheHandoverOfOneHolder) {
  ClusterMember& holder = cluster.get_member(make_producer_id(0));
  holder.restore_disk({});
  holder.restart();
  send_handover(make_producer_id(3), holder.get_id());
  expect_first_epoch();
}

TEST_P(ForeignChainTest, RestartedHolderOfAHaltedChainDoesNotTakeTheHandoverOfOneHolder) {
  cluster.stop_load();
  for (uint32_t index = 0; index < 3; ++index) get_validator(index).host.crash();
  ClusterMember& holder = cluster.get_member(make_producer_id(0));
  holder.restart();
  cluster.run_for(2s);
  send_handover(make_producer_id(3), holder.get_id());
  cluster.run_for(20s);
  for (uint32_t index = 0; index < 3; ++index) get_validator(index).restart();
  expect_first_epoch();
}

TEST_P(ForeignChainTest, CandidateDoesNotDelayTheChainsOwnHandover) {
  for (uint32_t index = 0; index < 3; ++index) send_handover(bootstrap_peer, make_producer_id(index));
  send_handover(make_producer_id(3), make_prover_id(0));
  apply_change({.validators = {{.index = 4}}});
  cluster.finish();
}

TEST_P(ForeignChainTest, HoldersRefuseARecoveryWhoseLockIsOnTheCopy) {
  RecoveryOperator governance(cluster);
  RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"not_halted"}});
  HaltRecovery& recovery = draft.signed_recovery.recovery;
  recovery.lock = make_foreign_handover().finality.certificate;
  recovery.locked_block = {.key = get_block_key(recovery.lock.vote.justify_tip)};
  governance.sign_again(draft);
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "recovery_outdated");
  expect_first_epoch();
  EXPECT_LT(cluster.get_view(), foreign_view);
}

TEST_P(ForeignChainTest, NoHolderAdoptsAStartThatKeepsABlockOfTheCopy) {
  RecoveryOperator governance(cluster);
  RecoveryDraft draft = governance.create_draft({.generation_choices = {.declares_loss = true}});
  draft.generation.value().start.kept_tip =
      get_block_key(make_foreign_handover().finality.certificate.vote.justify_tip);
  governance.sign_again(draft);
  EXPECT_FALSE(governance.apply_draft(draft));
  expect_first_epoch();
  EXPECT_THAT(cluster.get_checker().get_ledger().get_model().get_registry().generations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Heights, ForeignChainTest, testing::Values(passed_height, future_height));

}  // namespace
}  // namespace proofledger
