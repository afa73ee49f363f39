from definitions import Mutation, Test, disable_check, disable_condition, make_scenario, unbind_field

CONTEXT_FIELDS = ["chain_id", "program_version", "proof_profile_hash", "epoch", "membership_hash", "supply_hash"]
CHECKPOINT_FIELDS = ["sealed_block", "transaction_index", "state_root", "open_ordering_id", "progress_hash",
                     "next_membership_hash"]
STATEMENT_FIELDS = [f"context.{field}" for field in CONTEXT_FIELDS] + [
    f"{checkpoint}.{field}" for checkpoint in ("begin", "end") for field in CHECKPOINT_FIELDS]
EXTENSION = "src/light_node/proof/extension.cpp"
OTHER_STATEMENT_TEST = Test("proof_tests", "ProofTest.ValidProofOfAnyOtherStatementDoesNotProveTheExtension")

MUTATIONS = [
    disable_check("proof-check", EXTENSION, "verifier.verify(proof)",
                  [make_scenario("ByzantineTest.NothingFinalizesWhileAllProducersForge"),
                   make_scenario("HandoverScenarioTest.RevokedProvingKeyProvesNothing"),
                   make_scenario("ByzantineTest.ForgingLeaderGetsNoVoteAndIsReplaced"),
                   Test("proof_tests", "ProofTest.EveryByteOfAnExtensionIsBound")]),
    disable_check("custody-check", EXTENSION, "verify_custody_certificate(chain, extension.custody)",
                  [make_scenario("ByzantineTest.WithholdingLeaderGetsNoVoteAndIsReplaced"),
                   make_scenario("SevenHolderTest.ColludersAttestationsGetNoVote"),
                   Test("proof_tests", "ProofTest.EveryByteOfAnExtensionIsBound")]),
    Mutation("handover-signers", EXTENSION, "count_handover_signers_min(chain, last)", "1",
             [Test("proof_tests", "HandoverCustodyTest.LastBlockOfAnEpochNeedsAReleaseQuorumOfSigners")]),
    disable_condition("proof-context", "src/light_node/proof/stand_in.cpp", "proof.statement.context != context_",
                      [OTHER_STATEMENT_TEST]),
    disable_condition("proof-begin", EXTENSION, "proof.statement.begin != covered",
                      [OTHER_STATEMENT_TEST,
                       Test("prover_tests", "ProofSystemTest.PrefixOrSuffixDoesNotProveTheBlock")]),
    disable_condition("proof-end", EXTENSION,
                      "covered != make_boundary_checkpoint(extension.headers[end_height - parent.height - 1])",
                      [OTHER_STATEMENT_TEST]),
    disable_condition("custody-block", EXTENSION, "certified != expected",
                      [Test("proof_tests", "ProofTest.CustodyMustCertifyTheLastHeader")]),
    disable_condition("last-block", EXTENSION, "previous->next_membership_hash != chain.membership_hash",
                      [Test("proof_tests", "ProofTest.MembershipCannotFinalizeBlocksAfterItsReplacement")]),
    *(unbind_field("statement", field, "src/light_node/proof/stand_in.cpp",
                   Test("proof_tests", "ProofTest.SignatureCoversEveryFieldOfTheStatement"))
      for field in STATEMENT_FIELDS),
    Mutation("verifier-keeps-its-epoch", "src/light_node/proof/epoch_verifier.cpp", "state_ = std::make_shared",
             "if (!state_) state_ = std::make_shared",
             [Test("proof_tests", "EpochVerifierTest.RevokedProvingKeyProvesNothing")]),
    Mutation("overdue-lease-is-not-repeated", "src/full_node/proving/lease_scheduler.cpp",
             "repeat_overdue_lease(block, {index, gap_end}, is_oldest, leases);", "",
             [make_scenario("FaultyLesseeTest.IsBypassedWithoutViewChange")]),
    disable_condition("merge-adjacency", "src/full_node/prover/stand_in_proof_system.cpp",
                      "children[index].statement.begin != children[index - 1].statement.end",
                      [Test("prover_tests", "ProofSystemTest.SegmentFromInventedStateDoesNotJoinTheChain"),
                       Test("prover_tests", "ProofSystemTest.MergeRejectsSkippedRepeatedAndReorderedSegments")]),
    disable_check("merge-child-proof", "src/full_node/prover/stand_in_proof_system.cpp", "verify(children[index])",
                  [Test("prover_tests", "ProofSystemTest.MergeRejectsForgedChildAtEveryPosition")]),
    Mutation("proof-padding", "src/light_node/proof/stand_in.cpp", "return byte != 0;", "return byte != 0 && false;",
             [Test("proof_tests", "ProofTest.EveryByteOfAnExtensionIsBound")]),
    Mutation("job-is-dispatched-once", "src/full_node/proving/prover_pool.cpp", "if (is_replaceable(std::nullopt)) {",
             "if (job.first_dispatch_time == TimePoint()) {",
             [make_scenario("ProvingJobTest.CrashAtEveryJobTransitionStrandsNoJob"),
              make_scenario("ProvingJobTest.PausedProverResumesAfterItsJobsWereReassigned")]),
    Mutation("revoked-prover-is-accepted", "src/light_node/proof/stand_in.cpp",
             "PROOFLEDGER_RETURN_IF_ERROR(attestation);",
             'if (!attestation && attestation.error().code == "proof_prover_unknown") return {};\n'
             "    PROOFLEDGER_RETURN_IF_ERROR(attestation);",
             [make_scenario("HandoverScenarioTest.RevokedProvingKeyProvesNothing"),
              Test("proof_tests", "EpochVerifierTest.RevokedProvingKeyProvesNothing")]),
]
