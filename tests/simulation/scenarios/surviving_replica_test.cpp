// Restores of all members, after which only a replica has the latest final blocks.

#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/replica_fixture.hpp"

namespace proofledger {
namespace {

using testing::Contains;
using testing::ElementsAre;

class SurvivingReplicaTest : public ReplicaTest {
 protected:
  SurvivingReplicaTest() {
    for (uint32_t index = 0; index < 4; ++index) backups.push_back(get_holder(index).back_up_disk());
    cluster.run_for(2s);
  }

  /// Sets `replica_height`.
  void restore_members(bool keeps_validators = false) {
    cluster.stop_load();
    cluster.finish();
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::prover) member.host.crash();
    }
    cluster.run_for(1s);
    replica.wait_until_current();
    replica_height = replica.get_number("finalized_height");
    for (ClusterMember& member : cluster.get_members()) {
      const auto [role, index] = member.get_id();
      if (keeps_validators && role == NodeRole::validator) continue;
      member.restore_disk(role == NodeRole::producer ? backups[index] : DiskBackup());
    }
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    governance = std::make_unique<RecoveryOperator>(cluster);
    cluster.run_for(5s);
  }

  RecoveryDraft create_draft() { return governance->create_draft({.accepted_warnings = {"witnesses_missing"}}); }

  void expect_no_import() {
    for (uint32_t index = 0; index < 4; ++index) {
      EXPECT_LT(get_holder(index).get_number("last_header_height"), replica_height);
    }
  }

  /// The cluster's checkers fail if a final block is replaced.
  void expect_lossless_recovery() {
    const RecoveryDraft draft = create_draft();
    EXPECT_THAT(governance->list_warnings(draft), ElementsAre("witnesses_missing"));
    EXPECT_EQ(draft.generation.value().start.generation.lock_height, replica_height);
    ASSERT_TRUE(governance->apply_draft(draft));
    wait_for_progress(30s);
    replica.wait_until_current();
    expect_current_read();
    EXPECT_EQ(replica.get_number("abandoned_chains_total"), 0);
  }

  /// The validators have their voting records, so the chain resumes after the import, without a recovery.
  void expect_import_with_surviving_validators() {
    const uint64_t replica_view = get_holder(0).get_number("view");
    restore_members(/*keeps_validators=*/true);
    cluster.wait_until("the validators have left the replica's view",
                       [&] { return get_holder(0).get_number("view") > replica_view + 1; });
    expect_no_import();
    EXPECT_THAT(governance->list_warnings(create_draft()), ElementsAre("not_halted"));
    wait_for_progress(30s);
    replica.wait_until_current();
    expect_current_read();
    EXPECT_EQ(replica.get_number("abandoned_chains_total"), 0);
  }

  std::vector<DiskBackup> backups;
  Height replica_height = 0;
  /// Like the shipped command, it starts from the genesis, and learns only the epochs of the restored holders.
  std::unique_ptr<RecoveryOperator> governance;
};

TEST_F(SurvivingReplicaTest, HoldersImportItsBlocksOnceTheyAreSurveyed) {
  size_t answer_chunk_count = 0;
  faults.accept_request = [&](uint32_t, Channel channel, ByteSpan message) {
    if (channel == Channel::replication && has_alternative_tag<ReplicationMessage, FinalBlocksChunk>(message))
      ++answer_chunk_count;
    return true;
  };
  restore_members();
  expect_no_import();
  EXPECT_EQ(answer_chunk_count, 0U) << "a holder has requested the replica's tip before a survey";
  expect_lossless_recovery();
  EXPECT_GT(answer_chunk_count, 0U);
}

TEST_F(SurvivingReplicaTest, HoldersImportItsBlocksAcrossAMembershipChange) {
  apply_change({.producers = {{3, cluster.get_chain().membership.producers[3]}}});
  cluster.run_for(1s);
  size_t batch_count = 0;
  faults.accept_request = [&](uint32_t, Channel channel, ByteSpan message) {
    if (channel == Channel::membership && has_alternative_tag<MembershipMessage, HandoverBatch>(message)) ++batch_count;
    return true;
  };
  restore_members();
  EXPECT_EQ(batch_count, 0U) << "the replica has sent a hand-over before a survey";
  for (uint32_t index = 0; index < 4; ++index) EXPECT_EQ(get_holder(index).get_number("epoch"), 0);
  expect_lossless_recovery();
}

