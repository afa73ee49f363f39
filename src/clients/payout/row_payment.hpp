#pragma once

// Converts between the rows of a payout and the client library's payments.

#include "api/unmatched_payments.hpp"
#include "client/operation_reference.hpp"
#include "client/payment_attempts.hpp"
#include "payout/row_store.hpp"

namespace proofledger {

inline KeyedPayment make_row_payment(const PayoutRow& row, const CurrencyCode& currency) {
  KeyedPayment payment{
      .id = row.id, .operation = Transfer{row.recipient, row.amount, row.reference, currency}, .key = row.key};
  if (row.reference_text.empty()) payment.key_reference = derive_key_reference(row.key);
  return payment;
}

/// `result` must have a receipt.
inline PayoutRowResult make_row_result(const PaymentResult& result) {
  const bool is_cancelled = result.status == PaymentState::cancelled;
  return {.status = result.status == PaymentState::conflict ? RowStatus::conflict : RowStatus::finalized,
          .outcome = is_cancelled ? Outcome::cancelled : result.receipt.get_record().outcome,
          .attempt = result.attempt,
          .height = result.receipt.get_height()};
}

}  // namespace proofledger
