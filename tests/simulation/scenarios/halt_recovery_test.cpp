#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// Three of its seven validators block a quorum. The last two are relays.
class HaltRecoveryTest : public LoadedClusterTest {
 protected:
  HaltRecoveryTest()
      : LoadedClusterTest({.chain = {.validator_count = 7, .relay_indexes = {5, 6}, .governance_key_count = 3}}) {}

  void erase_validators(uint32_t validator_count) {
    for (uint32_t index = 0; index < validator_count; ++index) {
      get_validator(index).restore_disk({});
      get_validator(index).restart();
    }
  }

  ClusterMember& get_producer(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  void resume_chain(const RecoveryDraft& draft) {
    ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
    wait_for_progress();
  }

  void crash_members(NodeRole role) {
    for (const ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == role) member.host.crash();
    }
  }

  /// Restarts the provers without the validators, so that only the holders see the proposal that commits the tail.
  void lock_only_holders() {
    crash_members(NodeRole::validator);
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::prover) member.restart();
    }
    cluster.run_for(800ms);
  }

  /// Sends `message` from every producer to every validator that it has a link to.
  void send_from_producers(const HaltMessage& message) {
    for (uint32_t index = 0; index < 4; ++index) {
      get_producer(index).is_byzantine = true;
      for (NodeId validator = make_validator_id(0); validator.index < 7; ++validator.index) {
        get_producer(index).host.get_runtime().transport.send(validator, Channel::membership,
                                                              encode_halt_message(message));
      }
    }
  }

  /// Halts the chain once a published certificate orders a block that satisfies `is_faulty`, and recovers it once.
  void recover_with_faulty_order_tip(const std::function<bool(const BlockKey&)>& is_faulty) {
    std::optional<BlockKey> faulty_block;
    cluster.schedule_after_message(
        [&](const SentMessage& message) {
          auto certificate = decode_alternative<ConsensusMessage, QuorumCertificate>(*message.bytes);
          if (const auto sent = decode_alternative<ConsensusMessage, SignedProposal>(*message.bytes))
            certificate = sent->proposal.justify;
          if (message.channel == Channel::consensus && certificate && is_faulty(get_block_key(certificate->vote.tip))) {
            faulty_block = get_block_key(certificate->vote.tip);
          }
          return faulty_block.has_value();
        },
        [&] { erase_validators(3); });
    cluster.wait_until("a certificate orders the faulty block", [&] { return faulty_block.has_value(); }, 10s);
    expect_finality_halt();

    const RecoveryDraft draft = governance.create_draft();
    EXPECT_THAT(governance.list_warnings(draft), IsEmpty());
    ASSERT_TRUE(is_faulty(get_block_key(draft.get_recovery().lock.vote.tip)));
    EXPECT_LT(draft.get_recovery().locked_block.key.height, faulty_block->height);
    resume_chain(draft);
  }

  /// Halts the chain with a certificate that orders blocks which no holder has any more.
  void lose_ordered_blocks() {
    cluster.stop_load();
    cluster.finish();
    std::vector<DiskBackup> backups(4);
    for (uint32_t index = 0; index < 4; ++index) backups[index] = get_producer(index).back_up_disk();
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::prover) member.host.crash();
    }
    // Validators keep the certificate that orders the first block once they vote for the second.
    for (int block_count = 0; block_count < 2; ++block_count) {
      cluster.get_workload().submit_transfer(1, 2, 1);
      cluster.run_for(300ms);
    }
    erase_validators(3);
    for (uint32_t index = 0; index < 4; ++index) get_producer(index).restore_disk(backups[index]);
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    expect_finality_halt();
  }

  RecoveryOperator governance{cluster};
};

TEST_F(HaltRecoveryTest, ChainResumesAfterAThirdOfTheRecordsIsLost) {
  erase_validators(3);
  expect_finality_halt();
  const RecoveryDraft draft = governance.create_draft();
  EXPECT_THAT(governance.list_warnings(draft), IsEmpty());
  EXPECT_EQ(draft.get_recovery().process_ids.size(), 3U);
  EXPECT_EQ(draft.reports.size(), 11U);
  resume_chain(draft);

  for (ClusterMember& member : cluster.get_members()) member.host.lose_power(PowerLossMode::drop_all);
  for (ClusterMember& member : cluster.get_members()) member.restart();
  cluster.finish();
}

/// The parameter is the role whose members lose their keys.
class DestroyedKeysTest : public HaltRecoveryTest, public testing::WithParamInterface<NodeRole> {};

