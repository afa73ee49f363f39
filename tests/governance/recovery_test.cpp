#include <gmock/gmock.h>

#include "base/hex.hpp"
#include "chain/epoch_history.hpp"
#include "governance/recovery_review.hpp"
#include "governance/replica_selection.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint64_t wall_time_ms = 1'800'000'000'000;

/// Of six validators, the first four have lost their records, and the others are witnesses.
class RecoveryDraftTest : public testing::Test {
 protected:
  RecoveryDraftTest() {
    for (uint32_t index = 0; index < 4; ++index) {
      states[make_producer_id(index)] = {.highest_certificate = make_certificate(3),
                                         .durable_height = 20,
                                         .holder = {.stored_blocks = {.is_complete = true}}};
      states[make_validator_id(index)] = {.highest_certificate = make_certificate(3), .is_abstaining = true};
      subject.process_ids.push_back(make_test_hash(index));
    }
    std::ranges::sort(subject.process_ids);
    for (const uint32_t index : {4U, 5U}) {
      states[make_validator_id(index)] = {
          .highest_certificate = make_certificate(index), .has_record = true, .view = 2, .last_vote_view = 1};
    }
  }

  QuorumCertificate make_certificate(Height height) const {
    return chain.make_finality_proof(make_test_headers(chain.get_context().genesis_header, height)).certificate;
  }

  Result<RecoveryDraft> create_draft(const std::vector<QuorumCertificate>& certificates = {}) const {
    std::vector<SignedReport> reports;
    reports.reserve(states.size());
    for (const auto& [node, state] : states) {
      reports.push_back(sign_report(chain.get_context(), chain.get_signing_key(node),
                                    {subject.compute_nonce(), node, make_test_hash(node.index), state}));
    }
    return draft_recovery(EpochHistory(chain.get_shared_context()), subject, reports, certificates,
                          derive_view_floor(wall_time_ms), choices);
  }

  std::vector<std::string> list_warnings(uint64_t review_time_ms = wall_time_ms) const {
    std::vector<std::string> codes;
    std::ranges::transform(review_recovery(create_draft().value(), review_time_ms).warnings, std::back_inserter(codes),
                           &ReviewWarning::code);
    return codes;
  }

  /// Returns the error code that a signer gets for a file that `edit_draft` has changed.
  std::string parse_edited_draft(const std::function<void(RecoveryDraft&, HaltRecovery&)>& edit_draft) const {
    RecoveryDraft draft = create_draft().value();
    edit_draft(draft, draft.signed_recovery.recovery);
    return get_error_code(parse_recovery_file(format_recovery_file(draft), chain.get_shared_context()));
  }

  TestChain chain{{.validator_count = 6, .governance_key_count = 3}};
  std::map<NodeId, ConsensusState> states;
  GenerationChoices choices;
  SurveySubject subject{.salt = make_test_hash(99)};
};

TEST_F(RecoveryDraftTest, LockIsTheHighestValidCertificateOfReportsAndReceipts) {
  EXPECT_EQ(create_draft()->get_recovery().lock, make_certificate(5));
  states[make_producer_id(1)].highest_certificate.vote.rank.view = 9;
  EXPECT_EQ(create_draft({make_certificate(2)})->get_recovery().lock, make_certificate(5));
  EXPECT_EQ(create_draft({make_certificate(8)})->get_recovery().lock, make_certificate(8));
}

TEST_F(RecoveryDraftTest, ReceiptAboveTheLockOrOfALaterEpochIsAnError) {
  EXPECT_EQ(get_error_code(create_draft()->check_certificates(std::array{make_certificate(6)})), "recovery_outdated");
  QuorumCertificate certificate = make_certificate(1);
  certificate.vote.epoch = 1;
  EXPECT_EQ(get_error_code(create_draft({certificate})), "recovery_outdated");
}

