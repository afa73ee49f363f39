#include "availability/messages.hpp"
#include "governance/recovery_review.hpp"
#include "history/block_store.hpp"
#include "simulation/recovery_operator.hpp"
#include "simulation/scenarios/loaded_cluster_test.hpp"
#include "support/known_failure.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;

constexpr uint32_t holder_count = 5;
constexpr uint32_t stored_holder_index = 3;

/// Each test restores all holders to an idle chain and erases the validators, while a client submits a transfer. No
/// final block is lost, which the checkers would report, but the recovery cannot know that.
class GenerationScenarioTest : public LoadedClusterTest {
 protected:
  GenerationScenarioTest() : LoadedClusterTest({.chain = {.producer_count = holder_count, .governance_key_count = 3}}) {
    cluster.stop_load();
    cluster.finish();
    crash_provers();
    cluster.run_for(1s);
    for (uint32_t index = 0; index < holder_count; ++index) backups.push_back(get_holder(index).back_up_disk());
  }

  ClusterMember& get_holder(uint32_t index) { return cluster.get_member(make_producer_id(index)); }

  /// Returns a transfer that is in a block on every holder's disk, and that no validator has locked.
  const Submission& store_transfer() {
    const Submission& submission = cluster.get_workload().submit_transfer(1, 2, 1);
    cluster.run_for(300ms);
    return submission;
  }

  /// Adds the blocks that a holder has stored since to its backup, without their certificates.
  void add_later_blocks(uint32_t holder_index) {
    for (const auto& [path, content] : get_holder(holder_index).back_up_disk().image.files) {
      if (path.extension() == ".blocks") backups[holder_index].image.files[path] = content;
    }
  }

  /// Waits until each holder has finalized `height`, and adds its headers and certificates to its backup.
  void add_final_headers(Height height) {
    for (uint32_t index = 0; index < holder_count; ++index) {
      ClusterMember& holder = get_holder(index);
      cluster.wait_until("the holder has the certificate",
                         [&] { return holder.get_number("finalized_height") == height; });
      for (const auto& [path, content] : holder.back_up_disk().image.files) {
        if (path.extension() == ".headers" || path.extension() == ".certificates")
          backups[index].image.files[path] = content;
      }
    }
  }

  void restore_cluster() {
    for (ClusterMember& member : cluster.get_members()) {
      const auto [role, index] = member.get_id();
      member.restore_disk(role == NodeRole::producer ? backups[index] : DiskBackup());
    }
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    waiting_transfer = &cluster.get_workload().submit_transfer(3, 4, 1);
    expect_finality_halt(2s);
  }

  /// Like restore_cluster(), but `survivor` keeps running, and one holder gets a new child of `parent`. Returns it.
  OrderedBlockPtr restore_with_later_fork(const BlockHeader& parent, ClusterMember& survivor) {
    const uint64_t time_ms = survivor.host.get_runtime().scheduler.get_wall_time_ms();
    OrderedBlockPtr kept_block = create_block({parent.height, parent.ordering_id}, time_ms, {}, current_rules_version,
                                              count_final_accounts(), time_ms - parent.timestamp_ms);
    for (ClusterMember& member : cluster.get_members()) {
      const auto [role, index] = member.get_id();
      if (&member != &survivor) member.restore_disk(role == NodeRole::producer ? backups[index] : DiskBackup());
    }
    BlockStore::open(get_holder(stored_holder_index).host.get_file_system(), "/data/blocks",
                     cluster.get_chain().chain_id, ClusterOptions().settings.producer.block_segment_height_count)
        .value()
        ->append_blocks(std::array{kept_block});
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    waiting_transfer = &cluster.get_workload().submit_transfer(3, 4, 1);
    expect_finality_halt(2s);
    return kept_block;
  }

  RecoveryDraft create_draft(std::optional<View> view_floor = std::nullopt,
                             std::optional<uint32_t> placeholder_count = std::nullopt) {
    if (view_floor) {
      DraftRequest request{.accepted_warnings = {"witnesses_missing", "view_floor_unexpected"},
                           .view_floor = view_floor};
      request.generation_choices.placeholder_count = placeholder_count;
      return governance.create_draft(request);
    }
    return governance.create_draft({.accepted_warnings = {"witnesses_missing", "nodes_missing"}});
  }