TEST_P(DestroyedKeysTest, GovernanceResumesTheChainWithoutAThirdOfTheMembers) {
  const uint32_t lost_count = (cluster.get_chain().get_member_count(GetParam()) + 2) / 3;
  cluster.stop_load();
  for (uint32_t index = 1; index <= lost_count; ++index) cluster.get_member({GetParam(), index}).host.crash();
  expect_finality_halt();
  const Height height = cluster.get_finalized_height();

  std::ignore = governance.apply_draft(governance.create_draft({.accepted_warnings = {"nodes_missing"}}));
  cluster.run_for(30s);
  expect_known_failure("a recovery replaces no key", [&] { EXPECT_GT(cluster.get_finalized_height(), height); });
}

INSTANTIATE_TEST_SUITE_P(Roles, DestroyedKeysTest, testing::Values(NodeRole::validator, NodeRole::producer),
                         [](const auto& test) { return std::string(get_role_name(test.param)); });

TEST_F(HaltRecoveryTest, HoldersReleaseTheirLockOnALostBlock) {
  cluster.stop_load();
  cluster.finish();
  std::vector<DiskBackup> backups(4);
  for (uint32_t index = 0; index < 4; ++index) backups[index] = get_producer(index).back_up_disk();
  crash_members(NodeRole::prover);
  cluster.get_workload().submit_transfer(1, 2, 1);
  cluster.run_for(300ms);
  lock_only_holders();
  for (uint32_t index = 0; index < 4; ++index) {
    DiskBackup disk = get_producer(index).back_up_disk();
    const auto is_block_file = [](const auto& file) { return file.first.native().starts_with("/data/blocks/"); };
    std::erase_if(disk.image.files, is_block_file);
    std::ranges::copy_if(backups[index].image.files, std::inserter(disk.image.files, disk.image.files.end()),
                         is_block_file);
    get_producer(index).restore_disk(disk);
  }
  erase_validators(7);
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  expect_finality_halt(3s);
  resume_chain(governance.create_draft({.accepted_warnings = {"witnesses_missing"}}));
}

/// Only the holders are locked on the second of two unfinalized blocks.
class HolderLockTest : public HaltRecoveryTest {
 protected:
  HolderLockTest() {
    cluster.stop_load();
    cluster.finish();
    crash_members(NodeRole::prover);
    for (const Submission*& submission : submissions) {
      submission = &cluster.get_workload().submit_transfer(1, 2, 1);
      cluster.run_for(300ms);
    }
    lock_only_holders();
  }

  /// Flips a bit of the stored signature of `submission` on the first `holder_count` holders, and stops all holders.
  void corrupt_block(const Submission& submission, uint32_t holder_count) {
    const Bytes signature = encode(submission.transaction.signature);
    for (uint32_t index = 0; index < 4; ++index) {
      DiskBackup disk = get_producer(index).back_up_disk();
      size_t match_count = 0;
      for (auto& [path, content] : disk.image.files) {
        const auto match = std::ranges::search(content, signature);
        if (path.extension() != ".blocks" || match.empty()) continue;
        ++match_count;
        if (index < holder_count) match.front() ^= 1;
      }
      ASSERT_EQ(match_count, 1U);
      get_producer(index).restore_disk(disk);
    }
  }

  void recover_without_witnesses() {
    erase_validators(7);
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    expect_finality_halt(3s);
    resume_chain(governance.create_draft({.accepted_warnings = {"witnesses_missing"}}));
  }

  /// One in each block.
  std::array<const Submission*, 2> submissions{};
};

TEST_F(HolderLockTest, RecoveryReleasesALockOnACorruptBlock) {
  corrupt_block(*submissions[1], 4);
  recover_without_witnesses();
}

TEST_F(HolderLockTest, RecoveryReleasesALockOnABlockWithACorruptParent) {
  corrupt_block(*submissions[0], 4);
  recover_without_witnesses();
}

TEST_F(HolderLockTest, LockedBlocksBecomeFinalIfOtherHoldersHaveIntactCopies) {
  const Height locked_height = get_producer(0).get_number("proven_height");
  const uint64_t restart_ms = get_producer(0).host.get_runtime().scheduler.get_wall_time_ms();
  ASSERT_GT(locked_height, cluster.get_finalized_height());
  corrupt_block(*submissions[0], 2);
  recover_without_witnesses();
  EXPECT_LE(cluster.get_checker().get_ledger().get_header(locked_height).timestamp_ms, restart_ms);
}