TEST_F(RecoveryDraftTest, ReportedHeightAboveTheLockOrLaterEpochIsAnError) {
  for (const NodeId node : {make_producer_id(2), make_validator_id(1)}) {
    ConsensusState& state = states[node];
    state.final_height = create_draft()->get_recovery().locked_block.key.height;
    EXPECT_EQ(get_error_code(create_draft()), "ok");
    ++state.final_height;
    EXPECT_EQ(get_error_code(create_draft()), "recovery_outdated");
    state.final_height = 0;
    state.stored_epoch = 1;
    EXPECT_EQ(get_error_code(create_draft()), "recovery_outdated");
    state.stored_epoch = 0;
  }
}

TEST_F(RecoveryDraftTest, SignerDetectsADraftThatContradictsItsReports) {
  EXPECT_EQ(parse_edited_draft([](auto&, auto&) {}), "ok");
  EXPECT_EQ(parse_edited_draft([&](auto&, auto& recovery) { recovery.lock = make_certificate(4); }),
            "recovery_outdated");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { ++recovery.lock.vote.rank.round; }),
            "quorum_signature_invalid");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { recovery.process_ids = {make_test_hash(50)}; }),
            "report_invalid");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { recovery.view_floor = 1; }), "recovery_invalid");
  EXPECT_EQ(parse_edited_draft([](auto&, auto& recovery) { recovery.view_floor = view_floor_max + 1; }),
            "recovery_invalid");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.reports.push_back(draft.reports.back()); }),
            "report_invalid");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.reports[4].report.state.has_record = true; }),
            "report_invalid");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.signed_recovery.signatures.emplace_back(); }),
            "governance_unauthorized");
}

/// The highest certificate commits height 10 and orders up to 15, and the one before orders up to 13.
class ReportedLockTest : public RecoveryDraftTest {
 protected:
  ReportedLockTest() { states[make_producer_id(0)].highest_certificate = make_order_certificate(21, 15); }

  QuorumCertificate make_order_certificate(uint64_t round, Height height) const {
    return chain.make_quorum_certificate({.rank = {1, round},
                                          .tip = {height, {}, keys[height - 10].ordering_id},
                                          .justify_rank = {1, round - 2},
                                          .justify_tip = {10, make_test_hash(11), keys[0].ordering_id}});
  }

  ConsensusState& report_lock(uint32_t validator_index, Height height, Height order_height) {
    ConsensusState& state = states[make_validator_id(validator_index)];
    const auto range = std::span(links).subspan(height - 10, order_height - height);
    state.locked_rank = {1, 22};
    state.locked_block = {keys[height - 10], {range.begin(), range.end()}};
    return state;
  }

  BlockKey find_locked_key() const { return create_draft().value().get_recovery().locked_block.key; }

  std::vector<BlockLink> links = std::vector<BlockLink>(5, make_test_hash(12));
  std::vector<BlockKey> keys = list_linked_keys({10, make_test_hash(10)}, links);
};

TEST_F(ReportedLockTest, HighestBlockThatTheCertificateDoesNotReleaseIsLocked) {
  EXPECT_EQ(find_locked_key(), keys[0]);
  report_lock(3, 14, 15).locked_rank = {1, 21};
  report_lock(4, 12, 15);
  report_lock(5, 11, 15);
  EXPECT_EQ(find_locked_key(), keys[2]);
  EXPECT_THAT(review_recovery(create_draft().value(), wall_time_ms).lock_reporters, ElementsAre("validator-4"));
  EXPECT_EQ(parse_edited_draft([&](auto&, auto& recovery) { recovery.locked_block = {keys[1]}; }), "recovery_invalid");
}

TEST_F(ReportedLockTest, LockOnABlockThatNoHolderListsAsProvableNeedsAcceptance) {
  report_lock(4, 12, 15);
  std::vector<StoredBlock>& blocks = states[make_producer_id(1)].holder.stored_blocks.blocks;
  blocks.push_back({.parent = keys[1], .link = links[1]});
  EXPECT_THAT(list_warnings(), ElementsAre("block_data_missing"));
  states[make_producer_id(2)].holder.stored_blocks.blocks.push_back({.parent = keys[0], .link = links[0]});
  EXPECT_THAT(list_warnings(), IsEmpty());
  blocks.clear();
  EXPECT_THAT(list_warnings(), ElementsAre("block_data_missing"));
}

