from definitions import Mutation, Test, disable_condition, make_scenario

GUARD = "src/full_node/producer/generation_guard.cpp"
RULES = "src/state_machine/ledger/generation_rules.cpp"
TRANSITION = "src/state_machine/ledger/transition.cpp"
DRAFT = "src/tools/governance/recovery_generation.cpp"
LYING_LEADER = make_scenario("GenerationScenarioTest.LyingLeaderNeitherPaysBeforeTheGenerationNorDropsKeptBlocks")
OLD_CUSTODY = make_scenario("GenerationScenarioTest.CustodyFromBeforeTheLossDoesNotReplaceKeptBlocks")
RETIRED_ACCOUNT = Test("ledger_tests", "GenerationTest.RetiredAccountPaysAndIsNeverPaid")
VALID_START = Test("ledger_tests", "GenerationTest.StartNeedsGovernanceAHigherNumberAndABlockOfItsOwn")

MUTATIONS = [
    Mutation("generation-attests-any-block", GUARD, "? UINT64_MAX : parent_height_max;", "? UINT64_MAX : UINT64_MAX;",
             [make_scenario("GenerationScenarioTest.LyingLeaderDoesNotPayBeforeTheGeneration")]),
    Mutation("generation-ignores-kept-blocks", GUARD, "if (!is_pending() || tree_.is_on_chain(get_kept_tip()))",
             "if (operation_ || !is_pending())", [LYING_LEADER]),
    Mutation("generation-accepts-earlier-custody", "src/light_node/consensus/voting_rules.cpp",
             "evidence, record_.custody_generation_min)", "evidence, 0)", [OLD_CUSTODY]),
    Mutation("generation-prefers-a-lock-proof", GUARD, "key.height < dependencies_.find_committed_height()",
             "key.height < dependencies_.find_locked_height()", [OLD_CUSTODY]),
    Mutation("generation-keeps-a-conflicting-lock", "src/full_node/leadership/producer_engine.cpp",
             "acknowledger_.enter_generation(*lossy_recovery_);", "", [OLD_CUSTODY]),
    Mutation("generation-forgotten-at-a-start", GUARD, "operation_(file_.read_value())", "operation_(std::nullopt)",
             [make_scenario("GenerationScenarioTest.PowerLossOfAllHoldersAfterTheRecoveryKeepsTheInterval")]),
    Mutation("generation-not-sent-on-connect", "src/full_node/producer/sequencer.cpp",
             "generation_guard_.send_pending_start(peer_index);", "",
             [make_scenario("GenerationScenarioTest.HolderThatMissedTheRecoveryGetsTheStartFromItsPeers")]),
    Mutation("recovery-precedes-its-generation", "src/tools/governance/recovery_client.cpp",
             "(has_waited && has_release_quorum(membership, holder_indexes))", "has_waited",
             [make_scenario("GenerationScenarioTest.ValidatorsGetNoRecoveryBeforeAReleaseQuorumHasSyncedTheStart")]),
    Mutation("second-recovery-omits-the-generation", DRAFT, " && pending_starts.empty()", "",
             [Test("governance_tests",
                   "GenerationDraftTest.RecoveryWithWitnessesDeclaresTheLossOfAPendingGeneration")]),
    Mutation("generation-names-an-unfinalized-lock", DRAFT, "certificate.is_finalizing() && ", "",
             [Test("governance_tests", "GenerationDraftTest.GenerationNamesTheViewFloorAndTheHighestFinalBlock")]),
    Mutation("generation-without-governance", RULES,
             "verify_generation_start(context.chain_id, *context.membership, *operation)", "true", [VALID_START]),
    Mutation("generation-starts-twice", RULES, "start.generation.number > registry.get_generation()",
             "start.generation.number >= registry.get_generation()", [VALID_START]),
    Mutation("retired-account-is-paid", TRANSITION, "state.registry.is_retired(*posting.credited_account)", "false",
             [RETIRED_ACCOUNT]),
    Mutation("retired-account-gets-a-role", TRANSITION, "std::ranges::none_of(delta.grants, is_retired)",
             "(std::ranges::none_of(delta.grants, is_retired) || true)", [RETIRED_ACCOUNT]),
    disable_condition("suspended-openings-apply", TRANSITION, "state.registry.are_openings_suspended()",
                      [Test("ledger_tests", "GenerationTest.OpeningsStaySuspendedUntilALaterGeneration")]),
    Mutation("restore-does-not-suspend-openings", DRAFT, ".suspends_openings = is_new_loss",
             ".suspends_openings = false",
             [Test("governance_tests",
                   "GenerationDraftTest.EachRestoreSuspendsOpeningsUnlessItHasTheHighestAccountId")]),
    Mutation("one-holder-confirms-accounts", DRAFT, "values[faulty_count]", "values[0]",
             [Test("governance_tests",
                   "GenerationDraftTest.GenerationRetiresTheAccountsAboveTheFinalStateOfOverAThirdOfTheHolders")]),
    Mutation("draft-keeps-uncertain-payment", DRAFT, "if (blocks.at(key).is_uncertain) tip =", "if (false) tip =",
             [Test("governance_tests", "UncertainRecipientTest.KeptChainEndsBeforeAPaymentToARetiredAccount")]),
    Mutation("holder-attests-uncertain-payment", GUARD, "start.generation.retired_account_count == 0",
             "start.generation.number != 0",
             [make_scenario("GenerationScenarioTest.CustodyDoesNotKeepAPaymentToARetiredAccount"),
              make_scenario("GenerationScenarioTest.HoldersRefuseAKeptPaymentToARetiredAccountUnlessItIsTrusted")]),
    disable_condition("generation-shares-its-block", RULES, "descriptor.transaction_count != 1", [VALID_START]),
]
