from definitions import Mutation, Test, disable_check, disable_condition, make_scenario

ATTEMPTS = "src/clients/client/payment_attempts.cpp"
GUARD = "src/clients/client/chain_guard.cpp"
CERTIFICATE = "src/light_node/chain/read_certificate.cpp"
VERIFIER = "src/clients/client/receipt_verification.cpp"
SURVIVAL = "src/clients/client/survival_checker.cpp"
PAYER = "src/clients/client/payer.cpp"


def list_tests(*names):
    return [Test("client_tests", name) for name in names]


REPLAY_TESTS = list_tests("HeadVerifierTest.RejectsEveryPartOfAReplay")
LOST_RECEIPT_TESTS = list_tests("DeclaredLossTest.NewClientTakesNoLostReceipt")

MUTATIONS = [
    disable_condition("head-without-quorum", CERTIFICATE, "heads.size() < compute_read_count(chain.membership)",
                      REPLAY_TESTS),
    disable_condition("head-with-any-ancestors", CERTIFICATE, "hash_header(*parent) != child->parent_hash",
                      REPLAY_TESTS),
    disable_condition("head-of-an-ended-epoch", CERTIFICATE, "head.change_height > header.height", REPLAY_TESTS),
    disable_condition("head-without-signatures", CERTIFICATE, "!verify_signed_head(chain, *root, head, entry->second)",
                      REPLAY_TESTS),
    disable_condition("lost-block-counts", VERIFIER, "survival == Survival::lost",
                      list_tests("HeadVerifierTest.OnlyHeaderHashesDecideAboutEarlierCertificates")),
    Mutation("lock-confirms-a-near-block", VERIFIER, " + header_range_size_max", "",
             list_tests("DeclaredLossTest.LockDoesNotConfirmALostReceipt")),
    disable_condition("unconfirmed-block-counts", VERIFIER, "survival == Survival::unconfirmed", LOST_RECEIPT_TESTS),
    Mutation("outcome-without-a-head", SURVIVAL, "has_outcome = true;", "has_outcome = false;", LOST_RECEIPT_TESTS),
    Mutation("head-outlives-an-outage", SURVIVAL, "  has_head_ = false;", "",
             list_tests("DeclaredLossTest.ClientThatRanBeforeTheLossTakesNoLostReceipt")),
    Mutation("any-header-confirms-a-block", SURVIVAL, "target->second == hash_header(header)", "true",
             LOST_RECEIPT_TESTS),
    Mutation("producer-confirms-its-own-block", SURVIVAL, "std::erase(others, producer_index);", "",
             list_tests("DeclaredLossTest.OnlyProducerCannotLinkALostReceipt")),
    disable_condition("link-without-parent", SURVIVAL,
                      "proof.headers.front().parent_hash != link->linked_hashes.back()", LOST_RECEIPT_TESTS),
    Mutation("any-claim-confirms-a-refusal", "src/clients/client/submission_tracker.cpp", "if (first_producer ||",
             "if (entry.rejecting_producer || entry.untrusted_receipt_producer ||",
             list_tests("MixedClaimTest.ThirdProducerDecides")),
    Mutation("other-fields-count-as-paid", ATTEMPTS, "last.status = PaymentState::conflict;", "",
             list_tests("PayerTest.OtherFieldsAreAConflict")),
    Mutation("retry-repeats-any-operation", ATTEMPTS, "&& has_same_operation(payment, last);", ";",
             list_tests("PayerTest.AbortedAttemptIsNotRetriedAndCanBeCorrected")),
    Mutation("correction-replaces-any-attempt", ATTEMPTS, "payment.replaced_attempt == last.attempt",
             "(payment.replaced_attempt && last.attempt < 3)",
             list_tests("PayerTest.StaleWorkerDoesNotUndoACorrection")),
    disable_condition("failure-without-id-proof", PAYER, "result.status == PaymentState::failed",
                      list_tests("PayerTest.RetryMakesOneAttemptAndRepeatsFollowIt")),
    disable_condition("id-proof-below-receipt", "src/clients/client/query_dispatcher.cpp",
                      "*height < pending.height_min",
                      list_tests("PayerTest.DoesNotAcceptAnIdProofFromBeforeItsReceipt")),
    disable_condition("receipts-contradict-id-proof", "src/clients/client/payment_lookup.cpp",
                      "*status != IdStatus{query.ids[index], claims[index].attempt, claims[index].state}",
                      list_tests("PayerTest.DoesNotReportAFailureThatTheIdProofContradicts")),
    disable_condition("chosen-nonce-ignores-retry", "src/clients/client/payment.cpp",
                      "result.get_height() > final_height", list_tests("PaymentTest.PaysOnceIfItsRetryArrivesFirst")),
    Mutation("any-attempt-id-is-another-payment", "src/clients/client/payment.cpp",
             "find_nonce_origin(result.transaction) != NonceOrigin::client", "!find_nonce_origin(result.transaction)",
             list_tests("AttemptIdTest.PaysOnceAfterARetryWithAnotherId")),
    Mutation("retry-ignores-attempt-id", "src/clients/client/payment.cpp", "if (!attempt_id ||", "if (true ||",
             list_tests("AttemptIdTest.RetryDoesNotAdoptAnEqualPayment")),
    Mutation("connection-is-not-checked", GUARD, "has_mismatch_ || newest.empty()", "true",
             list_tests("ChainGuardTest.SendsNothingToAChainWithAnotherHeader")),
    Mutation("one-producer-ends-the-chain", GUARD, "std::min<size_t>(2, pool_.get_indexes().size())", "1",
             list_tests("ChainGuardTest.OneProducerThatReplaysAnOldStateStopsNothing")),
    disable_check("statement-ignores-opening-proof", "src/clients/wallet/statement_balances.cpp",
                  'compare_balance("opening", page.opening_balance, proven.opening_balance)',
                  [Test("wallet_tests", "StatementBalancesTest.ProofsOutweighAllProducers")]),
    Mutation("one-producer-confirms-a-statement", "src/clients/client/query_dispatcher.cpp",
             "encode_page_content(*other) == encode_page_content(page)", "!encode_page_content(*other).empty()",
             [Test("wallet_tests", "StatementBalancesTest.OneProducerCannotOmitAFailureOrEntriesThatCancelOut")]),
    disable_condition("answer-below-a-known-height", "src/clients/client/query_dispatcher.cpp",
                      "*height < pending.height_min",
                      [make_scenario(
                           "CurrentReadTest.ClientReadsNoStateBelowTheHeightOfAValidatorDespiteALyingLeader")]),
]
