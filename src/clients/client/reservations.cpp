#include "client/reservations.hpp"

#include "base/hex.hpp"
#include "client/payment.hpp"

namespace proofledger {

Result<OpenReservation> read_reservation_receipt(const Receipt& receipt) {
  const Transaction& transaction = receipt.transaction;
  const auto* reserve = find_kind<Reserve>(transaction.operation);
  if (const Outcome outcome = receipt.proof.records.front().outcome;
      reserve == nullptr || outcome != Outcome::applied) {
    return make_error("unknown_reservation",
                      "the transaction has the kind {} and the outcome {}, expected an applied reserve",
                      operation_kind_names.at(transaction.operation.index()), get_outcome_name(outcome));
  }
  return OpenReservation{find_reservation(transaction).value(),
                         receipt.proof.finality.headers.front().timestamp_ms + reserve->valid_for_ms};
}

Result<ReservationState> look_up_reservation(Client& client, AccountId payer, const PaymentId& id) {
  const Payer reader(client, payer);
  const Result<PaymentResult> reserve = reader.look_up_payment(id);
  PROOFLEDGER_RETURN_IF_ERROR(reserve);
  if (!reserve->receipt.proof) {
    return make_error("unknown_reservation", "wallet {} has not used the reservation's key up to height {}", payer,
                      reserve->proof_height);
  }
  const Result<OpenReservation> terms = read_reservation_receipt(reserve->receipt.extract_receipt());
  PROOFLEDGER_RETURN_IF_ERROR(terms);
  std::array<PaymentId, all_resolutions.size()> ids;
  std::ranges::transform(all_resolutions, ids.begin(), std::bind_front(derive_resolution_id, terms->reservation));
  const Result<std::vector<PaymentResult>> results = reader.look_up_payments(ids);
  PROOFLEDGER_RETURN_IF_ERROR(results);
  ReservationState state{.terms = *terms,
                         .receipt = reserve->receipt,
                         .proof_height = std::max(results->front().proof_height, reserve->receipt.get_height())};
  for (size_t index = 0; index < ids.size(); ++index) {
    if ((*results)[index].status != PaymentState::applied) continue;
    state.resolution = all_resolutions.at(index);
    state.receipt = (*results)[index].receipt;
  }
  return state;
}

// The number stays last, so that consecutive reservations give consecutive keys.
std::string derive_resolution_key(const Operation& operation) {
  const Reservation& reservation = find_resolution(operation).value().reservation;
  return fmt::format("{}/{}/{}/{}", operation_kind_names.at(operation.index()), reservation.payer,
                     format_hex(reservation.id).substr(0, 2 * payment_id_stem_size),
                     get_payment_number(reservation.id));
}

Result<SubmissionResult> expire_reservation(Client& client, const Reservation& reservation) {
  Transaction transaction = make_expiry_transaction(reservation);
  transaction.expiry_height = no_expiry_height;
  return sign_and_submit(client, SigningKey(KeySeed()), std::move(transaction));
}

}  // namespace proofledger
