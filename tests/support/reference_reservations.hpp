#pragma once

// The formats of reservations for the ReferenceModel, written from docs/reference/formats.md.

#include "ledger/reservation_set.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// Returns the terms that a capture, void or expiry names, or null.
const Reservation* find_reference_terms(const Operation& operation);

Amount sum_reference_amounts(std::span<const OpenReservation> entries);

/// Returns section 1 of an account with `entries`, which must not be empty.
Hash hash_reference_reservations(std::span<const OpenReservation> entries, uint64_t salt);

}  // namespace proofledger