  /// Expects that the draft's kept blocks become final, directly followed by its generation, and then by the transfer.
  void expect_generation(const RecoveryDraft& draft) {
    cluster.wait_until("the waiting transfer has a receipt", [&] { return waiting_transfer->record.has_value(); });
    cluster.finish();
    const LedgerChecker& ledger = cluster.get_checker().get_ledger();
    const GenerationStart& start = draft.generation.value().start;
    // The kept blocks open no account.
    Generation expected = start.generation;
    expected.retired_account_count = 0;
    EXPECT_THAT(ledger.get_model().get_registry().generations, ElementsAre(expected));
    EXPECT_EQ(ledger.get_header(start.kept_tip.height).ordering_id, start.kept_tip.ordering_id);
    const BlockHeader& header = ledger.get_header(start.kept_tip.height + 1);
    EXPECT_EQ(header.transaction_count, 1U);
    EXPECT_EQ(header.outcome_count, 0U);
    EXPECT_GT(waiting_transfer->height, header.height);
  }

  uint32_t count_final_accounts() const { return cluster.get_checker().get_ledger().get_model().get_account_count(); }

  /// Restores the cluster from backups whose last final block opens an account. Returns its id.
  AccountId restore_after_final_opening() {
    const AccountId account_id = count_final_accounts();
    cluster.get_workload().submit_opening(0);
    cluster.run_for(300ms);
    for (uint32_t index = 0; index < holder_count; ++index) add_later_blocks(index);
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    cluster.wait_until("the opening is final", [&] { return count_final_accounts() > account_id; });
    crash_provers();
    add_final_headers(cluster.get_finalized_height());
    restore_cluster();
    return account_id;
  }

