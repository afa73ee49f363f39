from definitions import Mutation, Test, disable_condition

FILE = "src/clients/payout/payout_file.cpp"
PLAN = "src/clients/payout/payout_plan.cpp"
READER = "src/clients/csv/csv_reader.cpp"


def make_file_test(name):
    return [Test("payout_tests", f"PayoutFileTest.{name}")]


def make_plan_test(name):
    return [Test("payout_tests", f"PayoutPlanTest.{name}")]


MUTATIONS = [
    Mutation("payout-count-is-declared", FILE, "row_count == declared.row_count && ", "",
             make_file_test("RefusesAnotherCountOrTotal")),
    Mutation("payout-total-is-declared", FILE, " && total == declared.total_amount", "",
             make_file_test("RefusesAMalformedRowThatEqualsAnOrdinaryOne")),
    Mutation("payout-ids-are-unique", FILE, "if (first_indexes.empty()) return;", "if (errors_.get_status()) return;",
             make_file_test("RefusesARepeatedIdAcrossChunks")),
    disable_condition("payout-recipient-has-a-checksum", FILE, "!options_.profile.allows_plain_ids",
                      make_file_test("PlainIdsNeedTheirOption")),
    disable_condition("matching-readings-are-equal", "src/clients/payout/spreadsheet_amount.cpp",
                      "point_fits && comma_fits", make_file_test("RefusesTwoReadingsThatMatchAndDiffer")),
    disable_condition("payout-id-is-no-number", "src/clients/payout/row_key.cpp",
                      "is_integer_or_decimal(key) || is_scientific_number(key)",
                      make_file_test("RefusesIdsThatSpreadsheetsRewrite")),
    disable_condition("template-field-has-no-separator", "src/clients/payout/row_key.cpp",
                      "index + 1 < columns_.size()", make_file_test("TemplateGivesDifferentFieldsDifferentKeys")),
    Mutation("unknown-column-is-refused", READER, "if (names.empty()) return {};", "if (!header_.empty()) return {};",
             make_file_test("RefusesAUnitOrWalletThatNoKnownWordStates")),
    Mutation("ignored-text-is-acknowledged", "src/clients/payout/unit_check.cpp",
             " || ignored_texts_.contains(fold_text(text))", "",
             make_file_test("IgnoredTextAcknowledgesOnlyItsOwnLine")),
    disable_condition("line-break-needs-control-values", READER, "is_multiline && !format_.controlled_key_index",
                      [Test("csv_tests", "CsvReader.RefusesWhatCouldBeMisread")]),
    disable_condition("hidden-row-is-refused", READER, "row.is_hidden",
                      [Test("payout_tests", "WorkbookTest.HiddenRowIsNeitherPaidNorSkipped")]),
    disable_condition("results-have-one-sender", "src/clients/payout/payout_results.cpp",
                      "*sender != file.options.sender", make_file_test("ResultsNameTheRowsOfOneSender")),
    Mutation("unrecorded-row-needs-resume", PLAN, "unrecorded_count_ == 0 || options_.resumes", "true",
             make_plan_test("PaidRowThatTheResultsLackNeedsResume")),
    Mutation("conflict-stops-the-payout", PLAN, "RowStatus::conflict) report_conflict(",
             "RowStatus::unknown) report_conflict(", make_plan_test("NoOptionOverridesAConflictWithAPaidId")),
    Mutation("paid-row-is-not-corrected", PLAN, "change->second.is_replaceable && ", "",
             make_plan_test("NoOptionOverridesAConflictWithAPaidId")),
    Mutation("correction-names-its-attempt", PLAN, "corrects_failed_rows && is_latest_attempt", "corrects_failed_rows",
             make_plan_test("CorrectionReplacesOnlyTheRecordedAttempt")),
    Mutation("failed-row-needs-retry-option", PLAN, "has_failed && options_.retries_failed_rows", "has_failed",
             make_plan_test("RetriesOnlyAnUnchangedFailedRowOnRequest")),
    Mutation("aborted-row-is-not-retried", PLAN, " || row.result.outcome == Outcome::aborted", "",
             make_plan_test("RetriesOnlyAnUnchangedFailedRowOnRequest")),
    disable_condition("lost-cancellation-stops-the-payout", PLAN, "recorded.state == RecordedState::cancelled",
                      make_plan_test("CancellationThatTheLedgerLacksStopsEveryRun")),
    Mutation("lost-failure-needs-its-option", PLAN, "is_retry ? options_.retries_failed_rows",
             "is_retry ? true", make_plan_test("FailureThatTheLedgerLacksNeedsItsOption")),
    Mutation("removed-row-is-cancelled", PLAN, "result.status == PaymentState::cancelled",
             "result.status != PaymentState::applied",
             make_plan_test("RemovedRowMustBeCancelled")),
    Mutation("removed-paid-row-stops-the-payout", PLAN, "!is_paid && options_.cancels", "options_.cancels",
             make_plan_test("CancelsARemovedRowOnlyIfItIsUnpaid")),
]
