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
    Mutation("import-derives-only-own-references", KEYS, "if (entry->name.sender == history_.account_id) ", "",
             make_test("IgnoresTheEqualKeyOfAnotherSender")),
    disable_condition("import-cancels-failed-keys", KEYS, "candidates.has_failure",
                      make_test("FindsAKeyByItsDerivedReference")),
    disable_condition("import-needs-each-paid-row", PAYOUTS, "!match_payment(*payment, rows)",
                      make_test("RefusesAFileThatLacksAPaidRow")),
    Mutation("import-trusts-only-logged-rows", PAYOUTS, "(are_rows_logged && ", "((are_rows_logged || true) && ",
             make_test("RefusesARowThatItsPayoutOmittedAndAnotherFilePaid")),
    Mutation("import-refuses-equal-payments", PAYOUTS, "if (allows_repeats)", "if (allows_repeats || !rows.empty())",
             make_test("RefusesAnUnpaidRowThatEqualsThePaymentOfAKey")),
]
