"""The safety rules, the source substitution that removes each one, and the tests that must then fail."""

from typing import NamedTuple


class Test(NamedTuple):
    program: str
    # SUITE.NAME, or for the program proofledger-simulate a range of seeds.
    name: str


class Mutation(NamedTuple):
    name: str
    path: str
    # Must occur exactly once in the file.
    original: str
    replacement: str
    tests: list[Test]


SEEDS = Test("proofledger-simulate", "1..24")
ADVERSARY = Test("simulation_tests", "ReactiveAdversaryTest.LeakedProvingKeyAndAllProducersCauseNoFork")


def make_scenario(name):
    return Test("simulation_tests", name)


def make_rule_test(name):
    return Test("consensus_tests", f"VotingRulesTest.{name}")


def make_delta_test(name):
    return Test("chain_tests", f"MembershipDeltaTest.{name}")


def make_change_test(name):
    return Test("ledger_tests", f"MembershipChangeTest.{name}")


def make_registry_test(name):
    return Test("ledger_tests", f"RegistryTest.{name}")


def make_atomic_test(name):
    return Test("ledger_tests", f"AtomicTransferTest.{name}")


def make_handover_test(name):
    return Test("chain_tests", f"HandoverTest.{name}")


def disable_check(name, path, call, tests):
    """Returns a mutation that ignores the Status that `call` returns."""
    return Mutation(name, path, f"PROOFLEDGER_RETURN_IF_ERROR({call});", f"std::ignore = {call};", tests)


def disable_condition(name, path, condition, tests):
    """Returns a mutation that makes `condition` false."""
    return Mutation(name, path, condition, f"(({condition}) && false)", tests)


def unbind_field(value, field, path, test):
    """Returns a mutation that clears `field` of the variable `value` before it is hashed."""
    call = f'hash_values(HashDomain("proofledger {value}"), {value})'
    replacement = f"[{value} = {value}]() mutable {{ {value}.{field} = {{}}; return {call}; }}()"
    return Mutation(f"{value}.{field}", path, call, replacement, [test])


HEADER_FIELDS = ["epoch", "height", "timestamp_ms", "transaction_count", "outcome_count", "parent_hash", "ordering_id",
                 "state_root", "outcome_root", "next_membership_hash"]
CONTEXT_FIELDS = ["chain_id", "program_version", "proof_profile_hash", "epoch", "membership_hash", "supply_hash"]
CHECKPOINT_FIELDS = ["sealed_block", "transaction_index", "state_root", "open_ordering_id", "progress_hash",
                     "next_membership_hash"]
STATEMENT_FIELDS = [f"context.{field}" for field in CONTEXT_FIELDS] + [
    f"{checkpoint}.{field}" for checkpoint in ("begin", "end") for field in CHECKPOINT_FIELDS]

TRANSITION = "src/state_machine/ledger/transition.cpp"
TRANSACTION = "src/state_machine/ledger/transaction.cpp"
EXTENSION = "src/light_node/proof/extension.cpp"
DELTA = "src/light_node/chain/membership_delta.cpp"
HISTORY = "src/light_node/chain/epoch_history.cpp"
RULES = "src/light_node/consensus/voting_rules.cpp"
OTHER_STATEMENT_TEST = Test("proof_tests", "ProofTest.ValidProofOfAnyOtherStatementDoesNotProveTheExtension")

