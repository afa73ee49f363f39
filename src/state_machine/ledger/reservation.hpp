#pragma once

// The kinds of transaction that create and resolve reservations. docs/internals/ledger.md has their rules.

#include "ledger/operation_fields.hpp"

namespace proofledger {

inline constexpr uint64_t reservation_duration_ms_max = uint64_t{366} * 24 * 60 * 60 * 1000;

/// Withholds `amount` of the sender's balance from other debits. The transaction's payment id names the reservation.
struct Reserve {
  AccountId recipient = 0;
  /// The only account that may capture or void the reservation.
  AccountId resolver = 0;
  Amount amount = 0;
  /// Counts from the timestamp of the block that applies the transaction.
  uint64_t valid_for_ms = 0;
  ClientReference reference;
  CurrencyCode currency{};

  bool operator==(const Reserve&) const = default;
};

/// The terms of an applied Reserve. A resolution repeats them, so its effects follow from the transaction alone.
struct Reservation {
  PaymentId id;
  AccountId payer = 0;
  AccountId recipient = 0;
  AccountId resolver = 0;
  Amount amount = 0;
  ClientReference reference;
  CurrencyCode currency{};

  bool operator==(const Reservation&) const = default;
};

/// Removes the reservation, pays `amount` of it to its recipient, and applies `legs`; or does none of that.
struct CaptureReservation {
  Reservation reservation;
  Amount amount = 0;
  /// Fees and exchanges. The reservation does not authorize them, so their debited accounts sign as in AtomicTransfer.
  std::vector<Leg> legs;
  std::vector<Cosignature> cosignatures;

  bool operator==(const CaptureReservation&) const = default;
};
inline constexpr size_t capture_leg_count_max = leg_count_max - 1;

struct VoidReservation {
  Reservation reservation;

  bool operator==(const VoidReservation&) const = default;
};

/// Removes a reservation after its expiry time. The sender is the payer, but any key may sign.
struct ExpireReservation {
  Reservation reservation;

  bool operator==(const ExpireReservation&) const = default;
};

// Decoders apply these limits.
Status check_size_limits(const CaptureReservation& capture);
inline Status check_size_limits(const OneOf<Reserve, VoidReservation, ExpireReservation> auto& /*kind*/) {
  return {};
}

template <typename Kind>
concept ResolutionKind = OneOf<Kind, CaptureReservation, VoidReservation, ExpireReservation>;
template <typename Kind>
concept ReservationKind = std::same_as<Kind, Reserve> || ResolutionKind<Kind>;

/// In the order of the kinds.
enum class Resolution : uint8_t { captured, voided, expired };
inline constexpr std::array all_resolutions{Resolution::captured, Resolution::voided, Resolution::expired};

/// Returns the enumerator's name.
const char* get_resolution_name(Resolution resolution);

inline Reservation make_reservation(AccountId payer, const PaymentId& id, const Reserve& reserve) {
  return {id, payer, reserve.recipient, reserve.resolver, reserve.amount, reserve.reference, reserve.currency};
}

/// The id of a reservation has a lower number, as every id that a key derives.
inline constexpr uint32_t reservation_number_limit = uint32_t{1} << 28;

/// Returns the id of the payer that `resolution` uses, which thus finds its receipt. The three share one slot.
PaymentId derive_resolution_id(const Reservation& reservation, Resolution resolution);

/// Returns true for the numbers of derive_resolution_id(). No transaction may choose such an id.
inline bool is_resolution_id(const PaymentId& id) {
  return get_payment_number(id) / (4 * reservation_number_limit) == 1;
}

}  // namespace proofledger
