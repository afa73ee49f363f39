#pragma once

// Reservations on top of a Payer, which sends a Reserve like any other keyed operation. See docs/use/reservations.md.

#include "client/payer.hpp"

namespace proofledger {

/// From verified receipts and id proofs.
struct ReservationState {
  OpenReservation terms;
  /// Absent if the reservation is open at proof_height, even past its expiry time.
  std::optional<Resolution> resolution;
  /// That of the resolution if there is one, and otherwise that of the reserve.
  SubmissionResult receipt;
  Height proof_height = 0;
};

/// Fails with "unknown_reservation" unless the verified `receipt` is that of an applied reserve.
Result<OpenReservation> read_reservation_receipt(const Receipt& receipt);

/// Fails with "unknown_reservation" unless `id` of `payer` has made a reservation in a final block.
Result<ReservationState> look_up_reservation(Client& client, AccountId payer, const PaymentId& id);

/// Returns the resolver's default idempotency key for the capture or void `operation`. The two kinds have different
/// keys, so the failure of one does not block the other.
std::string derive_resolution_key(const Operation& operation);

/// Submits the expiry, which needs no key. A leader does that by itself, so this only bypasses one that does not.
Result<SubmissionResult> expire_reservation(Client& client, const Reservation& reservation);

}  // namespace proofledger