TEST_F(ReportedLockTest, PreviousCertificateProvesThatABlockIsOrdered) {
  ConsensusState& state = report_lock(4, 12, 13);
  state.previous_certificate = make_order_certificate(19, 13);
  ++state.previous_certificate->vote.rank.round;
  EXPECT_EQ(find_locked_key(), keys[5]);
  state.previous_certificate = make_order_certificate(20, 13);
  EXPECT_EQ(find_locked_key(), keys[2]);
}

TEST_F(ReportedLockTest, InventedBlockDoesNotReplaceAnOrderedOne) {
  report_lock(4, 12, 15);
  report_lock(5, 14, 15).locked_block.key.ordering_id = make_test_hash(13);
  EXPECT_EQ(find_locked_key(), keys[5]);
}

TEST_F(RecoveryDraftTest, WitnessMustHaveLeftEveryViewInWhichOneOfThemVoted) {
  EXPECT_THAT(list_warnings(), IsEmpty());
  states[make_validator_id(4)].view = 3;
  states[make_validator_id(4)].last_vote_view = 2;
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
}

TEST_F(RecoveryDraftTest, MissingNodesMatterOnlyWithoutWitnesses) {
  states.erase(make_producer_id(0));
  EXPECT_THAT(list_warnings(), IsEmpty());
  states.erase(make_validator_id(4));
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "nodes_missing"));
  states.erase(make_validator_id(0));
  EXPECT_THAT(list_warnings(), ElementsAre("quorum_missing", "witnesses_missing", "nodes_missing"));
}

/// No validator is a witness, and the lock is the final block at height 5.
class GenerationDraftTest : public RecoveryDraftTest {
 protected:
  GenerationDraftTest() {
    for (const uint32_t index : {4U, 5U}) states[make_validator_id(index)].has_record = false;
  }

  HolderInventory& get_inventory(uint32_t holder_index) { return states[make_producer_id(holder_index)].holder; }

  /// Reports a child of `parent` on the disk of one holder. `timestamp_ms` also identifies the block.
  BlockKey store_block(uint32_t holder_index, const BlockKey& parent, uint64_t timestamp_ms,
                       uint32_t transaction_count = 1) {
    const BlockLink link = make_test_hash(timestamp_ms);
    get_inventory(holder_index).stored_blocks.blocks.push_back({parent, link, timestamp_ms, transaction_count});
    return compute_child_key(parent, link);
  }

  GenerationStart get_start() const { return create_draft().value().generation.value().start; }

  const BlockReference final_block = make_certificate(5).vote.justify_tip;
  const BlockKey lock = get_block_key(final_block);
};

TEST_F(RecoveryDraftTest, RecoveryWithWitnessesStartsNoGeneration) {
  EXPECT_FALSE(create_draft().value().generation);
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.generation.emplace(); }), "recovery_invalid");
}

TEST_F(RecoveryDraftTest, DeclaredLossStartsAGenerationAboveTheGenesis) {
  choices.declares_loss = true;
  EXPECT_EQ(
      create_draft().value().generation.value().start.generation,
      (Generation{derive_view_floor(wall_time_ms), 0, hash_header(chain.get_context().genesis_header), 0, 0, true}));
  EXPECT_EQ(parse_edited_draft([](auto&, auto&) {}), "ok");
}

TEST_F(GenerationDraftTest, GenerationNamesTheViewFloorAndTheHighestFinalBlock) {
  EXPECT_EQ(get_start().generation, (Generation{derive_view_floor(wall_time_ms), 5, final_block.header_hash,
                                                chain.get_context().genesis.account_count, UINT32_MAX, true}));
  EXPECT_EQ(get_start().kept_tip, lock);

  // This certificate's commit tip is locked, but the lost blocks may have replaced it.
  const BlockReference commit_tip = make_certificate(9).vote.justify_tip;
  states[make_producer_id(0)].highest_certificate = chain.make_quorum_certificate(
      {.rank = {7, 1}, .tip = commit_tip, .justify_rank = {1, 9}, .justify_tip = commit_tip});
  get_inventory(1).finality_certificate = make_certificate(4);
  get_inventory(2).finality_certificate = make_certificate(8);
  ++get_inventory(2).finality_certificate->vote.rank.round;
  EXPECT_EQ(get_start().generation.lock_height, 4U);
  EXPECT_EQ(get_start().kept_tip.height, 9U);
}