TEST_F(HaltRecoveryTest, SurveyFromAClockThatWasAheadBlocksNoLaterDraft) {
  erase_validators(3);
  expect_finality_halt();
  const ChainContext& chain = cluster.get_chain();
  const SigningKey key(cluster.get_plan().get_key_seed(chain.get_identity_key(make_producer_id(0))));
  const SharedBytes survey = encode_halt_message(sign_survey(chain, key, uint64_t{1} << 60, make_test_hash(1)));
  for (uint32_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(
        get_producer(index).host.get_node<Node>().on_message({NodeRole::client, 9000}, Channel::membership, *survey));
  }
  cluster.run_for(1s);
  // Only the validators remember the sequence now.
  for (uint32_t index = 0; index < 4; ++index) get_producer(index).restart();
  const RecoveryDraft draft = governance.create_draft();
  ASSERT_EQ(draft.reports.size(), 11U);
  resume_chain(draft);
  cluster.finish();
}

TEST_F(HaltRecoveryTest, LostBlocksThatNoValidatorHasLockedAreDropped) {
  lose_ordered_blocks();
  const RecoveryDraft draft = governance.create_draft();
  const Vote& lock = draft.get_recovery().lock.vote;
  ASSERT_GT(lock.tip.height, lock.justify_tip.height);
  EXPECT_THAT(governance.list_warnings(draft), IsEmpty());
  resume_chain(draft);
  cluster.finish();
}

TEST_F(HaltRecoveryTest, LyingValidatorDoesNotLockLostBlocks) {
  lose_ordered_blocks();
  const RecoveryDraft honest_draft = governance.create_draft();
  const HaltRecovery& recovery = honest_draft.get_recovery();
  std::vector<SignedReport> reports = honest_draft.reports;
  StateReport lie = reports.back().report;
  lie.state.locked_rank = {recovery.lock.vote.rank.view, recovery.lock.vote.rank.round + 1};
  lie.state.locked_block = {get_block_key(recovery.lock.vote.tip)};
  const ChainContext& chain = cluster.get_chain();
  reports.back() =
      sign_report(chain, SigningKey(cluster.get_plan().get_key_seed(chain.get_identity_key(lie.node))), lie);
  const RecoveryDraft draft =
      draft_recovery(EpochHistory(honest_draft.chain), {honest_draft.survey_salt, recovery.process_ids}, reports, {},
                     recovery.view_floor)
          .value();
  const std::vector<std::string> warnings = governance.list_warnings(draft);
  expect_known_failure("one validator can lock an order tip that no holder has",
                       [&] { EXPECT_THAT(warnings, IsEmpty()); });
  resume_chain(governance.create_draft({.excluded_validator_indexes = {lie.node.index}}));
}

TEST_F(HaltRecoveryTest, OneRecoveryResumesTheChainBelowAWithheldOrderTip) {
  ClusterMember& withholder = cluster.get_leader();
  cluster.get_network().set_delay_rule([&](const SentMessage& message) -> Duration {
    return &message.sender == &withholder.host && message.channel == Channel::bulk ? 1h : 0h;
  });
  recover_with_faulty_order_tip([&](const BlockKey& key) {
    uint32_t copy_count = 0;
    for (uint32_t index = 0; index < 4; ++index) copy_count += get_producer(index).has_durable_block(key) ? 1U : 0U;
    return copy_count == 1 && withholder.has_durable_block(key);
  });
  cluster.get_network().set_delay_rule({});
  withholder.restart();
  cluster.finish();
}

TEST_F(HaltRecoveryTest, OneRecoveryResumesTheChainBelowAnUnprovableOrderTip) {
  get_successor().restart("forge-transaction");
  ClusterMember& leader = cluster.get_leader();
  // The first vote round ends before a prover reports the invalid signature.
  cluster.get_network().set_delay_rule([](const SentMessage& message) -> Duration {
    return message.sender.get_id().role == NodeRole::prover ? 100ms : 0ms;
  });
  recover_with_faulty_order_tip([&](BlockKey key) {
    const auto is_forged = [](const Transaction& transaction) { return (transaction.nonce >> 40 & 1) != 0; };
    for (; key.height > cluster.get_finalized_height(); --key.height) {
      const OrderedBlockPtr ordered = leader.read_durable_block(key);
      if (!ordered) return false;
      if (std::ranges::any_of(ordered->block->transactions, is_forged)) return true;
      key.ordering_id = ordered->block->descriptor.parent_ordering_id;
    }
    return false;
  });
  cluster.finish();
}

