#pragma once

// The rules of reservations, which transition.cpp combines with the others.

#include "ledger/segment.hpp"
#include "ledger/transition.hpp"

namespace proofledger {

/// `transaction` reserves or resolves. This checks neither its postings nor its cosignatures.
bool has_valid_reservation_fields(const Transaction& transaction);

/// Returns nothing if `reservation` is open, and expired at the block's timestamp. An expiry has no failure outcome,
/// because anybody can sign one.
std::optional<SkipReason> check_expiry(const Reservation& reservation, const TransitionContext& context,
                                       const StateReader& state);

/// Returns the outcome of a reserve whose amount its sender could transfer to its recipient.
Outcome evaluate_reserve(AccountId payer, const Reserve& reserve, const StateReader& state);

/// Returns `applied` if the sender of the capture or void `transaction` may remove its reservation.
Outcome evaluate_resolution(const Transaction& transaction, const TransitionContext& context, const StateReader& state);

/// Returns the part of the balance of `account_id`, which has `record`, that `operation` cannot debit.
Amount get_withheld_amount(const Operation& operation, AccountId account_id, const AccountRecord& record,
                           const StateReader& state);

/// Sets the reservations of the accounts of `witness`. They reveal what its transactions read.
void export_witness_reservations(SegmentWitness& witness,
                                 const std::function<const ReservationSet&(AccountId)>& get_set);

/// Fails with "witness_invalid" if the accounts of `witness` hide a reservation that its transactions name.
Status check_witness_reservations(const SegmentWitness& witness);

}  // namespace proofledger
