from definitions import Mutation, Test, disable_condition

DIRECTORY = "src/state_machine/ledger/"
ATTEMPT = DIRECTORY + "attempt.hpp"
RULES = DIRECTORY + "id_rules.cpp"
MODES = DIRECTORY + "id_rules.hpp"
TRANSITION = DIRECTORY + "transition.cpp"
WITNESS = DIRECTORY + "partial_ids.cpp"
PROOF = DIRECTORY + "id_proof.cpp"
COMPLETENESS = "src/clients/wallet/completeness_check.cpp"


def select_test(suite, name):
    return [Test("ledger_tests", f"{suite}Test.{name}")]


APPLIES_ONCE = select_test("Attempt", "KeyAppliesOnce")
COSIGNER_ID = select_test("Attempt", "CosignersIdIsUsedOnlyByAnAppliedTransactionAndOnlyOnce")
COSIGNER_LIST = select_test("Attempt", "CosignersAreDistinctAndIncludeEveryDebitedAccount")
CURRENCY = select_test("Attempt", "SignedCurrencyMustBeThatOfTheAccounts")
NEVER_BOTH = select_test("AccountMode", "WalletAcceptsFormat1OrIdsButNeverBoth")
WHOLE_IMPORT = select_test("AccountMode", "ImportUsesAllItsIdsOrNone")
RESERVED_ID = select_test("AccountMode", "OnlyItsOwnKindUsesAReservedId")
SIMULATION = [Test("simulation_tests", "KeyedLoadTest.ConflictingAttemptsPayOnceWhileLeadersCrash")]
ID_PROOFS = [Test("vectors_tests", "TestVectors.IdProofsHaveThePublishedValidity")]