TEST_F(SurvivingReplicaTest, HoldersImportItsBlocksAcrossSeveralMembershipChanges) {
  for (uint32_t index = 1; index < 4; ++index) {
    apply_change({.producers = {{index, cluster.get_chain().membership.producers[index]}}});
  }
  restore_members();
  expect_lossless_recovery();
}

TEST_F(SurvivingReplicaTest, HoldersImportItsBlocksIfTheValidatorsSurvive) {
  expect_import_with_surviving_validators();
}

TEST_F(SurvivingReplicaTest, HoldersImportItsBlocksIfTheValidatorsSurviveInALaterEpoch) {
  apply_change({.producers = {{3, cluster.get_chain().membership.producers[3]}}});
  cluster.run_for(1s);
  expect_import_with_surviving_validators();
}

TEST_F(SurvivingReplicaTest, RestoredHoldersStoreNoHeaderOfSurvivingValidators) {
  restore_members(/*keeps_validators=*/true);
  cluster.run_for(20s);
  EXPECT_GE(get_holder(0).get_number("certified_height"), replica_height);
  expect_no_import();
}

TEST_F(SurvivingReplicaTest, AnswerAboveTheMessageSizeOfAClientArrives) {
  size_t chunk_count = 0;
  faults.accept_request = [&](uint32_t, Channel channel, ByteSpan message) {
    if (channel != Channel::replication) return true;
    const auto chunk = decode_alternative<ReplicationMessage, FinalBlocksChunk>(message);
    if (chunk && !chunk->is_last) ++chunk_count;
    return true;
  };
  cluster.start_load({.transactions_per_second = 3000});
  cluster.run_for(4s);
  restore_members();
  expect_lossless_recovery();
  EXPECT_GE(chunk_count, 2);
}

TEST_F(SurvivingReplicaTest, DraftWarnsWhileItsBlocksDoNotArrive) {
  restore_members();
  faults.accept_request = [](uint32_t, Channel channel, ByteSpan message) {
    return channel != Channel::replication || !has_alternative_tag<ReplicationMessage, FinalBlocksChunk>(message);
  };
  EXPECT_THAT(governance->list_warnings(create_draft()), Contains("blocks_unlisted"));
  expect_no_import();
  faults = {};
  expect_lossless_recovery();
}

TEST_F(SurvivingReplicaTest, OnlyAStaleReadIsAnsweredBeforeTheRecovery) {
  restore_members();
  EXPECT_EQ(client.look_up_key(), std::nullopt);
  client.send_request(StaleReadsRequest());
  EXPECT_EQ(client.look_up_key(), replica_height);
  EXPECT_EQ(std::get<QueryError>(client.run_query(HeadQuery())).code, ErrorCode("invalid_query"));
  client.submit_transfer();
  cluster.run_for(100ms);
  EXPECT_THAT(client.refusal_reasons, ElementsAre(RefusalReason::not_ready));
}

TEST_F(SurvivingReplicaTest, ForgedAnswersAreNotImported) {
  const std::array<void (*)(FinalBlocks&), 2> edits{
      [](FinalBlocks& answer) { ++answer.proof.certificate.vote.rank.round; },
      [](FinalBlocks& answer) { std::ranges::reverse(answer.blocks); }};
  restore_members();
  for (const auto edit : edits) {
    faults.edit_request = [edit](Channel channel, Bytes& bytes) {
      auto chunk = decode_alternative<ReplicationMessage, FinalBlocksChunk>(bytes);
      if (channel != Channel::replication || !chunk) return;
      FinalBlocks answer = decode<FinalBlocks>(chunk->bytes).value();
      edit(answer);
      chunk->bytes = encode(answer);
      bytes = encode(ReplicationMessage(*chunk));
    };
    replica.host.restart();
    cluster.run_for(2s);
    EXPECT_THAT(governance->list_warnings(create_draft()), Contains("blocks_unlisted"));
    expect_no_import();
  }
}

TEST_F(SurvivingReplicaTest, ChainThatARecoveryHasGivenUpIsNotImported) {
  restore_members();
  replica.host.crash();
  const RecoveryDraft draft = create_draft();
  // No block becomes final without the validators, so the holders stay as they are just after a recovery.
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::validator) member.host.crash();
  }
  ASSERT_TRUE(governance->apply_draft(draft));
  replica.start_if_stopped();
  create_draft();
  expect_no_import();
}

}  // namespace
}  // namespace proofledger