TEST_F(GenerationDraftTest, SignerDetectsAGenerationThatContradictsTheReports) {
  const auto parse_edited_start = [&](const std::function<void(GenerationStart&)>& edit_start) {
    return parse_edited_draft([&](auto& draft, auto&) { edit_start(draft.generation->start); });
  };
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.generation.reset(); }), "recovery_invalid");
  EXPECT_EQ(parse_edited_start([](auto& start) { ++start.generation.number; }), "recovery_invalid");
  EXPECT_EQ(parse_edited_start([](auto& start) { ++start.generation.lock_height; }), "recovery_invalid");
  EXPECT_EQ(parse_edited_start([](auto& start) { ++start.kept_tip.height; }), "recovery_invalid");
  EXPECT_EQ(parse_edited_start([](auto& start) { start.placeholder_count = placeholder_count_max + 1; }),
            "recovery_invalid");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { draft.generation->signatures.emplace_back(); }),
            "governance_unauthorized");
}

TEST_F(GenerationDraftTest, OneSigningCoversTheRecoveryAndItsGeneration) {
  RecoveryDraft draft = create_draft().value();
  RecoveryDraft copy = draft;
  ASSERT_TRUE(draft.add_signature(make_test_governance_key(0)));
  ASSERT_TRUE(copy.add_signature(make_test_governance_key(2)));
  const ChainContext& context = chain.get_context();
  EXPECT_FALSE(verify_generation_start(context.chain_id, context.membership, *draft.generation));
  ASSERT_TRUE(
      draft.merge_signatures(parse_recovery_file(format_recovery_file(copy), chain.get_shared_context()).value()));
  EXPECT_TRUE(verify_signed_recovery(context, draft.signed_recovery));
  EXPECT_TRUE(verify_generation_start(context.chain_id, context.membership, *draft.generation));

  choices.placeholder_count = 7;
  EXPECT_EQ(get_error_code(draft.merge_signatures(create_draft().value())), "recovery_mismatch");
}

TEST_F(GenerationDraftTest, KeptChainJoinsTheBlocksOfSeveralHoldersAndEndsAtAGap) {
  const BlockKey first = store_block(0, lock, 100);
  const BlockKey second = store_block(3, first, 101);
  store_block(3, compute_child_key(second, make_test_hash(102)), 103);
  store_block(1, {5, make_test_hash(104)}, 105);
  EXPECT_EQ(get_start().kept_tip, second);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
  const RecoveryReview review = review_recovery(create_draft().value(), wall_time_ms);
  EXPECT_EQ(review.kept_chain->transaction_count, 2U);
  EXPECT_THAT(review.kept_chain->holders, ElementsAre(make_producer_id(3)));
}

TEST_F(GenerationDraftTest, ConflictNamesBothChainsAndKeepsTheNewerUnlessOneIsChosen) {
  const BlockKey longer = store_block(0, store_block(0, lock, 100), 101);
  const BlockKey newer = store_block(1, lock, 200);
  EXPECT_EQ(get_start().kept_tip, newer);
  ASSERT_THAT(list_warnings(), ElementsAre("witnesses_missing", "blocks_conflict"));
  EXPECT_THAT(
      review_recovery(create_draft().value(), wall_time_ms).warnings.back().message,
      HasSubstr(fmt::format("keeps the chain to {} at height 6 (1 transactions from height 6; on producer-1), "
                            "and drops the chain to {} at height 7 (2 transactions from height 6; on producer-0)",
                            format_hex(newer.ordering_id), format_hex(longer.ordering_id))));
  for (const BlockKey& key : {longer, lock}) {
    choices.kept_ordering_id = key.ordering_id;
    EXPECT_EQ(get_start().kept_tip, key);
    EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "blocks_conflict"));
  }
  choices.kept_ordering_id = make_test_hash(1);
  EXPECT_EQ(get_error_code(create_draft()), "recovery_invalid");
}

TEST_F(GenerationDraftTest, ForkWithoutTransactionsIsNoConflict) {
  store_block(0, lock, 100, /*transaction_count=*/0);
  store_block(1, lock, 200);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
}