TEST_F(HaltRecoveryTest, ExcludedValidatorIsNoWitness) {
  erase_validators(3);
  expect_finality_halt();
  const RecoveryDraft draft = governance.create_draft({.timeout = 2s, .excluded_validator_indexes = {3, 4}});
  EXPECT_THAT(governance.list_warnings(draft), ElementsAre("witnesses_missing", "nodes_missing"));
  resume_chain(governance.create_draft({.excluded_validator_indexes = {3}}));
  cluster.finish();
}

TEST_F(HaltRecoveryTest, LateHandoverRestartsTheSurveyTimeout) {
  Scheduler& scheduler = get_producer(0).host.get_runtime().scheduler;
  const TimePoint change_time = scheduler.get_time() + 8s;
  cluster.schedule_after_message(
      [&](const SentMessage&) { return scheduler.get_time() >= change_time; },
      [&] { cluster.change_membership({.validators = {{7, cluster.get_plan().create_validator()}}}); });
  // The warning not_halted keeps the surveys running until the timeout.
  const RecoveryDraft draft = governance.create_draft({.timeout = 10s});
  EXPECT_EQ(draft.chain->membership.epoch, 1);
  EXPECT_GE(scheduler.get_time() - change_time, 10s);
}

TEST_F(HaltRecoveryTest, AllRecordsAreLostTwiceInALaterEpoch) {
  apply_change({.validators = {{7, cluster.get_plan().create_validator()}}});
  for (int loss_count = 0; loss_count < 2; ++loss_count) {
    erase_validators(8);
    expect_finality_halt(3s);
    const RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"witnesses_missing"}});
    EXPECT_THAT(governance.list_warnings(draft), ElementsAre("witnesses_missing"));
    resume_chain(draft);
  }
  cluster.finish();
}

TEST_F(HaltRecoveryTest, FinalityCertificateThatOnlyAnIsolatedLeaderHasIsKept) {
  ClusterMember& leader = cluster.get_leader();
  bool is_isolated = false;
  cluster.schedule_after_message(
      [&](const SentMessage& message) {
        return &message.receiver == &leader.host && is_consensus_message<VoteBatch>(message);
      },
      [&] { is_isolated = true; });
  // The leader completes the rounds in flight, but nothing that it sends afterwards arrives.
  cluster.get_network().set_delay_rule(
      [&](const SentMessage& message) -> Duration { return is_isolated && &message.sender == &leader.host ? 1h : 0h; });
  cluster.run_for(100ms);
  // The others lose the votes that they have forwarded, from which a successor would assemble the same certificate.
  for (uint32_t index = 0; index < 4; ++index) {
    if (&get_producer(index) != &leader) get_producer(index).restart();
  }
  cluster.run_for(100ms);
  erase_validators(3);
  cluster.get_network().set_delay_rule({});
  cluster.get_network().isolate({&leader.host});
  expect_finality_halt();
  const Height hidden_height = leader.get_header_store()->get_last_header().height;
  for (const ClusterMember& member : cluster.get_members()) {
    if (&member == &leader || member.get_header_store() == nullptr) continue;
    ASSERT_LT(member.get_header_store()->get_last_header().height, hidden_height);
  }

  const RecoveryDraft draft = governance.create_draft();
  EXPECT_THAT(governance.list_warnings(draft), IsEmpty());
  ASSERT_LT(get_commit_tip(draft.get_recovery().lock.vote).height, hidden_height);
  EXPECT_GE(draft.get_recovery().locked_block.key.height, hidden_height);
  resume_chain(draft);
  cluster.get_network().heal();
  cluster.finish();
}

TEST_F(HaltRecoveryTest, OfflineValidatorsReturnWithTheirOldRecords) {
  for (const uint32_t index : {3U, 4U}) get_validator(index).host.crash();
  cluster.run_for(2s);
  erase_validators(1);
  expect_finality_halt();
  const RecoveryDraft draft = governance.create_draft();
  EXPECT_THAT(governance.list_warnings(draft), IsEmpty());
  resume_chain(draft);
  for (const uint32_t index : {3U, 4U}) get_validator(index).restart();
  cluster.finish();
}

TEST_F(HaltRecoveryTest, ReplayedRecoveryDoesNotApplyToLaterProcesses) {
  erase_validators(3);
  const RecoveryDraft draft = governance.create_draft();
  resume_chain(draft);
  erase_validators(3);
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  expect_finality_halt();
  EXPECT_EQ(get_validator(0).get_number("has_voting_record"), 0U);

  const RecoveryDraft second = governance.create_draft();
  resume_chain(second);
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "recovery_outdated");
  apply_change({.validators = {{7, cluster.get_plan().create_validator()}}});
  EXPECT_EQ(get_error_code(governance.apply_draft(second)), "recovery_outdated");
  cluster.finish();
}