MUTATIONS = [
    Mutation("join_endorsement", "src/light_node/validator/voter.cpp", "is_needed && is_endorsed", "is_needed",
             [make_scenario("RollbackTest.RolledBackSiteWaitsForTheHoldersOfTheUnreachableOne")]),
    disable_check("endorsement_signature", "src/light_node/consensus/join_endorsement.cpp",
                  "verify_join_endorsement(chain, join_digest, endorsement)",
                  [Test("consensus_tests", "JoinEndorsementTest.NeedsDistinctHoldersThatSignedTheJoinAndTheirState")]),
    disable_condition("endorsed_base", "src/light_node/consensus/producer_engine.cpp",
                      "has_state_above_base(pending->request.join)",
                      [Test("validator_tests", "RestartTest.HoldersEndorseNoJoinBelowTheirCertificates")]),
    Mutation("repeated_view", "src/light_node/consensus/producer_engine.cpp",
             "if (acknowledger_.get_view() >= join.view) return true;", "",
             [Test("validator_tests", "ViewChangeTest.HolderEndorsesNoSecondStartOfAnAcknowledgedView")]),
    Mutation("unendorsed_retry", "src/light_node/consensus/producer_engine.cpp", "&& !has_opening_failed",
             "&& (has_opening_failed || true)",
             [Test("validator_tests",
                   "SevenProducerRestartTest.RunningValidatorsNeedNoEndorsementQuorumOfAcknowledgements")]),
    Mutation("unreadable_start_id", "src/light_node/consensus/start_id.cpp",
             "read_value_file<StoredIds>(file_system, path, {start_id_format, options.chain_id});",
             "[&]() -> Result<StoredIds> { try { return read_value_file<StoredIds>(file_system, path, "
             "{start_id_format, options.chain_id}); } catch (const IoError&) { return StoredIds{}; } }();",
             [Test("consensus_tests", "FallbackStartIdTest.TransientReadErrorFailsTheStartAndKeepsTheRecord")]),
    disable_condition("unreadable_record_is_empty", "src/light_node/consensus/voting_record.cpp",
                      "read_error && !loaded_record_ && !restored_record_",
                      [Test("consensus_tests", "StartIdTest.UnreadableCopyBesideACorruptOneIsNoEmptyDisk")]),
    Mutation("replayed_release", RULES, "record_.view >= recovery.view_floor || ", "",
             [make_rule_test("RecoveryReleasesOnlyALostBlockOfAnEarlierRecord")]),
    Mutation("lock_without_proof", "src/light_node/consensus/producer_engine.cpp",
             "follower_.get_lock_proofs().list_blocks()", "list_inherited_tips()",
             [make_scenario("RefusedRemovalTest.MissingVotesDoNotLiftTheGuard"),
              make_scenario("RefusedRemovalTest.StalledDiskDoesNotLiftTheGuard"),
              make_scenario("ArchiveRemovalTest.RemovalStaysRefusedThroughViewsWithoutAReleaseQuorum"),
              make_scenario("ForgedTimeTest.FailedViewsAdmitNoBackdatedBlock"),
              make_scenario("ForgedTimeTest.FailedViewsAdmitNoBlockFromTheFuture"),
              make_scenario("RulesVersionTest.FailedViewsAdmitNoNewBlockOfVersion1")]),
    Mutation("lock_proof_links", "src/light_node/chain/lock_proof.cpp",
             " || list_linked_keys(key, links).back() != order_tip", "",
             [Test("validator_tests", "LockProofTest.LinksMustEndAtTheOrderTip")]),
    Mutation("lock_proof_signatures", "src/light_node/chain/lock_proof.cpp",
             "verify_custody_certificate(chain, {order_tip, proof.attestations})",
             "check_custody_policy(chain.membership, proof.attestations)",
             [Test("validator_tests", "LockProofTest.AttestationsMustCertifyTheOrderTip")]),
    Mutation("base_adoption", RULES, "lock_block(get_commit_tip(base.vote), base.vote.rank, {});", "",
             [make_rule_test("EndorsedBaseBindsLaterViews")]),
    disable_condition("unused_record", RULES, "is_record_unused_ && is_abstaining_",
                      [make_scenario("RollbackTest.NewRecordsCountAsEmptyDisks")]),
    disable_condition("superseded_directory", "src/light_node/consensus/voting_record.cpp",
                      "!start_id_->is_directory_current()",
                      [Test("consensus_tests", "StartIdTest.SupersededDirectoryHasNoRecordUntilItIsWritten")]),
    Mutation("certificate_copy", "src/light_node/storage/header_store.cpp",
             "initial_finality_.merge_copy(finality_copy_->get_value());", "",
             [Test("storage_tests", "FinalityCopyTest.OutlivesTheHeaderStore")]),
    Mutation("certificate_copy_sync", "src/light_node/storage/header_store.cpp",
             "if (finality_copy_) operations.emplace_back(", "if (false) operations.emplace_back(",
             [Test("storage_tests", "FinalityCopyTest.OutlivesTheHeaderStore")]),
    Mutation("pruning_across_handover", "src/full_node/recovery/history_pruner.cpp",
             "get_pruned_height() || is_membership_changing()", "get_pruned_height()",
             [make_scenario("RetentionTest.CustodyCheckFromBeforeAHandoverPrunesNothing")]),
    Mutation("fetched_certificate_check", "src/full_node/recovery/certificate_exchange.cpp",
             " || !verify_finality_proof(*chain, {{*header}, certificate})", "",
             [make_scenario("ReplacedDiskTest.ForgedCertificatesAreNotStoredAndTheScrubFindsTheMissingOnes")]),
    Mutation("certificate_sync", "src/full_node/availability/release_tracker.cpp", "syncs_.get_quorum_height()",
             "finality_.height", [make_scenario("RollbackTest.BlockThatFinalizesDuringADiskStallIsNotReleased")]),
    disable_condition("handover_sync", "src/light_node/consensus/producer_consensus.cpp",
                      "!is_end_of_epoch_synced(header)",
                      [make_scenario("HandoverDeliveryTest.RemovedMembersDeliverTheHandoverThatOnlyTheyHave")]),
    disable_condition("acknowledgement", "src/light_node/consensus/follower.cpp", "!listener_.is_acknowledged(*entry)",
                      [make_scenario("RollbackTest.UnreleasedFinalBlockIsKept")]),
    Mutation("opening_quorum", "src/light_node/consensus/acknowledgement_table.cpp",
             "has_endorsement_quorum(membership_, endorsements)", "true",
             [Test("consensus_tests",
                   "AcknowledgementTableTest.RestartedHoldersOpenAnEndorsedViewOnlyAsAnEndorsementQuorum")]),
    Mutation("repeated_endorsement", RULES, "awaits_first_certificate_ = true;", "",
             [make_rule_test("ViewWithoutACertificateLeavesTheNextOneToAnotherEndorsement")]),
    disable_check("view_report", "src/light_node/consensus/follower_messages.cpp",
                  "verify_view_requests(context_.chain, view, report.view_requests)",
                  [make_scenario("ValidatorReconnectionTest.ReportedViewNeedsEnoughRequestsAndCountsOnce")]),
    disable_check("proof-check", EXTENSION, "verifier.verify(proof)",
                  [make_scenario("ByzantineTest.NothingFinalizesWhileAllProducersForge")]),
    disable_check("custody-check", EXTENSION, "verify_custody_certificate(chain, extension.custody)",
                  [make_scenario("ByzantineTest.WithholdingLeaderGetsNoVoteAndIsReplaced")]),
    Mutation("attestation-reset", "src/full_node/producer/ordering_service.cpp",
             "custody_.forget_attestations(peer_index);", "",
             [make_scenario("StaleAttestationTest.AttestedOrderTipOfRestartedSignersGetsNoVote")]),
    disable_check("lock", RULES, "check_extends_lock(vote, evidence)",
                  [make_rule_test("LockedHeaderIsReleasedOnlyByALaterCertificate"), ADVERSARY]),
    disable_check("join-lock", RULES, "check_base_reaches_lock(join)",
                  [make_rule_test("JoinBaseReachesTheLockAndPrecedesTheView"),
                   make_scenario("IncidentTest.LaggingLeaderCannotStartBelowTheValidatorsLocks"), SEEDS]),
    disable_check("order", RULES, "check_order(proposal)", [make_rule_test("VoteLocksOnlyWhatItsJustifyOrders")]),
    disable_condition("order-tip-custody", RULES, "vote.justify_tip != get_commit_tip(justify)",
                      [make_rule_test("EveryBlockAfterTheJustifyIsVerified")]),
    Mutation("vote-fsync", "src/light_node/consensus/voting_record.cpp", "slot_size, bytes);\n  file_->sync();",
             "slot_size, bytes);",
             [make_scenario("IncidentTest.PowerLossOfEveryValidatorDirectlyAfterItsVoteKeepsTheVote"), SEEDS]),
    disable_condition("restored-sequence", "src/light_node/consensus/voting_record.cpp",
                      "slots[index].get_sequence() < marker_.get_sequence()",
                      [Test("consensus_tests", "RestoredRecordTest.CopyOverTheExistingFilesIsIgnored")]),
    disable_condition("restored-identity", "src/light_node/consensus/voting_record.cpp",
                      "payload->marker_identity != marker_.get_identity()",
                      [Test("validator_tests", "RestartTest.RestoredCopiesAndALaggingValidatorStartNoView")]),
    Mutation("block-fsync", "src/full_node/history/block_segment.cpp", "block_log_.sync();", "",
             [make_scenario("LoadTest.SingleTransferGetsReceipt")]),
    Mutation("validator-restart-rule", RULES, "genesis_certificate}) {}",
             "genesis_certificate}) { is_abstaining_ = false; }",
             [make_rule_test("RestartedValidatorAbstains"),
              make_scenario("IncidentTest.OldDiskRestoredMidRoundSignsNothingTwice"),
              make_scenario("IncidentTest.OldDiskRestoredDuringHaltSignsNothingTwice"), SEEDS]),
    Mutation("holder-restart-rule", "src/full_node/availability/custody_tracker.cpp",
             "if (is_attesting_) attest", "attest",
             [Test("availability_tests", "CustodyTrackerTest.AttestsNothingBeforeItsChallengeIsCovered"), SEEDS]),
    Mutation("answer-restart-rule", "src/full_node/producer/producer_node.hpp", "bool is_ready() const override {",
             "bool is_ready() const override { if (!catch_up_height_) return true;", [SEEDS]),
    Mutation("read-grants", "src/full_node/availability/freshness_monitor.cpp",
             "report->granted_heights[index] <= height", "true",
             [Test("availability_tests", "FreshnessMonitorTest.ReadAwaitsTheHeightThatASilentHolderWasGranted")]),
    Mutation("read-deferred-probe", "src/full_node/availability/freshness_monitor.cpp",
             "probe.required_height <= heights_.finalized", "true",
             [make_scenario("CurrentReadTest.ReadsAwaitSlowSyncsOfFinalityCertificates")]),
    Mutation("read-release-quorum", "src/full_node/producer/producer_node.cpp",
             "next->height > ordering_.get_releases().get_released_height()", "false",
             [make_scenario("CurrentReadTest.ProducerReleasesNoBlockWithoutAQuorumOfGrants")]),
    Mutation("read-ended-epoch", "src/full_node/availability/freshness_monitor.cpp",
             "report.change_height <= heights_.finalized", "true",
             [make_scenario("CurrentReadTest.LaggingHoldersOfAnEndedEpochDoNotConfirmEachOther")]),
    Mutation("handover-signers", EXTENSION, "count_handover_signers_min(chain, last)", "1",
             [Test("proof_tests", "HandoverCustodyTest.LastBlockOfAnEpochNeedsAReleaseQuorumOfSigners")]),
    disable_condition("nonce-check", "src/state_machine/ledger/transition.cpp",
                      "nonce_table.is_any_nonce_used(sender, {transaction.nonce, transaction.nonce})",
                      [Test("ledger_tests", "ExecutorTest.RecognizesAResubmissionAfterExpiryAndKeyRotation"), SEEDS]),
    disable_condition("witness-nonces", "src/state_machine/ledger/segment.cpp",
                      "!state.are_nonces_revealed(transaction)",
                      [Test("ledger_tests", "TreeAccountTest.AWitnessMustRevealTheNoncesOfItsTransactions")]),
    Mutation("quorum-threshold", "src/light_node/chain/chain_context.cpp", "is_stake_quorum(stake, total_stake)",
             "stake >= 2 * total_stake / 3",
             [Test("chain_tests", "QuorumTest.ExactlyTwoThirdsIsNotAQuorum"),
              make_scenario("StakePartitionTest.ExactlyTwoThirdsIsNoQuorum")]),
    Mutation("holder-challenge-broadcast", "src/light_node/consensus/restart_tracker.cpp",
             "context_.links.send_to_upstreams(",
             "else context_.links.send_to_upstreams(",
             [make_scenario("IncidentTest.RestartedHoldersCommitLockedBlocksThatHaveNoCertificate")]),
    Mutation("overdue-challenges", "src/light_node/consensus/challenge_monitor.cpp",
             "slot.challenge != Hash() &&", "false &&",
             [make_scenario("ChallengeOmissionTest.LeaderThatLeavesValidatorOutIsReplaced")]),
    Mutation("overdue-quota-exemption", "src/light_node/overlay/challenge_router.cpp",
             "if (!challenges.empty()) overdue",
             "if (false) overdue",
             [make_scenario("ChallengeOmissionTest.OverdueChallengeIsCoveredWithoutViewChangeWhenReportsAreDropped")]),
    disable_check("extends-last-vote", RULES, "check_extends_last_vote(vote, list_ordered_keys(proposal), evidence)",
                  [make_rule_test("TipExtendsTheLastVoteOfTheView")]),
    disable_check("extends-justify", RULES, "check_extends_justify(vote, justify.vote, evidence)",
                  [make_rule_test("TipExtendsTheJustify")]),
    disable_check("one-vote-per-rank", RULES, "check_rank_above_last_vote(vote)", [make_rule_test("RankIsUsedOnce")]),
    disable_check("no-vote-below-joined-view", RULES, "check_view_not_left(vote.rank.view)",
                  [make_rule_test("JoinEndsLowerViews")]),
    disable_condition("proof-context", "src/light_node/proof/stand_in.cpp", "proof.statement.context != context_",
                      [OTHER_STATEMENT_TEST]),
    disable_condition("proof-begin", EXTENSION, "proof.statement.begin != covered", [OTHER_STATEMENT_TEST]),
    disable_condition("proof-end", EXTENSION,
                      "covered != make_boundary_checkpoint(extension.headers[end_height - parent.height - 1])",
                      [OTHER_STATEMENT_TEST]),
    disable_condition("custody-block", EXTENSION, "certified != expected",
                      [Test("proof_tests", "ProofTest.CustodyMustCertifyTheLastHeader")]),
    disable_condition("governance-check", "src/state_machine/ledger/transition.cpp",
                      "!verify_governance_signatures(context.chain_id, *context.membership, change)",
                      [make_change_test("ChangeWithoutGovernanceOrWithInvalidDeltaIsSkipped")]),
    disable_condition("governance-signature", DELTA,
                      "!verify_signature(membership.governance_keys[key_index], claim.bytes, signature)",
                      [make_delta_test("SignaturesBindChainEpochAndDelta")]),
    disable_condition("governance-threshold", DELTA, "signatures.size() < membership.governance_threshold",
                      [make_delta_test("NeedsThresholdOfDistinctGovernanceKeys")]),
    disable_condition("governance-distinct-keys", DELTA, "key_index <= signatures[offset - 1].key_index",
                      [make_delta_test("NeedsThresholdOfDistinctGovernanceKeys")]),
    disable_condition("governance-epoch", DELTA, "delta.epoch != membership.epoch",
                      [make_delta_test("SignaturesBindChainEpochAndDelta")]),
    disable_check("proof-of-possession", DELTA, "verify_voting_key(*update->member, update->index)",
                  [make_delta_test("NewVotingKeyNeedsProofOfPossession")]),
    disable_condition("witness-membership", "src/state_machine/ledger/segment.cpp",
                      "witness.next_membership_hash != witness.parent_header.next_membership_hash",
                      [make_change_test("WitnessCannotClaimAChange")]),
    Mutation("one-change-per-epoch", "src/state_machine/ledger/segment.cpp",
             "progress.next_membership_hash == chain.membership_hash",
             "true", [make_change_test("FirstChangeOfABlockAppliesAndTheProofBindsIt")]),
    disable_condition("cosigner-key", TRANSITION, "cosigner->key != cosignature.public_key",
                      [make_atomic_test("NeedsTheKeyOfEveryDebitedAccount")]),
    Mutation("cosigner-list", TRANSITION, "empty() && has_required_cosigners(transaction)", "empty()",
             [make_atomic_test("NeedsTheKeyOfEveryDebitedAccount")]),
    Mutation("cosigner-of-redemption", TRANSITION, "return has_required_cosigners(transaction)", "return true",
             [make_registry_test("RedemptionNeedsTheHoldersCosignature")]),
    disable_condition("cosigner-signature", TRANSACTION, "!cosignatures.empty()",
                      [make_atomic_test("CosignatureIsValidForOneNonceAndOneListOfLegs")]),
    Mutation("cosigner-nonce", TRANSACTION, "cosignature_domain, chain_id, transaction.sender, transaction.nonce",
             "cosignature_domain, chain_id, transaction.sender",
             [make_atomic_test("CosignatureIsValidForOneNonceAndOneListOfLegs")]),
    Mutation("posting-failure", TRANSITION, "if (outcome == Outcome::applied) outcome =", "outcome =",
             [make_atomic_test("AppliesAllLegsOrNone")]),
    disable_condition("posting-order", TRANSITION, "posting_index != 0",
                      [make_atomic_test("EachLegSeesOnlyTheEarlierOnes")]),
    Mutation("posting-issuer", TRANSITION, "return Outcome::not_issuer;", "",
             [make_registry_test("OnlyAnIssuerChangesTheSupply")]),
    *(disable_condition(f"posting-frozen-{party}", TRANSITION, f"{party}->is_frozen",
                        [make_registry_test("FrozenAccountNeitherPaysNorIsPaid")])
      for party in ("debited", "credited")),
    disable_condition("registry-authority", TRANSITION,
                      "!state.registry.has_role({Role::compliance_authority, sender})",
                      [make_registry_test("FrozenAccountNeitherPaysNorIsPaid")]),
    Mutation("registry-signatures", TRANSITION, "change.signatures)) {",
             "change.signatures).or_else([](const Error&) { return Status(); })) {",
             [make_registry_test("ChangeNeedsGovernanceAndAppliesOnce")]),
    disable_condition("registry-sequence", TRANSITION, "delta.sequence != state.registry.sequence",
                      [make_registry_test("FailedChangeCannotBeReplayedAfterItsAccountOpens")]),
    disable_condition("registry-of-witness", "src/state_machine/ledger/segment.cpp",
                      "exceeds_supply && !state.get_registry()"
                      ".roles.empty()", [make_registry_test("WitnessInsideABlockCannotRedeemMoreThanTheSupply")]),
    Mutation("registry-in-state-root", "src/state_machine/ledger/state_hash.cpp", ", *registry_hash)", ")",
             [make_registry_test("StateRootBindsEachSupply"),
              make_registry_test("WitnessCannotInventOrOmitTheRegistry")]),
    disable_check("handover-finality", "src/light_node/chain/handover.cpp",
                  "verify_finality_proof(chain, handover.finality)",
                  [make_handover_test("NeedsQuorumOfTheEndingEpochForOneNewHeader")]),
    disable_condition("handover-binding", "src/light_node/chain/chain_context.cpp",
                      "base_header.next_membership_hash != chain->membership_hash",
                      [make_handover_test("EveryByteIsBound")]),
    disable_condition("retired-epoch", HISTORY, "vote.justify_tip.height > last_height",
                      [make_handover_test("RetiredValidatorsFinalizeNothingAfterTheirEpoch")]),
    disable_check("pinned-checkpoint", HISTORY, "check_checkpoint(**next)",
                  [make_handover_test("CheckpointRejectsEarlierEpochsAndForks")]),
    Mutation("covering-last-block", "src/light_node/consensus/restart_challenge.cpp",
             "(is_tip_ordinary_ ||", "(true ||",
             [make_rule_test("EmptyDiskRejoinsOnlyByFinality")]),
    disable_condition("record-of-later-epoch", RULES, "record->get_epoch() > genesis_certificate.vote.epoch",
                      [make_rule_test("RecordOfALaterEpochForbidsEverySignature")]),
    Mutation("epoch-entry-abstention", "src/light_node/consensus/restart_tracker.cpp",
             "if (!previous.is_first_process_after_epoch(context_.chain)) return;", "",
             [make_scenario("HandoverScenarioTest.OldAndEmptyDisksFromBeforeTheBoundaryAbstainInTheNextEpoch")]),
    disable_condition("last-block", EXTENSION, "previous->next_membership_hash != chain.membership_hash",
                      [Test("proof_tests", "ProofTest.MembershipCannotFinalizeBlocksAfterItsReplacement")]),
    Mutation("retired-finality-proof", "src/light_node/consensus/earlier_epoch_verifier.cpp",
             "return certificate.vote.justify_tip.height",
             "return Height{1}", [make_scenario("HandoverScenarioTest.RetiredKeysFinalizeNothingAfterTheirEpoch")]),
    Mutation("pruned-index", "src/full_node/producer/producer.cpp",
             "outcome_index.discard_if_pruned_above", "std::ignore = ",
             [make_scenario("RetentionTest.CorruptPrunedHeightFileLeavesNoHoleInTheIndex")]),
    disable_condition("copy-guarantee", "src/state_machine/ledger/transition.cpp",
                      "!check_copy_guarantee(*context.membership, *next)",
                      [make_change_test("ChangeThatLowersTheCopyGuaranteeAppliesOnlyUnderVersion1")]),
    Mutation("unsafe-removal", "src/full_node/producer/change_guard.cpp", "return is_safe;", "return true;",
             [make_scenario("ArchiveRemovalTest.RemovalThatAFaultyLeaderOrdersGetsNoCustody")]),
    disable_condition("removal-attestations", "src/full_node/producer/change_guard.cpp",
                      "awaits_remaining_holders(*entry->data->block)",
                      [make_scenario("HolderRemovalTest.HolderWhoseDiskHasJustStalledIsNoCopy")]),
    Mutation("earlier-rules", "src/full_node/producer/block_clock.cpp", "version == current_rules_version && ", "",
             [make_scenario("RulesVersionTest.LeaderCannotOrderANewBlockOfVersion1")]),
    disable_condition("clock-reading-age", "src/full_node/producer/block_clock.cpp",
                      "!has_recent_reading(status, holder_.self_index, now)",
                      [make_scenario("PausedHolderTimeTest.BufferedHeartbeatsBackdateNoBlock")]),
    disable_condition("deal-sender", "src/clients/wallet/deal_nonce.cpp",
                      "transaction.sender != get_deal_sender(transaction)",
                      [Test("wallet_tests", "DealSearchTest.NonceBelongsToTheLowestDebitedWalletInAnyOrderOfLegs")]),
    disable_condition("deal-predecessor", "src/clients/wallet/deal_search.cpp", "*next_nonce != transaction.nonce",
                      [Test("wallet_tests", "DealSearchTest.RefusesANonceWhosePredecessorIsUnused")]),
    disable_condition("missing-cosigner", "src/full_node/history/block_summary.cpp", "account_id >= account_count",
                      [Test("ingress_tests", "HistoryQueryTest.CosignersThatExistSeeTheFailureOfAnotherCosigner")]),
    Mutation("deal-nonce-witnesses", "src/clients/wallet/deal_search.cpp", "if (witnesses.size() >= 2)", "if (true)",
             [Test("wallet_tests", "DealSearchTest.OneProducerCannotHideAnEarlierDeal")]),
    Mutation("deal-gap-of-one-producer", "src/clients/wallet/confirmed_outcomes.cpp", "gap = ranges.at(0);",
             "gap = ranges.back();", [Test("wallet_tests", "DealSearchTest.OneProducerCannotWidenALostRange")]),
    Mutation("index-gap-intact-range", "src/full_node/history/block_summary.cpp", "block.height - 1});",
             "block.height});", [Test("history_tests", "OutcomeIndexGapTest.FindsEachSkippedRange")]),
    Mutation("revision-without-stem", "src/clients/payout/reference_revision.cpp",
             "if (spelling != text) add_spelling(spelling, scope);", "",
             [Test("payout_tests", "ReferenceRevision.AnAddedMarkerRevisesAnyReferenceOfAnyRecipient")]),
    Mutation("deal-forbidden-search", "src/clients/wallet/deal_search.cpp", '!= "forbidden") return search;',
             '!= "forbidden") return search;\n    search = {};',
             [Test("wallet_tests", "DealSearchTest.ForbiddenStatementsAreAnIncompleteSearch")]),
    Mutation("removal-guard-lapse", "src/full_node/producer/change_guard.cpp", "return is_safe;",
             "return is_safe || pending_views_.size() > 2;",
             [make_scenario("ArchiveRemovalTest.RemovalStaysRefusedThroughManyViewsWithoutFinality")]),
    Mutation("removal-before-pruning", "src/full_node/recovery/holder_monitor.cpp",
             "status.history.can_prune", "false",
             [make_scenario("HolderRemovalTest.ArchiveThatPruningNeedsIsNotRemovedBeforeTheFirstPruning")]),
    Mutation("receipt-copies", "src/full_node/availability/release_tracker.cpp",
             "if (heights.size() < block_copy_count_min) return 0;", "if (!heights.empty()) return UINT64_MAX;",
             [make_scenario("ErasedSignerTest.CertificateWithoutItsBlockIsNoCopy")]),
    Mutation("verified-readiness", "src/full_node/recovery/recovery_service.cpp", "history_.is_verified()", "true",
             [make_scenario("HistoryRestorationTest.RestartedHolderIsReadyOnlyAfterReadingEveryBlock")]),
    Mutation("shard-custody-check", "src/full_node/recovery/history_sharder.cpp",
             "report->own.stored_heights.empty()", "true",
             [make_scenario("ShardingTest.OtherHoldersKeepTheShardsOfStoppedAndLyingOnes")]),
    disable_condition("shard-removal", "src/full_node/recovery/holder_monitor.cpp",
                      "removes_assigned_holders(delta, removed_indexes)",
                      [make_scenario("ShardingTest.TwoHoldersOfAShardAreReplacedOnlyInTurn")]),
    *(Mutation(f"recovery-covers-stored-{name}", "src/tools/governance/recovery_file.cpp", condition, "true",
               [Test("governance_tests", "RecoveryDraftTest.ReportedHeightAboveTheLockOrLaterEpochIsAnError")])
      for name, condition in (("epoch", "tip.epoch <= chain->membership.epoch"),
                              ("height", "tip.final_height <= lock_height"))),
    Mutation("store-accepted-timestamps", "src/full_node/availability/block_fetcher.cpp",
             "key.height <= accepted_height_ && tree_.is_on_chain(key)", "tree_.is_on_chain(key)",
             [make_scenario("ForgedTimeTest.RestartedHolderAttestsNoBackdatedBlock")]),
    *(Mutation(f"fork-limit-{name}", "src/full_node/availability/fork_meter.cpp", ">= faulty_count_max",
               f">= faulty_count_max {suffix}", [make_scenario(f"AbandonedForkTest.{test_name}")])
      for name, suffix, test_name in (("kept", "|| true", "LimitHoldsAcrossTheViewsOfOneLeader"),
                                      ("cleared", "&& false", "ChainContinuesAfterEveryLeaderHasExceededTheLimit"))),
    Mutation("unusable-key", "src/state_machine/ledger/segment.cpp", "= find_unprovable_transactions(",
             "= find_invalid_signatures(", [Test("ledger_tests", "SegmentTest.RejectsAnUnusableAccountKey")]),
    Mutation("quorum-continuity", "src/full_node/availability/quorum_continuity.cpp",
             "retained_count >= required_count", "retained_count != 0",
             [make_scenario("HolderAdditionTest.ChangeThatAFaultyLeaderOrdersGetsNoCustody")]),
    Mutation("handover-retention", "src/light_node/membership/handover_store.cpp",
             "if (handover->delta.epoch != membership.epoch) continue;",
             "if (handover->delta.epoch != membership.epoch) break;",
             [Test("membership_tests", "HandoverStoreTest.IntactRecordsSurviveACorruptPredecessor")]),
    Mutation("dates-unknown-rules-version", "src/full_node/history/timestamp_index.cpp",
             "if (!is_rules_version_known(height)) {", "if (false) {",
             [Test("history_tests", "TimestampIndexTest.RefusesDatesWithoutAKnownRulesVersion")]),
    Mutation("handover-fsync", "src/light_node/membership/handover_store.cpp",
             "log_->sync();\n  // A running", "// A running",
             [Test("membership_tests", "HandoverStoreTest.AppendedEpochsSurviveAPowerLoss")]),
    *(unbind_field("statement", field, "src/light_node/proof/stand_in.cpp",
                   Test("proof_tests", "ProofTest.SignatureCoversEveryFieldOfTheStatement"))
      for field in STATEMENT_FIELDS),
    *(unbind_field("header", field, "src/light_node/chain/block_header.cpp",
                   Test("chain_tests", "BlockHeaderTest.HashCoversEveryField"))
      for field in HEADER_FIELDS),
    Mutation("outcomes-from-two-producers", "src/clients/wallet/confirmed_outcomes.cpp",
             "PROOFLEDGER_RETURN_IF_ERROR(results);", "if (!results) return {};",
             [Test("payout_tests", "CosignedLegs.RefusesAHistoryThatOnlyOneProducerServes")]),
    Mutation("submission-uses-unverified-connection", "src/clients/client/submission_sender.cpp",
             "pool_.get_connection_id(producer_index) <= connection_id_max_", "pool_.is_connected(producer_index)",
             [Test("client_tests", "ConnectionLimit.NewConnectionGetsNoResendUntilItIsAllowed")]),
    Mutation("connections-share-one-anchor", "src/clients/client/anchor_tracker.cpp", "anchors_[connection_id]",
             "anchors_[connection_id * 0]",
             [Test("client_tests", "AnchorTracker.KeepsTheHighestReceiptOfEachConnection")]),
    Mutation("account-proof-is-no-anchor", "src/clients/client/anchor_tracker.cpp",
             "record_block(connection_id, account->finality, std::nullopt);", "std::ignore = account;",
             [Test("client_tests", "AnchorTracker.KeepsAnAccountProofAboveTheHighestReceipt")]),
    Mutation("batch-precedes-the-recovery", "src/full_node/availability/batch_exchange.cpp",
             "if (!accepts_lane_batch) return [] {};", "std::ignore = accepts_lane_batch;",
             [Test("availability_tests", "BatchExchangeTest.DropsALaneBatchThatIsNotAccepted")]),
    Mutation("old-entry-records-no-skips", "src/clients/payout/payout_log.cpp", ".records_skips = records_skips",
             ".records_skips = true", [Test("payout_tests", "PayoutLog.ExpiryShowsWhetherAnEntryRecordsItsSkips")]),
    Mutation("fingerprint-covers-the-stem", "src/clients/payout/fingerprint_cache.cpp",
             "compute_reference_stem(transfer.reference).value", "transfer.reference",
             [Test("payout_tests", "ReferenceRevision.EveryMarkerReplacesEveryOtherOfAShortReference")]),
    Mutation("short-row-against-longest-record", "src/clients/csv/short_row_check.cpp",
             "record_size_max_ = std::max(record_size_max_, fields.size());", "",
             [Test("payout_tests", "PayoutFile.RefusesAShortRowIfOnlyTheRowsEndInADelimiter")]),
    Mutation("name-keeps-numeral-grouping", "src/clients/payout/payout_name.cpp", "batch.numeral_grouping == grouping",
             "true", [Test("payout_tests", "PayoutNameTest.DifferentlyGroupedNonAsciiDigitsAreDistinct")]),
    Mutation("stream-cursor-ignores-its-block", "src/full_node/http_api/stream_cursor.cpp",
             "*prefix == cursor.hash_prefix", "true",
             [Test("ingress_tests", "HttpApiTest.StreamRefusesTheCursorOfAnotherChain")]),
    Mutation("totals-row-needs-no-label", "src/clients/payout/totals_row.cpp", "is_sum && !has_same_text",
             "is_sum && false", [Test("payout_tests", "PayoutFile.RefusesATotalWithoutAKnownLabel")]),
    Mutation("totals-row-heads-labelled-rows", "src/clients/payout/totals_row.cpp",
             "pending_headings_.emplace(sum_ + 2 * amount, row);",
             "pending_headings_.clear(); pending_headings_.emplace(sum_ + 2 * amount, row);",
             [Test("payout_tests", "PayoutFile.RefusesATotalWhoseRowsHaveALabelToo")]),
    Mutation("node-output-overwrites-input", "src/light_node/node/output_paths.cpp",
             "!path.empty() && is_same_file(", "false && is_same_file(",
             [Test("node_tests", "OutputPathsTest.OutputThatNamesAnInputIsRefused")]),
    Mutation("title-states-no-other-unit", "src/clients/payout/payout_table.cpp",
             'check_unit_text("the title row", join_title(fields), unit_)', "Status()",
             [Test("payout_tests", "PayoutFile.NoSurroundingTextHidesAWordForAnotherUnit")]),
    Mutation("corrupt-copy-counts-as-stored", "src/full_node/history/block_store.cpp", "corrupt_keys_.insert(key);", "",
             [Test("history_tests", "UnreadablePageTest.CorruptReadOfARepairCopyIsFatal")]),
    Mutation("unreadable-copy-counts-as-stored", "src/full_node/history/block_store.cpp",
             "verify_appended_blocks(segment_blocks);", "if (false) verify_appended_blocks(segment_blocks);",
             [Test("history_tests", "UnreadablePageTest.UnreadableAppendAfterAFailedReadIsFatal")]),
    Mutation("header-rewritten-without-redo-file", "src/light_node/storage/header_store.cpp",
             "write_pending_records(file_system_, path_, chain_id_, records);", "",
             [Test("storage_tests", "HeaderStoreTest.CrashWhileCertificatesAreAddedKeepsEveryHeader")]),
    Mutation("unknown-role-counts-as-validator", "src/full_node/backup/inventory.cpp",
             "!is_holder && role != NodeRole::validator", "false",
             [Test("backup_tests", "BackupInventoryTest.HeadersWithoutARoleAreIncomplete")]),
    Mutation("any-claim-confirms-a-refusal", "src/clients/client/submission_tracker.cpp", "if (first_producer ||",
             "if (entry.rejecting_producer || entry.untrusted_receipt_producer ||",
             [Test("client_tests", "MixedClaimTest.ThirdProducerDecides")]),
    # Last, because a changed header file rebuilds the most.
    Mutation("commit-within-one-view", "src/light_node/chain/certificate.hpp",
             " && vote.justify_rank.view == vote.rank.view", "",
             [Test("chain_tests", "FinalityTest.CertificateWhoseJustifyIsFromAnotherViewFinalizesNothing")]),
]