  /// Recovers with a view floor 10 minutes ahead, which it returns, and replaces the backups.
  View recover_with_future_view_floor(uint32_t placeholder_count = RecoveryOperator::placeholder_count) {
    const View view_floor = derive_view_floor(get_holder(0).host.get_runtime().scheduler.get_wall_time_ms() + 600'000);
    const RecoveryDraft draft = create_draft(view_floor, placeholder_count);
    EXPECT_TRUE(governance.apply_draft(draft));
    expect_generation(draft);
    crash_provers();
    cluster.run_for(1s);
    for (uint32_t index = 0; index < holder_count; ++index) backups[index] = get_holder(index).back_up_disk();
    return view_floor;
  }

  /// Returns the generation's number. It has no placeholders, whose certified count would end the kept chain.
  View start_future_generation_after_backups() {
    restore_cluster();
    const std::vector<DiskBackup> earlier_backups = backups;
    const View view_floor = recover_with_future_view_floor(0);
    backups = earlier_backups;
    return view_floor;
  }

  /// Restores the cluster with all stored blocks, the last of which opens an account, and no new certificate.
  const Submission& restore_after_stored_opening() {
    const Submission& opening = cluster.get_workload().submit_opening(0);
    cluster.run_for(300ms);
    for (uint32_t index = 0; index < holder_count; ++index) add_later_blocks(index);
    restore_cluster();
    return opening;
  }

  /// Delays the leader's order of the block at `height` by 5 s.
  void delay_block_order(Height height) {
    cluster.get_network().set_delay_rule([height](const SentMessage& message) -> Duration {
      if (message.channel != Channel::ordering) return 0s;
      const auto order = decode_alternative<OrderingMessage, BlockOrder>(*message.bytes);
      return order && order->manifest.descriptor.height == height ? 5s : 0s;
    });
  }

  /// A recovery with `first_floor` keeps an opening, and a second restore loses only its start. Unless `delays_start`,
  /// the first leader omits the start, but such a leader finalizes no block after a kept start.
  void expect_kept_account_retired(std::optional<View> first_floor, bool delays_start = false) {
    const AccountId account_id = count_final_accounts();
    const Submission& opening = restore_after_stored_opening();
    const RecoveryDraft first = create_draft(first_floor);
    if (delays_start) {
      delay_block_order(first.get_kept_height() + 1);
    } else {
      install_first_leader(first, "ignore-generation");
    }
    ASSERT_TRUE(governance.apply_draft(first));
    add_final_headers(first.get_kept_height());
    ASSERT_EQ(cluster.get_finalized_height(), first.get_kept_height());
    ASSERT_EQ(count_final_accounts(), account_id + 1);

    cluster.get_network().set_delay_rule({});
    restore_cluster();
    const RecoveryDraft second = create_draft(first_floor ? std::optional(*first_floor + 25'000) : std::nullopt);
    if (!first_floor) {
      EXPECT_THAT(governance.list_warnings(second), ElementsAre("witnesses_missing"));
    }
    ASSERT_EQ(second.generation.value().start.generation.lock_height, first.get_kept_height());
    EXPECT_EQ(second.generation.value().start.generation.first_retired_account, account_id);
    ASSERT_TRUE(governance.apply_draft(second));
    EXPECT_EQ(wait_for_outcome(cluster.get_workload().submit_transfer(1, account_id, 1)), Outcome::unknown_recipient);
    EXPECT_LE(opening.height, first.get_kept_height());
  }

  /// Finalizes the opening of an account, and orders an uncertified block that pays it. Returns the payment.
  const Submission& store_payment_to_new_account() {
    const AccountId account_id = count_final_accounts();
    for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
    const Submission& opening = cluster.get_workload().submit_opening(0);
    cluster.wait_until("the opening has a receipt", [&] { return opening.record.has_value(); });
    crash_provers();
    cluster.run_for(100ms);
    const Submission& payment = cluster.get_workload().submit_transfer(1, account_id, 1);
    cluster.run_for(300ms);
    return payment;
  }

  /// Restores all holders with those blocks, and without the certificate of the opening.
  const Submission& restore_payment_to_new_account() {
    const Submission& payment = store_payment_to_new_account();
    for (uint32_t index = 0; index < holder_count; ++index) add_later_blocks(index);
    restore_cluster();
    return payment;
  }

  Outcome wait_for_outcome(const Submission& submission) {
    cluster.wait_until("both transfers have a receipt", [&] { return submission.record && waiting_transfer->record; });
    cluster.finish();
    return submission.record.value().outcome;
  }

  /// Gives `fault_name` to the leader of the first view after the recovery.
  ClusterMember& install_first_leader(const RecoveryDraft& draft, std::string_view fault_name) {
    ClusterMember& leader = get_holder(cluster.get_chain().get_leader(draft.get_recovery().view_floor + 1));
    leader.restart(fault_name);
    return leader;
  }

  void crash_provers() {
    for (ClusterMember& member : cluster.get_members()) {
      if (member.get_id().role == NodeRole::prover) member.host.crash();
    }
  }

  std::vector<DiskBackup> backups;
  const Submission* waiting_transfer = nullptr;
  RecoveryOperator governance{cluster};
};

TEST_F(GenerationScenarioTest, GenerationPrecedesEveryNewTransaction) {
  restore_cluster();
  const RecoveryDraft draft = create_draft();
  ASSERT_TRUE(governance.apply_draft(draft));
  expect_generation(draft);
  EXPECT_EQ(get_holder(0).get_number("generation"), draft.get_recovery().view_floor);
}

TEST_F(GenerationScenarioTest, BlocksOfOneHolderAreKeptEvenIfTheirTimestampsAreStale) {
  store_transfer();
  const Submission& stored_transfer = store_transfer();
  add_later_blocks(stored_holder_index);
  restore_cluster();
  cluster.run_for(40s);
  const RecoveryDraft draft = create_draft();
  EXPECT_THAT(governance.list_warnings(draft), ElementsAre("witnesses_missing"));
  RecoveryDraft shortened = draft;
  shortened.generation.value().start.kept_tip = draft.get_recovery().locked_block.key;
  EXPECT_FALSE(has_uncertain_payment(cluster, shortened));
  ASSERT_TRUE(governance.apply_draft(draft));
  expect_generation(draft);
  EXPECT_LE(stored_transfer.height, draft.get_kept_height());
}

TEST_F(GenerationScenarioTest, LyingLeaderNeitherPaysBeforeTheGenerationNorDropsKeptBlocks) {
  store_transfer();
  add_later_blocks(stored_holder_index);
  restore_cluster();
  const RecoveryDraft draft = create_draft();
  const ClusterMember& liar = install_first_leader(draft, "ignore-generation");
  bool has_ordered_block = false;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    has_ordered_block |= &message.sender == &liar.host && message.channel == Channel::ordering &&
                         has_alternative_tag<OrderingMessage, BlockOrder>(*message.bytes);
  });
  ASSERT_TRUE(governance.apply_draft(draft));
  expect_generation(draft);
  EXPECT_TRUE(has_ordered_block);
}

TEST_F(GenerationScenarioTest, CustodyFromBeforeTheLossDoesNotReplaceKeptBlocks) {
  ClusterMember& liar = get_holder(holder_count - 1);
  liar.restart("replay-attestations");
  cluster.run_for(3s);
  store_transfer();
  // The blocks get their proofs, but no vote commits them.
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role == NodeRole::validator) member.host.crash();
    if (member.get_id().role == NodeRole::prover) member.restart();
  }
  cluster.run_for(2s);
  const BlockHeader parent = cluster.get_checker().get_ledger().get_header(cluster.get_finalized_height());
  ASSERT_GT(liar.get_number("available_height"), parent.height);
  ASSERT_GT(liar.get_number("proven_height"), parent.height);
  // The liar keeps running. One restored holder has a later block, which conflicts with those that have custody.
  const OrderedBlockPtr kept_block = restore_with_later_fork(parent, liar);

  View view_floor = derive_view_floor(liar.host.get_runtime().scheduler.get_wall_time_ms());
  while (cluster.get_chain().get_leader(view_floor + 1) != liar.get_id().index) ++view_floor;
  const RecoveryDraft draft = governance.create_draft(
      {.accepted_warnings = {"witnesses_missing", "blocks_conflict"}, .view_floor = view_floor});
  ASSERT_EQ(draft.generation.value().start.kept_tip, kept_block->block->get_key());
  bool has_proposed_old_custody = false;
  cluster.get_network().add_observer([&](const SentMessage& message) {
    if (!is_consensus_message<SignedProposal>(message)) return;
    const auto extension =
        decode_alternative<ConsensusMessage, SignedProposal>(*message.bytes).value().proposal.extension;
    has_proposed_old_custody |= extension && extension->custody.generation == 0;
  });
  ASSERT_TRUE(governance.apply_draft(draft));
  expect_generation(draft);
  EXPECT_TRUE(has_proposed_old_custody);
}