TEST_F(HaltRecoveryTest, ValidatorsThatRestartAfterTheDraftNeedAnother) {
  erase_validators(3);
  const RecoveryDraft first = governance.create_draft();
  for (uint32_t index = 0; index < 3; ++index) get_validator(index).restart();
  const RecoveryDraft second = governance.create_draft();
  EXPECT_EQ(get_error_code(governance.apply_draft(first)), "ok");
  expect_finality_halt();
  resume_chain(second);
  cluster.finish();
}

TEST_F(HaltRecoveryTest, RecoveryThatIsAppliedLongAfterTheChainResumedRevertsNothing) {
  for (const uint32_t index : {3U, 4U}) get_validator(index).host.crash();
  erase_validators(1);
  const RecoveryDraft draft = governance.create_draft();
  cluster.get_network().isolate({&get_validator(0).host});
  for (const uint32_t index : {3U, 4U}) get_validator(index).restart();
  wait_for_progress(60s);
  cluster.run_for(5s);
  EXPECT_THAT(governance.list_warnings(governance.create_draft({.timeout = 1s})), ElementsAre("not_halted"));
  ASSERT_EQ(get_validator(0).get_number("has_voting_record"), 0U);
  resume_chain(draft);
  cluster.get_network().heal();
  cluster.finish();
}

TEST_F(HaltRecoveryTest, ProducersCannotRecoverWithoutTheGovernanceThreshold) {
  erase_validators(3);
  const RecoveryDraft draft = governance.create_draft();
  std::vector<SignedRecovery> forgeries(3, draft.signed_recovery);
  forgeries[0].signatures.pop_back();
  for (auto& [key_index, signature] : forgeries[1].signatures) {
    signature = SigningKey(make_test_key_seed(make_producer_id(key_index))).sign(draft.compute_digest().bytes);
  }
  forgeries[2].recovery.lock = make_genesis_certificate(cluster.get_chain());
  const auto& rejections = cluster.get_network().get_rejected_messages();
  for (const SignedRecovery& forgery : forgeries) {
    const size_t rejection_count = rejections.size();
    send_from_producers(forgery);
    expect_finality_halt(5s);
    ASSERT_GT(rejections.size(), rejection_count);
    EXPECT_EQ(rejections.back().error.code, ErrorCode("governance_unauthorized"));
  }
  resume_chain(draft);
}

TEST_F(HaltRecoveryTest, MissingBlockDataKeepsTheChainHaltedUntilADiskReturns) {
  std::vector<DiskBackup> old_disks(4);
  for (uint32_t index = 0; index < 4; ++index) old_disks[index] = get_producer(index).back_up_disk();
  cluster.run_for(2s);
  erase_validators(3);
  cluster.run_for(1s);
  const DiskBackup newest_disk = get_producer(0).back_up_disk();
  for (uint32_t index = 0; index < 4; ++index) get_producer(index).restore_disk(old_disks[index]);
  for (uint32_t index = 0; index < 4; ++index) get_producer(index).restart();

  const RecoveryDraft draft = governance.create_draft();
  EXPECT_THAT(governance.list_warnings(draft), Contains("block_data_missing"));
  get_producer(0).restore_disk(newest_disk);
  ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  cluster.run_for(10s);
  EXPECT_LE(cluster.get_finalized_height(), draft.get_recovery().locked_block.key.height);
  get_producer(0).restart();
  cluster.finish();
}

TEST(HaltRecoveryScaleTest, SurveyAndRecoveryReachAThousandValidatorsThroughRelays) {
  ClusterOptions options{.chain = {.validator_count = 1000, .governance_key_count = 3}};
  for (uint32_t index = 0; index < 100; ++index) options.chain.relay_indexes.push_back(index);
  options.links.latency = {10ms, 40ms};
  SimulatedCluster cluster(options);
  for (uint32_t index = 0; index < 1000; ++index) {
    ClusterMember& validator = cluster.get_member(make_validator_id(index));
    validator.restore_disk({});
    validator.restart();
  }
  RecoveryOperator governance(cluster);
  const RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"witnesses_missing"}});
  EXPECT_EQ(draft.reports.size(), 1004U);
  EXPECT_EQ(cluster.get_finalized_height(), 0U);
  ASSERT_EQ(get_error_code(governance.apply_draft(draft)), "ok");
  cluster.wait_until("a block is final", [&] { return cluster.get_finalized_height() != 0; });
}

}  // namespace
}  // namespace proofledger
