from definitions import Mutation, Test, disable_check, disable_condition

DIRECTORY = "src/state_machine/ledger/"
RULES = DIRECTORY + "reservation_rules.cpp"
TRANSITION = DIRECTORY + "transition.cpp"


def select_test(name):
    return [Test("ledger_tests", f"ReservationTest.{name}")]


WITHHELD = select_test("NoOtherDebitSpendsTheReservedAmount")
ONLY_RESOLUTION = select_test("PartialCaptureReleasesTheRemainderAndIsTheOnlyResolution")
RESOLVER = select_test("OnlyTheNamedResolverResolves")
EXPIRY = select_test("AnyKeyExpiresItAfterTheExpiryTime")
EXPIRY_ID = select_test("ExpiryUsesNoOtherIdOrNonce")
WITNESS = select_test("WitnessCannotHideReservations")

MUTATIONS = [
    disable_condition("reservation-withheld", TRANSITION, "debited->has_reservations", WITHHELD),
    Mutation("reservation-released", RULES, "is_releasing ? capture->reservation.amount : 0",
             "is_releasing ? 2 * capture->reservation.amount : 0",
             select_test("FeeLegSpendsTheRemainderButNoOtherReservation")),
    Mutation("reservation-capture-amount", RULES, "capture->amount <= reservation->amount",
             "capture->amount <= 2 * reservation->amount", ONLY_RESOLUTION),
    disable_condition("reservation-resolver", RULES, "transaction.sender != reservation.resolver", RESOLVER),
    Mutation("reservation-terms", DIRECTORY + "reservation_set.cpp", "get_leaf_key(node) != key", "false", RESOLVER),
    Mutation("reservation-other-resolver", DIRECTORY + "reservation.cpp", "reservation.resolver)", "AccountId{0})",
             RESOLVER),
    Mutation("reservation-late-capture", RULES, "is_late ? Outcome::reservation_expired", "is_late ? Outcome::applied",
             EXPIRY),
    Mutation("reservation-early-expiry", RULES, "expiry_time_ms && *expiry_time_ms < context",
             "expiry_time_ms && *expiry_time_ms <= context", EXPIRY),
    Mutation("reservation-expiry-sender", RULES, "transaction.sender == reservation->payer", "true", EXPIRY_ID),
    Mutation("reservation-expiry-id", RULES,
             "transaction.payment == PaymentAttempt{derive_resolution_id(*reservation, Resolution::expired)}", "true",
             EXPIRY_ID),
    Mutation("reservation-leg-signature", DIRECTORY + "effects.cpp", "if (posting.is_reserved) return;",
             "if (find_resolution(operation)) return;", select_test("ResolverCannotDebitThePayerInALeg")),
    disable_condition("reservation-funds", DIRECTORY + "account.cpp",
                      "account.reservations.get_amount() > account.balance",
                      [Test("ledger_tests", "ReservationSetTest.SnapshotAccountNeedsTheTermsAndTheFunds")]),
    disable_check("reservation-witness", DIRECTORY + "segment.cpp", "check_witness_reservations(witness)", WITNESS),
    Mutation("reservation-resolution-id", DIRECTORY + "id_rules.hpp", " && !is_resolution_id(id)", "",
             select_test("PayerCannotUseTheIdOfAResolution")),
    disable_condition("reservation-budget", "src/full_node/admission/reservation_budget.hpp", "total_count >= budget",
                      [Test("ingress_tests",
                            "ReservationAdmissionTest.FromTheBudgetOnOnlyWalletsWithFewReservationsAddAny")]),
]
