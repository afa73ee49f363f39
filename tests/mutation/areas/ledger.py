from definitions import SEEDS, Mutation, Test, disable_condition, make_scenario


def make_change_test(name):
    return Test("ledger_tests", f"MembershipChangeTest.{name}")


def make_registry_test(name):
    return Test("ledger_tests", f"RegistryTest.{name}")


def make_atomic_test(name):
    return Test("ledger_tests", f"AtomicTransferTest.{name}")


TRANSITION = "src/state_machine/ledger/transition.cpp"
TRANSACTION = "src/state_machine/ledger/transaction.cpp"

MUTATIONS = [
    disable_condition("nonce-check", "src/state_machine/ledger/transition.cpp",
                      "nonce_table.is_any_nonce_used(sender, {transaction.nonce, transaction.nonce})",
                      [Test("ledger_tests", "ExecutorTest.RecognizesAResubmissionAfterExpiryAndKeyRotation"), SEEDS,
                       make_scenario("RecoveryTest.ReceiptsSurviveTwoPowerLossesOfAllNodes")]),
    disable_condition("witness-nonces", "src/state_machine/ledger/segment.cpp",
                      "!state.are_nonces_revealed(transaction)",
                      [Test("ledger_tests", "TreeAccountTest.AWitnessMustRevealTheNoncesOfItsTransactions")]),
    disable_condition("governance-check", "src/state_machine/ledger/transition.cpp",
                      "!verify_governance_signatures(context.chain_id, *context.membership, change, *generation)",
                      [make_change_test("ChangeWithoutGovernanceOrWithInvalidDeltaIsSkipped")]),
    disable_condition("witness-membership", "src/state_machine/ledger/segment.cpp",
                      "witness.next_membership_hash != witness.parent_header.next_membership_hash",
                      [make_change_test("WitnessCannotClaimAChange")]),
    Mutation("one-change-per-epoch", "src/state_machine/ledger/segment.cpp",
             "progress.next_membership_hash == chain.membership_hash",
             "true", [make_change_test("FirstChangeOfABlockAppliesAndTheProofBindsIt")]),
    disable_condition("cosigner-key", TRANSITION, "authority == Authority::none",
                      [make_atomic_test("NeedsTheKeyOfEveryDebitedAccount")]),
    Mutation("cosigner-list", TRANSITION, "empty() && has_valid_cosigners(transaction)", "empty()",
             [make_atomic_test("NeedsTheKeyOfEveryDebitedAccount")]),
    Mutation("cosigner-of-redemption", TRANSITION, "return has_valid_cosigners(transaction)", "return true",
             [make_registry_test("RedemptionNeedsTheHoldersCosignature")]),
    Mutation("cosigner-signature", TRANSACTION, "& entry : get_cosignatures(transaction.operation)",
             "& entry : get_cosignatures(transaction.operation).first(0)",
             [make_atomic_test("CosignatureIsValidForOneNonceAndOneListOfLegs")]),
    Mutation("cosigner-nonce", TRANSACTION, "} else {\n    write_transaction_prefix(writer, transaction);",
             "} else {\n    writer.write(transaction.sender);",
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
              make_registry_test("WitnessCannotInventOrOmitTheRegistry"),
              make_scenario("TransactionKindsTest.SnapshotSyncRejectsAnInventedSupply")]),
    disable_condition("copy-guarantee", "src/state_machine/ledger/transition.cpp",
                      "!check_copy_guarantee(*context.membership, *next)",
                      [make_change_test("ChangeThatLowersTheCopyGuaranteeAppliesOnlyUnderVersion1")]),
    Mutation("unusable-key", "src/state_machine/ledger/segment.cpp", "= find_unprovable_transactions(",
             "= find_invalid_signatures(", [Test("ledger_tests", "SegmentTest.RejectsAnUnusableAccountKey")]),
    Mutation("segment-signatures", "src/state_machine/ledger/segment.cpp", "invalid_indexes.empty()", "true",
             [make_scenario("TransactionKindsTest.ProducerCannotIssueInTheNameOfAnIssuer"),
              Test("ledger_tests", "SegmentTest.RejectsABadSignatureAtEveryPosition"),
              make_scenario("LongTailTest.UnprovableBlockInMidTailIsRebuiltAndEachTransferPaysOnce")]),
    Mutation("rollback-keeps-the-accounts", "src/state_machine/ledger/executor.cpp",
             "store_.revert(get_executed_span(*tail_.back()));", "{}",
             [make_scenario("LongTailTest.FullTailIsRolledBackAcrossPowerLosses"),
              make_scenario("LongTailTest.UnprovableBlockInMidTailIsRebuiltAndEachTransferPaysOnce")]),
]