TEST_F(GenerationDraftTest, HolderThatHasNotListedItsBlocksIsAWarning) {
  get_inventory(2).stored_blocks.is_complete = false;
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "blocks_unlisted"));
}

class ReplicaSelectionTest : public GenerationDraftTest {
 protected:
  ReplicaSelectionTest() {
    for (uint32_t index = 0; index < 4; ++index) get_inventory(index).replicas = {.is_importing = true};
  }

  /// Returns the header hash of the chain, which `view` determines.
  Hash report_chain(uint32_t holder_index, View view, Height height, bool is_conflicting = false) {
    const Vote tip{.rank = {view, 1}, .justify_tip = {.height = height, .header_hash = make_test_hash(view)}};
    get_inventory(holder_index).replicas.chains.push_back({tip, !is_conflicting, is_conflicting});
    return tip.justify_tip.header_hash;
  }

  std::optional<Hash> select_tip(const std::vector<StoredTip>& tips = {}) const {
    return select_import_tip(chain.get_context().membership, create_draft().value().reports, tips);
  }
};

TEST_F(ReplicaSelectionTest, SelectsTheLatestViewThatNoHolderRulesOut) {
  const Hash earlier_tip = report_chain(0, /*view=*/1, /*height=*/90);
  const Hash later_tip = report_chain(1, /*view=*/7, /*height=*/30);
  EXPECT_EQ(select_tip(), later_tip);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
  report_chain(2, /*view=*/7, /*height=*/30, /*is_conflicting=*/true);
  EXPECT_EQ(select_tip(), earlier_tip);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "replica_conflict"));
}

TEST_F(ReplicaSelectionTest, WaitsForAReleaseQuorum) {
  const Hash tip = report_chain(0, /*view=*/1, /*height=*/30);
  get_inventory(1).replicas.awaits_tip = true;
  EXPECT_EQ(select_tip(), tip);
  states.erase(make_producer_id(2));
  EXPECT_EQ(select_tip(), std::nullopt);
}

TEST_F(ReplicaSelectionTest, WaitsForEachReplicaThatTheDrafterKnows) {
  const std::vector<StoredTip> tips{{.node_name = "replica-1", .is_replica = true, .header_height = 30}};
  report_chain(0, /*view=*/1, /*height=*/90);
  EXPECT_EQ(select_tip(tips), std::nullopt);
  EXPECT_EQ(get_error_code(check_replicas_reported(create_draft().value().reports, tips)), "recovery_outdated");
  const Hash later_tip = report_chain(3, /*view=*/7, /*height=*/30);
  EXPECT_EQ(select_tip(tips), later_tip);
}

TEST_F(GenerationDraftTest, GenerationRetiresTheAccountsAboveTheFinalStateOfOverAThirdOfTheHolders) {
  for (uint32_t index = 0; index < 4; ++index) get_inventory(index).account_count = index < 2 ? 5000 : 4000;
  EXPECT_EQ(get_start().generation.first_retired_account, 5000U);
  EXPECT_EQ(get_start().generation.retired_account_count, UINT32_MAX);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { ++draft.generation->start.generation.first_retired_account; }),
            "recovery_invalid");

  get_inventory(3).account_count = 9000;
  EXPECT_EQ(get_start().generation.first_retired_account, 5000U);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "state_outdated"));
}

TEST_F(GenerationDraftTest, GenerationRetiresKeptAccountsUnlessOverAThirdOfTheHoldersKnowThemAsCertain) {
  for (uint32_t index = 0; index < 4; ++index) get_inventory(index).account_count = 5000;
  get_inventory(0).stored_blocks.kept_account_count = UINT32_MAX;
  EXPECT_EQ(get_start().generation.first_retired_account, 5000U);
  for (const uint32_t index : {1U, 2U}) get_inventory(index).stored_blocks.kept_account_count = 7;
  EXPECT_EQ(get_start().generation.first_retired_account, 4993U);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
  EXPECT_EQ(parse_edited_draft([](auto&, auto&) {}), "ok");
}

