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
                  [make_scenario("ByzantineTest.NothingFinalizesWhileAllProducersForge")]),
    disable_check("custody-check", EXTENSION, "verify_custody_certificate(chain, extension.custody)",
                  [make_scenario("ByzantineTest.WithholdingLeaderGetsNoVoteAndIsReplaced")]),
    Mutation("handover-signers", EXTENSION, "count_handover_signers_min(chain, last)", "1",
             [Test("proof_tests", "HandoverCustodyTest.LastBlockOfAnEpochNeedsAReleaseQuorumOfSigners")]),
    disable_condition("proof-context", "src/light_node/proof/stand_in.cpp", "proof.statement.context != context_",
                      [OTHER_STATEMENT_TEST]),
    disable_condition("proof-begin", EXTENSION, "proof.statement.begin != covered", [OTHER_STATEMENT_TEST]),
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
]
