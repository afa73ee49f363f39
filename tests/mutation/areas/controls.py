from definitions import Mutation, Test, disable_condition

DIRECTORY = "src/state_machine/ledger/"
AUTHORITY = DIRECTORY + "authority.cpp"
CONTROLS = DIRECTORY + "account_controls.cpp"
RULES = DIRECTORY + "control_rules.cpp"
TABLE = DIRECTORY + "control_table.cpp"
TRANSACTION = DIRECTORY + "transaction.cpp"


def select_recovery_test(name):
    return [Test("ledger_tests", f"KeyRecoveryTest.{name}")]


def select_signer_test(name):
    return [Test("ledger_tests", f"SignerTest.{name}")]


THRESHOLD = select_signer_test("PaymentNeedsTheThresholdOfDistinctSigners")
OTHER_WALLET = select_signer_test("ApprovalForOneWalletDoesNotCountForAnotherWithTheSameSigners")
PERIOD = select_signer_test("LimitRestartsExactlyAtThePeriodBoundary")

MUTATIONS = [
    disable_condition("recovery-sender", RULES, "!is_by_recovery_account && !is_cancellation_by_owner",
                      select_recovery_test("OnlyTheRecoveryAccountRequestsAndCompletes")),
    disable_condition("recovery-time", RULES, "context.recovery_time_ms < request->due_time_ms",
                      select_recovery_test("KeyChangesAtTheDueTimeAndOnlyOnce")),
    Mutation("recovery-height", RULES, "context.height < request->due_height", "false",
             select_recovery_test("ClockJumpDoesNotShortenTheBlockCount")),
    Mutation("recovery-key", RULES, " || request->new_key != completion->new_key", "",
             select_recovery_test("AnotherKeyNeedsAnotherDelay")),
    disable_condition("recovery-generation", RULES, "request->generation != transaction.generation",
                      select_recovery_test("GenerationVoidsTheRequest")),
    disable_condition("recovery-frozen", RULES, "state.find_account(transaction.sender)->is_frozen",
                      select_recovery_test("FreezeStopsTheRecoveryAccountButNoCancellation")),
    Mutation("recovery-cancellation", TABLE, "controls.recovery.value().request.reset();", "",
             select_recovery_test("FirstOfACancellationAndACompletionInOneBlockWins")),
    Mutation("recovery-hidden", DIRECTORY + "account.cpp", " recovery_section_type,", "",
             select_recovery_test("ProofCannotHideTheRequest")),
    Mutation("signers-threshold", AUTHORITY, ">= policy.threshold", ">= policy.threshold - 1", THRESHOLD),
    disable_condition("signers-submitter", AUTHORITY, "!accepts_key(signing_key, account_key, controls)", THRESHOLD),
    Mutation("signers-other-wallet", AUTHORITY, "approval.account_id == account_id",
             "(true || approval.account_id == account_id)", OTHER_WALLET),
    Mutation("signers-message-account", TRANSACTION, "writer.write(account_id);", "std::ignore = account_id;",
             OTHER_WALLET),
    Mutation("signers-expiry", AUTHORITY, "approval.expiry_time_ms == 0 || expires_in_time",
             "true || expires_in_time", select_signer_test("TransactionCannotOutliveItsApproval")),
    Mutation("signers-hidden", DIRECTORY + "account.cpp", " signer_section_type,", "",
             select_signer_test("WitnessCannotHideTheSigners")),
    Mutation("hot-key-kinds", AUTHORITY, "&& is_payment_kind(transaction.operation)",
             "&& (true || is_payment_kind(transaction.operation))", select_signer_test("HotKeyOnlyPays")),
    Mutation("hot-key-without-limit", AUTHORITY, "policy.hot_key_limit != 0", "policy.threshold != 0",
             select_signer_test("KeyWithoutALimitHasNoAuthority")),
    Mutation("hot-key-spending", TABLE, "spent_amount += amount", "spent_amount = amount", PERIOD),
    Mutation("hot-key-falling-period", CONTROLS, "start_ms > period_start_ms", "start_ms != period_start_ms",
             select_signer_test("OscillatingClockRestartsNoPeriod")),
    Mutation("hot-key-overflow", AUTHORITY, "std::min(posting.amount, UINT64_MAX - total)", "posting.amount",
             select_signer_test("SumOfDebitsDoesNotOverflow")),
    Mutation("hot-key-reserve", AUTHORITY, "return reserve->amount;", "return reserve->amount * 0;",
             select_signer_test("ReserveCountsOnceAndAVoidRefundsNothing")),
    disable_condition("hot-key-release", "src/state_machine/ledger/transition.cpp",
                      "exceeds_hot_key_release(transaction, context, state)",
                      [Test("ledger_tests", "SignerTest.HotKeyReleasesNoMoreOfItsWalletsReservationThanItsLimit")]),
]