MUTATIONS = [
    disable_condition("id-used", RULES, "state.get_attempt_state(account_id, payment) != AttemptState::unused",
                      APPLIES_ONCE + SIMULATION),
    Mutation("id-after-applied", RULES, "!= AttemptState::failed", "== AttemptState::unused", APPLIES_ONCE),
    Mutation("id-after-unused", RULES, "!= AttemptState::failed", "== AttemptState::applied",
             select_test("Attempt", "FailureUsesItsAttemptAndOpensOnlyTheNext")),
    disable_condition("id-unchanged", ATTEMPT, "outcome == Outcome::unchanged",
                      select_test("Attempt", "UnchangedCountsAsApplied")),
    disable_condition("id-cancelled", ATTEMPT, "outcome == Outcome::cancelled",
                      select_test("Attempt", "AbortPermitsACorrectionAndCancellationNothing")),
    disable_condition("id-last-attempt", ATTEMPT, "attempt == attempt_max",
                      select_test("Attempt", "FailureOfTheLastAttemptCancelsTheId")),
    disable_condition("id-cosigner-of-failure", ATTEMPT, "outcome != Outcome::applied", COSIGNER_ID),
    Mutation("id-cosigner-unused", ATTEMPT, "if (cosignature.payment) visit", "if (false) visit", COSIGNER_ID),
    Mutation("id-cosigner-open", RULES, "return Outcome::cosigner_id_used;", "", COSIGNER_ID + SIMULATION),
    Mutation("id-cosigner-sender", TRANSITION, "entry.account_id != transaction.sender", "true", COSIGNER_LIST),
    Mutation("id-cosigner-reserved", TRANSITION, "is_selectable_id(entry.payment->id)", "true", COSIGNER_LIST),
    Mutation("id-cosigner-repeated", TRANSITION, "std::greater_equal()", "std::greater()", COSIGNER_LIST),
    Mutation("id-cosigner-debited", TRANSITION, "includes(cosignatures, debited_ids,",
             "includes(cosignatures, std::vector<AccountId>(),", COSIGNER_LIST),
    disable_condition("id-generation", TRANSITION, "transaction.generation != state.registry.get_generation()",
                      select_test("Attempt", "OtherGenerationIsSkipped")),
    disable_condition("id-expiry-time", TRANSITION, "transaction.expiry_time_ms < context.timestamp_ms",
                      select_test("Attempt", "ExpiryTimeIsInclusive")),
    disable_condition("id-signed-currency", TRANSITION,
                      "!has_currency(debited != nullptr ? *debited : *credited, posting.currency)", CURRENCY),
    Mutation("id-currency-code", TRANSITION, "|| is_currency_code(posting.currency)",
             "|| is_currency_code(posting.currency) || true", CURRENCY),
    disable_condition("id-rules-version", TRANSITION, "context.rules_version < RulesVersion::version_3",
                      select_test("Attempt", "EarlierRulesSkipFormat2AndStillRefuseFormat1")),
    disable_condition("id-mode-format-1", MODES, "mode != AccountMode::legacy", NEVER_BOTH),
    Mutation("id-mode-importing", MODES, "mode != AccountMode::ids", "mode == AccountMode::legacy", NEVER_BOTH),
    Mutation("id-mode-cosigner", RULES, "const auto reason = check_mode(cosigner.get_mode(), transaction.format, "
             "cosignature.payment))", "const auto reason = check_mode(cosigner.get_mode(), transaction.format, "
             "cosignature.payment); false)", select_test("AccountMode", "CosignersModeDecidesToo")),
    Mutation("id-mode-advances", TRANSITION, "get_mode() < mode", "get_mode() != mode",
             select_test("AccountMode", "ModeNeverFalls")),
    disable_condition("id-import-mode", RULES, "sender.get_mode() != AccountMode::importing",
                      select_test("AccountMode", "ImportedKeysDoNotPayAgain")),
    Mutation("id-import-unused", RULES, "return are_unused;", "return true;", WHOLE_IMPORT),
    disable_condition("id-import-reserved", RULES, "!std::ranges::all_of(ids, is_selectable_id, &ImportedId::id)",
                      WHOLE_IMPORT),
    Mutation("id-reserved", RULES, "> auto&) { return is_selectable_id(id);", "> auto&) { return true;", RESERVED_ID),
    Mutation("id-reserved-enable", RULES, "return id == enable_ids_id;", "return true;", RESERVED_ID),
    Mutation("id-placeholder", DIRECTORY + "transition.hpp", " && record->get_mode() != AccountMode::placeholder", "",
             select_test("Placeholder", "NeitherPaysNorIsPaid")),
    Mutation("id-witness-root", WITNESS, "if (trie->compute_root() == find_section(sections, id_section_type))",
             "if (sections.size() < 256)", ID_PROOFS),
    Mutation("id-witness-revealed", WITNESS, "return trie->is_revealed(slot);",
             "return trie->is_revealed(slot) || true;",
             select_test("IdWitness", "MustRevealEachAttemptAndItsPredecessor")),
    Mutation("id-witness-registry", TRANSITION,
             "if (transaction.format != TransactionFormat::version_1) return true;", "",
             select_test("IdWitness", "TransferOfFormat2ReadsTheGenerationFromTheRegistry")),
    disable_condition("id-proof-account", PROOF, "proof.account.has_value() != proof.sections.empty()", ID_PROOFS),
    disable_condition("id-proof-base-hash", PROOF, "compute_base_hash(*proof.account) != proof.base_hash",
                      [Test("vectors_tests",
                            "TestVectors.IdProofCannotPassALeafAsTheBaseHashOfAnAccountWithoutSections")]),
    disable_condition("id-proof-successor", PROOF, "status.state == AttemptState::failed", ID_PROOFS),
    Mutation("id-proof-unused", PROOF, " || status.attempt == 0", " || true", ID_PROOFS),
    disable_condition("entry-count-hidden", DIRECTORY + "account.cpp",
                      "find_section(account.sections, type)",
                      select_test("EntryCount", "WitnessCannotReplaceTheCountByItsHash")),
    disable_condition("entry-count-receipts", COMPLETENESS, "receipt_count_ != *expected_count_",
                      [Test("wallet_tests", "CompletenessCheckTest.RejectsOmissionsThatCancelOut")]),
    disable_condition("entry-count-distinct", COMPLETENESS, "position < next_position_",
                      [Test("wallet_tests", "CompletenessCheckTest.RejectsARepeatedOrForeignReceipt")]),
]
