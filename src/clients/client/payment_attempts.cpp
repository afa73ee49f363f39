#include "client/payment_attempts.hpp"

#include <boost/algorithm/string/case_conv.hpp>

#include "api/unmatched_payments.hpp"
#include "ledger/attempt.hpp"

namespace proofledger {
namespace {

bool is_abort_or_cancellation(const Operation& operation) {
  return std::holds_alternative<AbortAttempt>(operation) || std::holds_alternative<CancelId>(operation);
}

/// Returns true if `reference` is the default of the payment's key. A trailing UUID may have had the other case.
bool is_key_reference(const KeyedPayment& payment, const std::optional<ClientReference>& reference) {
  constexpr size_t uuid_size = 36;
  if (reference == payment.key_reference) return true;
  if (payment.key_reference == ClientReference() || payment.key.size() < uuid_size) return false;
  const std::string prefix = payment.key.substr(0, payment.key.size() - uuid_size);
  const std::string suffix = payment.key.substr(prefix.size());
  const auto is_source = [&](const std::string& key) {
    return reference == derive_key_reference(key) && derive_payment_id({}, 0, key).value_or(PaymentId()) ==
                                                         derive_payment_id({}, 0, payment.key).value_or(PaymentId());
  };
  return is_source(prefix + boost::to_lower_copy(suffix, std::locale::classic())) ||
         is_source(prefix + boost::to_upper_copy(suffix, std::locale::classic()));
}

bool has_same_operation(const KeyedPayment& payment, const PaymentResult& last) {
  const Operation& used = last.receipt.transaction.operation;
  if (is_same_operation(payment.operation, used)) return true;
  return (last.is_imported || is_key_reference(payment, find_reference(used))) &&
         is_same_operation(payment.operation, replace_reference(used, {}));
}

}  // namespace

Result<KeyedPayment> make_keyed_payment(const Hash& chain_id, AccountId account_id, std::string_view key,
                                        const Operation& operation) {
  return derive_payment_id(chain_id, account_id, key).map([&](const PaymentId& id) {
    return KeyedPayment{
        .id = id, .operation = operation, .key_reference = derive_key_reference(key), .key = std::string(key)};
  });
}

const char* get_payment_status_name(PaymentState status) {
  constexpr std::array names{"unknown", "unused", "applied", "failed", "cancelled", "conflict"};
  return names.at(static_cast<size_t>(status));
}

std::optional<PaymentResult> read_attempt_receipt(SubmissionResult receipt, AccountId account_id, const PaymentId& id) {
  std::optional<PaymentResult> result;
  visit_used_attempts(receipt.transaction, receipt.get_record().outcome,
                      [&](AccountId used_account_id, const PaymentAttempt& used, AttemptState state) {
                        if (used_account_id != account_id || used.id != id) return;
                        const bool is_applied = state == AttemptState::applied;
                        const PaymentState status = state == AttemptState::failed ? PaymentState::failed
                                                    : is_applied                  ? PaymentState::applied
                                                                                  : PaymentState::cancelled;
                        result = PaymentResult{.status = status, .attempt = used.attempt};
                      });
  if (!result) return std::nullopt;
  result->is_imported = find_kind<ImportIds>(receipt.transaction.operation) != nullptr && !is_reserved_id(id);
  result->receipt = std::move(receipt);
  return result;
}

Result<std::optional<uint16_t>> choose_next_attempt(const KeyedPayment& payment, const PaymentResult& last) {
  const bool is_unused = last.status == PaymentState::unused;
  if (!is_unused && last.status != PaymentState::failed) return std::nullopt;
  if (payment.replaced_attempt && (is_unused || last.attempt < *payment.replaced_attempt)) {
    return make_error("attempt_not_open", "attempt {} of the idempotency key has not failed, because it is unused",
                      *payment.replaced_attempt);
  }
  if (is_unused) return 0;
  const bool is_retry =
      payment.retries_failed && !is_abort_or_cancellation(payment.operation) && has_same_operation(payment, last);
  if (is_retry || payment.replaced_attempt == last.attempt || std::holds_alternative<CancelId>(payment.operation))
    return static_cast<uint16_t>(last.attempt + 1);
  return std::nullopt;
}

PaymentResult compare_operations(const KeyedPayment& payment, PaymentResult last) {
  const bool is_imported_cancellation = last.is_imported && last.status == PaymentState::cancelled;
  if (last.receipt.proof && !is_imported_cancellation && !is_abort_or_cancellation(payment.operation) &&
      !is_abort_or_cancellation(last.receipt.transaction.operation) && !has_same_operation(payment, last)) {
    last.status = PaymentState::conflict;
  }
  return last;
}

}  // namespace proofledger