/// The holders' final state has 5,000 accounts. Holder 0 stores an opening, a payment, and one more block.
class UncertainRecipientTest : public GenerationDraftTest {
 protected:
  UncertainRecipientTest() {
    for (uint32_t index = 0; index < 4; ++index) {
      get_inventory(index).state_height = lock.height;
      get_inventory(index).account_count = get_inventory(index).stored_blocks.account_count = 5000;
    }
    blocks[0].added_account_count = 1;
    blocks[1].first_new_target = 5000;
  }

  const BlockKey opening = store_block(0, lock, 1);
  const BlockKey tip = store_block(0, store_block(0, opening, 2), 3);
  std::vector<StoredBlock>& blocks = get_inventory(0).stored_blocks.blocks;
};

TEST_F(UncertainRecipientTest, KeptChainEndsBeforeAPaymentToARetiredAccount) {
  EXPECT_EQ(get_start().kept_tip, opening);
  EXPECT_EQ(get_start().trusted_height, lock.height);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "recipient_uncertain"));
  EXPECT_EQ(parse_edited_draft([](auto&, auto&) {}), "ok");
  EXPECT_EQ(parse_edited_draft([](auto& draft, auto&) { ++draft.generation->start.trusted_height; }),
            "recovery_invalid");

  choices.kept_ordering_id = tip.ordering_id;
  EXPECT_EQ(get_start().trusted_height, tip.height);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "uncertain_payment_kept"));
}

TEST_F(UncertainRecipientTest, PaymentToAnIdThatNoEarlierBlockOpenedIsKept) {
  blocks[1].first_new_target = 5001;
  blocks[2].added_account_count = 1;
  EXPECT_EQ(get_start().kept_tip, tip);
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
}

TEST_F(UncertainRecipientTest, UnreportedOpeningsAndTargetsCountAsUncertain) {
  blocks[0].added_account_count = 0;
  EXPECT_EQ(get_start().kept_tip, tip);
  for (uint32_t index = 0; index < 4; ++index) --get_inventory(index).state_height;
  EXPECT_EQ(get_start().kept_tip, opening);
  ++get_inventory(0).stored_blocks.account_count;
  EXPECT_EQ(get_start().kept_tip, lock);
}

TEST_F(GenerationDraftTest, DraftWarnsWhileTheHoldersReplayFinalBlocks) {
  get_inventory(0).finality_certificate = make_certificate(5);
  get_inventory(1).state_height = 5;
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing", "state_outdated"));
  get_inventory(2).state_height = 5;
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));

  // The holder has replayed its blocks, and they open no account.
  get_inventory(1).state_height = get_inventory(2).state_height = 0;
  get_inventory(0).state_height = 5;
  EXPECT_THAT(list_warnings(), ElementsAre("witnesses_missing"));
}

TEST_F(GenerationDraftTest, RecoveryOfARunningChainRetiresNoAccount) {
  for (uint32_t index = 1; index < 4; ++index) states[make_validator_id(index)].is_abstaining = false;
  subject.process_ids = {make_test_hash(0)};
  EXPECT_EQ(get_start().generation.retired_account_count, 0U);
  EXPECT_TRUE(get_start().generation.keeps_certificates);
}

TEST_F(GenerationDraftTest, HighestAccountIdIsCoveredFromTheSmallestReportedState) {
  for (uint32_t index = 0; index < 4; ++index) get_inventory(index).account_count = 5000 + index;
  choices = {.placeholder_count = 10, .highest_account_id = 4999};
  EXPECT_EQ(get_start().placeholder_count, 10U);
  choices.highest_account_id = 5999;
  EXPECT_EQ(get_start().placeholder_count, 1000U);
  choices.highest_account_id = 5000 + placeholder_count_max;
  EXPECT_EQ(get_error_code(create_draft()), "recovery_invalid");
}

TEST_F(GenerationDraftTest, EachRestoreSuspendsOpeningsUnlessItHasTheHighestAccountId) {
  EXPECT_TRUE(get_start().generation.suspends_openings);
  choices.highest_account_id = 5000;
  RecoveryDraft first = create_draft().value();
  EXPECT_FALSE(first.generation->start.generation.suspends_openings);

  // The restored disks have the first start, whose range the lost blocks may have passed.
  for (const uint32_t index : {0U, 1U}) ASSERT_TRUE(first.add_signature(make_test_governance_key(index)));
  get_inventory(3).pending_start = first.generation;
  choices = {};
  EXPECT_TRUE(get_start().generation.suspends_openings);
}