TEST_F(GenerationScenarioTest, BlocksAfterAnUncertifiedOpeningAreKeptWithoutAWarning) {
  cluster.get_workload().submit_opening(0);
  cluster.run_for(300ms);
  const Submission& payment = cluster.get_workload().submit_transfer(1, count_final_accounts(), 1);
  const Submission& unrelated = store_transfer();
  for (uint32_t index = 0; index < holder_count; ++index) backups[index] = get_holder(index).back_up_disk();
  restore_cluster();
  const RecoveryDraft draft = create_draft();
  EXPECT_THAT(governance.list_warnings(draft), ElementsAre("witnesses_missing"));
  ASSERT_TRUE(governance.apply_draft(draft));
  EXPECT_EQ(wait_for_outcome(payment), Outcome::unknown_recipient);
  EXPECT_LE(unrelated.height, draft.get_kept_height());
}

TEST_F(GenerationScenarioTest, KeptAccountIsRetiredAlthoughASecondRestoreLosesTheStart) {
  expect_kept_account_retired(std::nullopt);
}

TEST_F(GenerationScenarioTest, KeptAccountIsRetiredAfterAFutureViewFloor) {
  restore_cluster();
  expect_kept_account_retired(recover_with_future_view_floor() + 100);
}

TEST_F(GenerationScenarioTest, KeptAccountIsRetiredAfterAKeptStartWithAFutureViewFloor) {
  expect_kept_account_retired(start_future_generation_after_backups() + 100, /*delays_start=*/true);
}

