from definitions import Mutation, Test, disable_check, disable_condition, make_scenario, unbind_field


def make_delta_test(name):
    return Test("chain_tests", f"MembershipDeltaTest.{name}")


def make_handover_test(name):
    return Test("chain_tests", f"HandoverTest.{name}")


HEADER_FIELDS = ["epoch", "height", "timestamp_ms", "transaction_count", "outcome_count", "parent_hash", "ordering_id",
                 "state_root", "outcome_root", "next_membership_hash"]
DELTA = "src/light_node/chain/membership_delta.cpp"
HISTORY = "src/light_node/chain/epoch_history.cpp"

MUTATIONS = [
    Mutation("lock_proof_links", "src/light_node/chain/lock_proof.cpp",
             " || list_linked_keys(key, links).back() != order_tip", "",
             [Test("validator_tests", "LockProofTest.LinksMustEndAtTheOrderTip")]),
    Mutation("lock_proof_signatures", "src/light_node/chain/lock_proof.cpp",
             "verify_custody_certificate(chain, {order_tip, proof.attestations, proof.generation})",
             "check_custody_policy(chain.membership, proof.attestations)",
             [Test("validator_tests", "LockProofTest.AttestationsMustCertifyTheOrderTip")]),
    Mutation("quorum-threshold", "src/light_node/chain/chain_context.cpp", "is_stake_quorum(stake, total_stake)",
             "stake >= 2 * total_stake / 3",
             [Test("chain_tests", "QuorumTest.ExactlyTwoThirdsIsNotAQuorum"),
              make_scenario("StakePartitionTest.ExactlyTwoThirdsIsNoQuorum")]),
    disable_condition("governance-signature", DELTA,
                      "!verify_signature(membership.governance_keys[key_index], claim.bytes, signature)",
                      [make_delta_test("SignaturesBindChainEpochAndDelta")]),
    disable_condition("governance-threshold", DELTA, "signatures.size() < membership.governance_threshold",
                      [make_delta_test("NeedsThresholdOfDistinctGovernanceKeys")]),
    disable_condition("governance-distinct-keys", DELTA, "key_index <= signatures[offset - 1].key_index",
                      [make_delta_test("NeedsThresholdOfDistinctGovernanceKeys")]),
    disable_condition("governance-epoch", DELTA, "delta.epoch != membership.epoch",
                      [make_delta_test("SignaturesBindChainEpochAndDelta")]),
    disable_check("proof-of-possession", DELTA, "key_status",
                  [make_delta_test("NewVotingKeyNeedsProofOfPossession")]),
    disable_condition("release-rises", DELTA, "*delta.release <= membership.release",
                      [make_delta_test("ReleaseOnlyRises")]),
    disable_check("handover-finality", "src/light_node/chain/handover.cpp",
                  "verify_finality_proof(chain, handover.finality)",
                  [make_handover_test("NeedsQuorumOfTheEndingEpochForOneNewHeader"),
                   make_scenario("HandoverScenarioTest.AllProducersTogetherCannotForgeAHandover")]),
    disable_condition("handover-binding", "src/light_node/chain/chain_context.cpp",
                      "base_header.next_membership_hash != chain->membership_hash",
                      [make_handover_test("EveryByteIsBound")]),
    disable_condition("retired-epoch", HISTORY, "vote.justify_tip.height > last_height",
                      [make_handover_test("RetiredValidatorsFinalizeNothingAfterTheirEpoch")]),
    disable_check("pinned-checkpoint", HISTORY, "check_checkpoint(**next)",
                  [make_handover_test("CheckpointRejectsEarlierEpochsAndForks")]),
    Mutation("handover-retention", "src/light_node/membership/handover_store.cpp",
             "if (handover->delta.epoch != membership.epoch) continue;",
             "if (handover->delta.epoch != membership.epoch) break;",
             [Test("membership_tests", "HandoverStoreTest.IntactRecordsSurviveACorruptPredecessor")]),
    Mutation("handover-fsync", "src/light_node/membership/handover_store.cpp",
             "log_->sync();\n  // A running", "// A running",
             [Test("membership_tests", "HandoverStoreTest.AppendedEpochsSurviveAPowerLoss")]),
    *(unbind_field("header", field, "src/light_node/chain/block_header.cpp",
                   Test("chain_tests", "BlockHeaderTest.HashCoversEveryField"))
      for field in HEADER_FIELDS),
    Mutation("commit-within-one-view", "src/light_node/chain/certificate.hpp",
             " && vote.justify_rank.view == vote.rank.view", "",
             [Test("chain_tests", "FinalityTest.CertificateWhoseJustifyIsFromAnotherViewFinalizesNothing")]),
    disable_check("custody-policy", "src/light_node/chain/custody.cpp",
                  "check_custody_policy(chain.membership, certificate.attestations)",
                  [make_scenario("SevenHolderTest.ColludersAttestationsGetNoVote")]),
    Mutation("quorum-of-half", "src/light_node/chain/chain_context.cpp", "is_stake_quorum(stake, total_stake)",
             "2 * stake > total_stake",
             [make_scenario("StakePartitionTest.StakeThatCannotSendDoesNotCount"),
              make_scenario("StakePartitionTest.RemovingOneValidatorWith34PercentHaltsUntilItReturns")]),
    Mutation("quorum-counts-signers", "src/light_node/chain/certificate.cpp", "stake += validators[index].stake;",
             "stake += chain.total_stake / validators.size();",
             [make_scenario("StakePartitionTest.FewValidatorsWithOverTwoThirdsFinalizeAndTheOthersRefuse")]),
    Mutation("certificate-of-the-latest-epoch", HISTORY, "*find_chain(certificate.vote.epoch)", "*get_chain()",
             [Test("chain_tests", "HandoverTest.HistoryVerifiesEachCertificateInItsOwnEpoch")]),
    disable_check("signer-bitmap", "src/light_node/chain/certificate.cpp",
                  "check_bitmap(aggregate.signers, validators.size())",
                  [Test("chain_tests", "QuorumTest.RejectsBitmapsWithAWrongLengthPaddingOrSigner")]),
    Mutation("release-quorum-ignores-liars", "src/light_node/chain/release_quorum.cpp",
             "(holder_count + (holder_count - 1) / 3) / 2", "holder_count / 2",
             [make_scenario("EightHolderReadTest.TwoLiarsDoNotConfirmAProducerThatMissedAHandover")]),
]