TEST_F(RecoveryDraftTest, HighestAccountIdStartsAGenerationOnlyIfOpeningsAreSuspended) {
  choices.highest_account_id = 5000;
  EXPECT_FALSE(create_draft().value().generation);
  states[make_producer_id(0)].holder.are_openings_suspended = true;
  EXPECT_EQ(create_draft().value().generation.value().start.generation,
            (Generation{derive_view_floor(wall_time_ms), 5, make_certificate(5).vote.justify_tip.header_hash}));
  choices = {};
  EXPECT_FALSE(create_draft().value().generation);
}

TEST_F(GenerationDraftTest, RecoveryWithWitnessesDeclaresTheLossOfAPendingGeneration) {
  choices.placeholder_count = 5'000'000;
  RecoveryDraft first = create_draft().value();
  for (const uint32_t index : {0U, 1U}) ASSERT_TRUE(first.add_signature(make_test_governance_key(index)));
  choices = {};
  get_inventory(3).pending_start = first.generation;
  for (const uint32_t index : {4U, 5U}) states[make_validator_id(index)].has_record = true;
  states[make_producer_id(0)].highest_certificate = make_certificate(8);
  EXPECT_THAT(list_warnings(), IsEmpty());
  EXPECT_EQ(get_start().generation.lock_height, 5U);
  EXPECT_EQ(get_start().placeholder_count, 5'000'000U);
  EXPECT_FALSE(get_start().generation.suspends_openings);
  EXPECT_EQ(get_start().generation.retired_account_count, UINT32_MAX);
  EXPECT_EQ(get_start().kept_tip.height, 8U);

  get_inventory(0).finalized_generation = first.generation->start.generation.number;
  EXPECT_FALSE(create_draft().value().generation);
}

TEST_F(RecoveryDraftTest, PendingStartWithoutValidSignaturesNeedsOverAThirdOfTheHolders) {
  const StartGeneration pending{.start = {.generation = {.number = 1, .lock_height = 2}}};
  states[make_producer_id(0)].holder.pending_start = pending;
  EXPECT_FALSE(create_draft().value().generation);
  states[make_producer_id(1)].holder.pending_start = pending;
  EXPECT_EQ(create_draft().value().generation.value().start.generation.lock_height, 2U);
}

TEST_F(RecoveryDraftTest, RecoveryReplacesNoReleaseQuorum) {
  states.erase(make_producer_id(0));
  states.erase(make_producer_id(1));
  EXPECT_THAT(list_warnings(), ElementsAre("quorum_missing"));
}

TEST_F(RecoveryDraftTest, ViewFloorIsComparedWithTheReportsAndTheSignersClock) {
  constexpr uint64_t day_ms = 86'400'000;
  EXPECT_THAT(list_warnings(wall_time_ms + 6 * day_ms), IsEmpty());
  EXPECT_THAT(list_warnings(wall_time_ms + 8 * day_ms), ElementsAre("view_floor_unexpected"));
  EXPECT_THAT(list_warnings(wall_time_ms - day_ms), ElementsAre("view_floor_unexpected"));
  states[make_validator_id(4)].view = derive_view_floor(wall_time_ms);
  EXPECT_THAT(list_warnings(), ElementsAre("view_floor_unexpected"));
}

TEST_F(RecoveryDraftTest, OnlyHoldersAndGovernanceMaySignASurvey) {
  const auto verify_signer = [&](const SigningKey& key) {
    return get_error_code(verify_survey(chain.get_context(), sign_survey(chain.get_context(), key, 1, {})));
  };
  EXPECT_EQ(verify_signer(make_test_governance_key(2)), "ok");
  EXPECT_EQ(verify_signer(chain.get_signing_key(make_producer_id(3))), "ok");
  EXPECT_EQ(verify_signer(chain.get_signing_key(make_validator_id(0))), "survey_unauthorized");
}

}  // namespace
}  // namespace proofledger
