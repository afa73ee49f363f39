from definitions import Mutation, disable_check, make_scenario

CHAINS = "src/full_node/replication/holder_chains.cpp"
FORWARDER = "src/full_node/replication/submission_forwarder.cpp"
IMPORTER = "src/full_node/replication/final_block_importer.cpp"

MUTATIONS = [
    disable_check("replica-certificate", "src/full_node/replication/header_follower.cpp",
                  "verify_finality_proof(*verifying_chain_, proof)",
                  [make_scenario("ReplicaSourceTest.ForgedCertificateIsNotStored")]),
    Mutation("replica-release-claims", CHAINS, "equal_count > get_faulty_count_max()", "equal_count > 0",
             [make_scenario("ReplicaSourceTest.FinalBlockThatOnlyOneHolderClaimsToHaveReleasedIsNotServed"),
              make_scenario("ReplicaSourceTest.LostChainWithValidCertificatesIsNotFollowed")]),
    Mutation("replica-ahead-of-holders", CHAINS, "holders_[index].common_height >= holders_[index].required_height",
             "true", [make_scenario("ReplicaTest.ReplicaAheadOfRestoredHoldersRefuses")]),
    Mutation("replica-conflict-quorum", CHAINS, "heights.push_back(*height);",
             "heights.resize(context_.peers.get_count(), *height);",
             [make_scenario("ReplicaSourceTest.OneHoldersOtherHashesAbandonNoChain")]),
    Mutation("replica-answers-when-cut-off", "src/full_node/replica/replica_node.hpp", " && freshness_.is_fresh()", "",
             [make_scenario("ReplicaTest.CutOffReplicaRefusesEvenReceipts")]),
    Mutation("replica-read-confirmation", "src/full_node/replica/replica_node.hpp",
             "freshness_.request_confirmation(std::move(on_done));", "on_done(true);",
             [make_scenario("ReplicaTest.PausedReplicaAnswersNoReadFromItsOldState")]),
    Mutation("replica-pending-generation", "src/full_node/replication/replica_feed.cpp",
             "if (!dependencies_.is_current()) return {};", "",
             [make_scenario("ReplicaTest.RefusesUntilAPendingGenerationIsFinal")]),
    Mutation("replica-submission-on-a-later-link", FORWARDER,
             "dependencies_.links.get_link_number(index) <= batch.link_number_max", "batch.link_number_max != 0",
             [make_scenario("ReplicaTest.SubmissionDoesNotOutliveItsLinks")]),
    Mutation("replica-relays-a-permanent-refusal", FORWARDER, "? reason : awaiting_finality", "? reason : reason",
             [make_scenario("ReplicaSourceTest.PermanentRefusalOfAHolderReachesTheClientAsRetryable")]),
    Mutation("stale-read-without-a-request", "src/full_node/sessions/client_sessions.hpp",
             "bool allows_stale_reads = false;", "bool allows_stale_reads = true;",
             [make_scenario("SurvivingReplicaTest.OnlyAStaleReadIsAnsweredBeforeTheRecovery")]),
    Mutation("import-without-a-survey", "src/full_node/replication/final_block_importer.hpp", "is_enabled_ && ", "",
             [make_scenario("SurvivingReplicaTest.HoldersImportItsBlocksOnceTheyAreSurveyed")]),
    Mutation("import-after-a-recovery", IMPORTER, "RecoveryId{tip.epoch, tip.rank.view} > host_.get_recovery_id()",
             "true", [make_scenario("SurvivingReplicaTest.ChainThatARecoveryHasGivenUpIsNotImported")]),
    disable_check("import-certificate", IMPORTER, "verify_proof(answer.proof)",
                  [make_scenario("SurvivingReplicaTest.ForgedAnswersAreNotImported")]),
    Mutation("import-unreported", "src/full_node/producer/producer_consensus_host.cpp",
             "replica_feed_.get_importer().is_complete()", "true",
             [make_scenario("SurvivingReplicaTest.DraftWarnsWhileItsBlocksDoNotArrive")]),
]