TEST_F(GenerationScenarioTest, KeptStartWithAHigherNumberDoesNotReplaceTheNewOne) {
  const View view_floor = start_future_generation_after_backups();
  const AccountId account_id = count_final_accounts();
  restore_after_stored_opening();
  const RecoveryDraft draft = create_draft();
  EXPECT_THAT(governance.list_warnings(draft), ElementsAre("witnesses_missing"));
  ASSERT_TRUE(governance.apply_draft(draft));
  const Submission& payment = cluster.get_workload().submit_transfer(1, account_id, 1);
  cluster.run_for(5s);
  ASSERT_FALSE(payment.record) << "outcome " << get_outcome_name(payment.record.value().outcome);
  EXPECT_EQ(get_holder(0).get_number("generation_pending"), 1);

  ASSERT_TRUE(governance.apply_draft(create_draft(view_floor + 25'000)));
  EXPECT_EQ(wait_for_outcome(payment), Outcome::unknown_recipient);
}

TEST_F(GenerationScenarioTest, AccountOfTheLastFinalBlockIsNotRetiredWithoutAnEarlierRecovery) {
  const AccountId account_id = restore_after_final_opening();
  ASSERT_TRUE(governance.apply_draft(create_draft()));
  EXPECT_EQ(wait_for_outcome(cluster.get_workload().submit_transfer(1, account_id, 1)), Outcome::applied);
}

TEST_F(GenerationScenarioTest, AccountOfTheLastFinalBlockIsNotRetiredAfterAFutureViewFloor) {
  restore_cluster();
  const View view_floor = recover_with_future_view_floor();
  const AccountId account_id = restore_after_final_opening();
  ASSERT_TRUE(governance.apply_draft(create_draft(view_floor + 25'000)));
  const Outcome outcome = wait_for_outcome(cluster.get_workload().submit_transfer(1, account_id, 1));
  expect_known_failure("after a view floor in the future, a restore retires the accounts of the last final block",
                       [&] { EXPECT_EQ(outcome, Outcome::applied); });
}

TEST_F(GenerationScenarioTest, ValidatorThatMissedTheSurveyWithAConflictingLockNeedsASecondRecovery) {
  store_transfer();
  add_later_blocks(0);
  const BlockHeader parent = cluster.get_checker().get_ledger().get_header(cluster.get_finalized_height());
  ClusterMember& locked_validator = cluster.get_member(make_validator_id(0));
  // Only that validator votes for the proposal that commits the transfer's block.
  cluster.schedule_after_message(
      [&](const SentMessage& message) {
        if (!is_consensus_message<SignedProposal>(message)) return false;
        const auto proposal = decode_alternative<ConsensusMessage, SignedProposal>(*message.bytes).value().proposal;
        return proposal.commit_tip.height > parent.height;
      },
      [&] {
        for (const uint32_t index : {1U, 2U, 3U}) cluster.get_member(make_validator_id(index)).host.crash();
      });
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.wait_until("the validator is locked", [&] {
    return locked_validator.read_durable_voting_record().value().locked_block.height > parent.height;
  });
  cluster.get_network().isolate({&locked_validator.host});
  const OrderedBlockPtr kept_block = restore_with_later_fork(parent, locked_validator);
  const DraftRequest request{.accepted_warnings = {"witnesses_missing", "nodes_missing", "blocks_conflict"}};
  const RecoveryDraft first = governance.create_draft(request);
  ASSERT_EQ(first.generation.value().start.kept_tip, kept_block->block->get_key());

  // Every quorum now needs the locked validator.
  cluster.get_member(make_validator_id(3)).host.crash();
  cluster.get_network().heal();
  ASSERT_TRUE(governance.apply_draft(first));
  cluster.run_for(30s);
  expect_known_failure("a validator that missed the survey and is locked on a conflicting block halts the chain",
                       [&] { EXPECT_TRUE(waiting_transfer->record); });

  const RecoveryDraft second = governance.create_draft(request);
  ASSERT_TRUE(governance.apply_draft(second));
  expect_generation(second);
}

TEST_F(GenerationScenarioTest, CustodyDoesNotKeepAPaymentToARetiredAccount) {
  const Submission& payment = store_payment_to_new_account();
  // The holders keep running, because restored ones would have no custody of the payment's block.
  for (ClusterMember& member : cluster.get_members()) {
    if (member.get_id().role != NodeRole::producer) member.restore_disk(DiskBackup());
  }
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  waiting_transfer = &cluster.get_workload().submit_transfer(3, 4, 1);
  expect_finality_halt(2s);
  RecoveryDraft draft = governance.create_draft({.accepted_warnings = {"witnesses_missing"}});
  EXPECT_THAT(governance.list_warnings(draft), ElementsAre("witnesses_missing"));
  // Reports without the certificate of the opening give this start.
  GenerationStart& start = draft.generation.value().start;
  start.kept_tip = {start.generation.lock_height,
                    cluster.get_checker().get_ledger().get_header(start.generation.lock_height).ordering_id};
  start.trusted_height = start.kept_tip.height;
  --start.generation.first_retired_account;
  governance.sign_again(draft);
  for (uint32_t index = 0; index < holder_count; ++index)
    ASSERT_GT(get_holder(index).get_number("available_height"), draft.get_kept_height());
  ASSERT_TRUE(governance.apply_draft(draft));
  EXPECT_EQ(wait_for_outcome(payment), Outcome::unknown_recipient);
}

TEST_F(GenerationScenarioTest, LyingLeaderDoesNotKeepAStoredPaymentToARetiredAccount) {
  const Submission& payment = restore_payment_to_new_account();
  const RecoveryDraft draft =
      governance.create_draft({.accepted_warnings = {"witnesses_missing", "recipient_uncertain"}});
  EXPECT_THAT(governance.list_warnings(draft), ElementsAre("witnesses_missing", "recipient_uncertain"));
  EXPECT_TRUE(has_uncertain_payment(cluster, draft));
  // This leader extends the stored blocks, as if it had missed the start.
  install_first_leader(draft, "ignore-generation");
  ASSERT_TRUE(governance.apply_draft(draft));
  EXPECT_EQ(wait_for_outcome(payment), Outcome::unknown_recipient);
}

TEST_F(GenerationScenarioTest, HoldersRefuseAKeptPaymentToARetiredAccountUnlessItIsTrusted) {
  const Submission& payment = restore_payment_to_new_account();
  DraftRequest request{.accepted_warnings = {"witnesses_missing", "recipient_uncertain", "uncertain_payment_kept"}};
  request.generation_choices.kept_ordering_id =
      review_recovery(governance.create_draft(request), 0).dropped_chains.at(0).tip.ordering_id;
  // A false report of the block's transactions gives this start.
  RecoveryDraft deceived = governance.create_draft(request);
  deceived.generation.value().start.trusted_height = deceived.get_recovery().locked_block.key.height;
  deceived.generation.value().signatures.clear();
  deceived.signed_recovery.signatures.clear();
  for (uint32_t index = 0; index < deceived.chain->membership.governance_threshold; ++index)
    ASSERT_TRUE(deceived.add_signature(cluster.get_plan().get_governance_key(deceived.chain->membership, index)));
  ASSERT_TRUE(governance.apply_draft(deceived));
  cluster.run_for(10s);
  EXPECT_FALSE(payment.record);

  ASSERT_TRUE(governance.apply_draft(governance.create_draft(request)));
  EXPECT_EQ(wait_for_outcome(payment), Outcome::applied);
}

TEST_F(GenerationScenarioTest, LyingLeaderDoesNotPayBeforeTheGeneration) {
  restore_cluster();
  const RecoveryDraft draft = create_draft();
  install_first_leader(draft, "ignore-generation");
  ASSERT_TRUE(governance.apply_draft(draft));
  expect_generation(draft);
}

TEST_F(GenerationScenarioTest, LeaderDoesNotStartTheGenerationOfARehearsal) {
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  cluster.wait_until_ready();
  RecoveryDraft rehearsal =
      governance.create_draft({.accepted_warnings = {"not_halted"}, .generation_choices = {.declares_loss = true}});
  rehearsal.generation.value().start.holder_process_ids = {make_test_hash(1)};
  governance.sign_again(rehearsal);
  // Only the leader takes the start, as if f + 1 holders had sent it.
  ClusterMember& liar = cluster.get_leader();
  const View view = cluster.get_view();
  for (const uint32_t offset : {1U, 2U}) {
    ASSERT_TRUE(liar.host.get_node<Node>().on_message(make_producer_id((liar.get_id().index + offset) % holder_count),
                                                      Channel::ordering,
                                                      encode(OrderingMessage(*rehearsal.generation))));
  }
  ASSERT_EQ(liar.get_number("generation_pending"), 1U);
  cluster.run_for(3s);
  const Submission& transfer = cluster.get_workload().submit_transfer(3, 4, 1);
  cluster.wait_until("the transfer has a receipt", [&] { return transfer.record.has_value(); });
  EXPECT_EQ(cluster.get_checker().get_ledger().get_model().get_registry().get_generation(), 0U);
  EXPECT_GT(cluster.get_view(), view);
}

TEST_F(GenerationScenarioTest, PowerLossOfAllHoldersAfterTheRecoveryKeepsTheInterval) {
  restore_cluster();
  const RecoveryDraft draft = create_draft();
  for (uint32_t index = 0; index < holder_count; ++index)
    get_holder(index).host.settings.sync_duration = {200ms, 200ms};
  // By the first proposal, the validators have synced their new records, and no holder has synced a new block.
  cluster.schedule_after_message(is_consensus_message<SignedProposal>, [&] {
    for (uint32_t index = 0; index < holder_count; ++index) get_holder(index).host.lose_power(PowerLossMode::drop_all);
    for (uint32_t index = 0; index < holder_count; ++index) get_holder(index).restart();
  });
  ASSERT_TRUE(governance.apply_draft(draft));
  expect_generation(draft);
}

TEST_F(GenerationScenarioTest, HolderThatMissedTheRecoveryGetsTheStartFromItsPeers) {
  restore_cluster();
  const RecoveryDraft draft = create_draft();
  ClusterMember& absent_holder = install_first_leader(draft, "");
  absent_holder.host.crash();
  crash_provers();
  ASSERT_TRUE(governance.apply_draft(draft));
  absent_holder.restart();
  cluster.wait_until(
      "the holder has the start", [&] { return absent_holder.get_number("generation_pending") == 1; }, 2s);
  cluster.run_for(3s);
  for (uint32_t index = 0; index < holder_count; ++index) EXPECT_FALSE(get_holder(index).get_status().is_ready);
  for (ClusterMember& member : cluster.get_members()) member.start_if_stopped();
  expect_generation(draft);
}

TEST_F(GenerationScenarioTest, ValidatorsGetNoRecoveryBeforeAReleaseQuorumHasSyncedTheStart) {
  restore_cluster();
  const RecoveryDraft draft = create_draft();
  for (const uint32_t index : {0U, 1U}) get_holder(index).host.crash();
  EXPECT_EQ(get_error_code(governance.apply_draft(draft)), "cluster_unreachable");
  for (const uint32_t index : {0U, 1U}) get_holder(index).restart();
  expect_finality_halt(5s);
  ASSERT_TRUE(governance.apply_draft(draft));
  expect_generation(draft);
}

TEST_F(GenerationScenarioTest, SecondRecoveryReplacesAStartWhoseKeptBlockIsGone) {
  store_transfer();
  const DiskBackup first_backup = backups[stored_holder_index];
  add_later_blocks(stored_holder_index);
  restore_cluster();
  const RecoveryDraft first = create_draft();
  get_holder(stored_holder_index).restore_disk(first_backup);
  get_holder(stored_holder_index).restart();
  ASSERT_TRUE(governance.apply_draft(first));
  cluster.run_for(10s);
  expect_known_failure("a recovery that keeps a block which no holder has leaves the chain halted",
                       [&] { EXPECT_TRUE(waiting_transfer->record); });

  const RecoveryDraft second = create_draft();
  EXPECT_THAT(governance.list_warnings(second), testing::IsEmpty());
  EXPECT_LT(second.get_kept_height(), first.get_kept_height());
  ASSERT_TRUE(governance.apply_draft(second));
  expect_generation(second);
  EXPECT_EQ(get_error_code(governance.apply_draft(first)), "recovery_outdated");
}

TEST_F(GenerationScenarioTest, SecondRecoveryReplacesAStartWhoseSignersAKeptBlockRetires) {
  MembershipDelta delta;
  delta.governance = {{cluster.get_plan().create_key()}, 1};
  cluster.change_membership(delta);
  cluster.run_for(300ms);
  add_later_blocks(stored_holder_index);
  restore_cluster();
  const RecoveryDraft first = create_draft();
  ASSERT_TRUE(governance.apply_draft(first));
  cluster.wait_until("the kept block has ended the epoch", [&] { return cluster.get_final_epoch() == 1; });
  expect_finality_halt(5s);
  EXPECT_FALSE(waiting_transfer->record);

  const RecoveryDraft second = create_draft();
  EXPECT_EQ(second.generation.value().start.generation.lock_height, first.generation->start.generation.lock_height);
  ASSERT_TRUE(governance.apply_draft(second));
  expect_generation(second);
}

}  // namespace
}  // namespace proofledger
