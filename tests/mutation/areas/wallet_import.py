from definitions import Mutation, Test, disable_condition

KEYS = "src/tools/import/key_file.cpp"
MATCHES = "src/tools/import/key_matches.cpp"
PAYOUTS = "src/tools/import/payout_matching.cpp"


def make_test(name):
    return [Test("import_tests", f"MatchingTest.{name}")]


MUTATIONS = [
    disable_condition("import-key-has-one-payment", KEYS, "applied.size() > 1",
                      make_test("RefusesAKeyWithTwoPaymentsUntilItHasANonce")),
    disable_condition("import-payment-has-one-key", MATCHES, "!is_new", make_test("RefusesAPaymentWithTwoKeys")),
    Mutation("import-keeps-earlier-matches", MATCHES, "earlier->second == match.original", "true",
             make_test("RefusesToContradictAnEarlierRun")),
    disable_condition("import-compares-the-operation", KEYS,
                      "encode_stored_operation(entry->operation) != *row.operation",
                      make_test("IgnoresAReservedNonceThatAnotherRequestUsed")),
    disable_condition("import-compares-the-key-tag", KEYS,
                      "row.key_tag.value_or(entry->get_key_tag()) != entry->get_key_tag()",
                      make_test("IgnoresAReservedNonceThatAnotherRequestUsed")),
    disable_condition("import-refuses-untagged-operations", KEYS, "is_untagged && !accepts_untagged_",
                      make_test("RefusesAnEqualOperationThatNothingTiesToTheKey")),
    Mutation("import-marks-unmatched-records", "src/tools/import/unmatched_records.cpp", "!originals.empty()", "false",
             make_test("RecordsOnlyTransactionsWithoutAKeyThatAnSdkMayHaveSent")),
    disable_condition("import-finds-equal-payouts", PAYOUTS, "std::ranges::includes(rows, payments)",
                      make_test("ListsTheOtherPayoutsThatFitAFile")),
    disable_condition("client-reads-no-older-state", "src/clients/client/query_dispatcher.cpp",
                      "*height < pending.height_min",
                      [Test("client_tests", "ClientQueries.AcceptsNoStateBelowAVerifiedHeader")]),
    Mutation("import-derives-only-own-references", KEYS, "if (entry->name.sender == history_.account_id) ", "",
             make_test("IgnoresTheEqualKeyOfAnotherSender")),
    disable_condition("import-cancels-failed-keys", KEYS, "!candidates.failures.empty()",
                      make_test("FindsAKeyByItsDerivedReference")),
    disable_condition("import-needs-each-paid-row", PAYOUTS, "!match_payment(*payment, rows)",
                      make_test("RefusesAFileThatLacksAPaidRow")),
    Mutation("import-trusts-only-logged-rows", PAYOUTS, "(are_rows_logged && ", "((are_rows_logged || true) && ",
             make_test("RefusesARowThatItsPayoutOmittedAndAnotherFilePaid")),
    Mutation("import-refuses-equal-payments", PAYOUTS, "if (allows_repeats)", "if (allows_repeats || !rows.empty())",
             make_test("RefusesAnUnpaidRowThatEqualsThePaymentOfAKey")),
]
