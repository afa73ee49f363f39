#pragma once

// The rules by which a client follows the attempts of one payment id. They do no I/O; see Payer.

#include <map>

#include "base/result.hpp"
#include "client/operation_reference.hpp"
#include "client/submission.hpp"

namespace proofledger {

struct KeyedPayment {
  /// From derive_payment_id().
  PaymentId id;
  /// Postings need their currency. Of a cosignature, only account_id and payment are read. AbortAttempt and CancelId
  /// are sent like any other operation.
  Operation operation;
  /// Makes one further attempt if an earlier call's attempt has failed with this operation.
  bool retries_failed = false;
  /// Makes `operation` the successor of this attempt, which must have failed. For AbortAttempt, the aborted attempt is
  /// that successor, and by default attempt 0.
  std::optional<uint16_t> replaced_attempt;
  /// derive_key_reference() of the key. A receipt with it matches an `operation` whose reference is zero.
  ClientReference key_reference;
  /// Finds a payment of an earlier version that the wallet's import did not match. Empty to skip that look-up.
  std::string key;
  /// The same for each cosigner whose payment id is not that of `key`.
  std::map<AccountId, std::string> cosigner_keys;
};

/// Sets the id, key_reference and key. Fails with "idempotency_key_invalid".
Result<KeyedPayment> make_keyed_payment(const Hash& chain_id, AccountId account_id, std::string_view key,
                                        const Operation& operation);

enum class PaymentState : uint8_t {
  /// No verified answer arrived, so the payment may be paid, now or later. Repeat it with the same id.
  unknown,
  /// Only from a look-up: a proof shows no attempt at proof_height.
  unused,
  applied,
  /// A proof shows that the last attempt at proof_height has failed or was aborted.
  failed,
  /// The id can never pay.
  cancelled,
  /// The last attempt has another operation, whose outcome the receipt shows. This call paid nothing.
  conflict,
};

/// Returns the enumerator's name.
const char* get_payment_status_name(PaymentState status);

struct PaymentResult {
  PaymentState status = PaymentState::unknown;
  /// The last used attempt, if there is a receipt.
  uint16_t attempt = 0;
  /// Of that attempt; for an imported key, of the original transaction. Its `proof` is null without one.
  SubmissionResult receipt;
  /// The receipt is not that of a transaction which this call signed.
  bool is_repeat = false;
  bool is_imported = false;
  /// The final height of the IdProof, or 0 if the result needed none.
  Height proof_height = 0;
  /// Only from a look-up: one producer's claim about the next attempt.
  std::optional<Outcome> pending_outcome;
  /// Set if and only if the status is `unknown`.
  std::optional<Error> error;
};

/// Returns the state in which the verified `receipt` leaves `id`, or nothing if it used no attempt of that id. A later
/// attempt may follow the status `failed`.
std::optional<PaymentResult> read_attempt_receipt(SubmissionResult receipt, AccountId account_id, const PaymentId& id);

/// Returns the attempt that `payment` may sign after `last`, which is `unused` or the last used attempt, or nothing.
/// Fails with "attempt_not_open" if payment.replaced_attempt is unused.
Result<std::optional<uint16_t>> choose_next_attempt(const KeyedPayment& payment, const PaymentResult& last);

/// Turns `last` into a conflict unless its operation is that of `payment`, or either one aborts or cancels. A zero
/// reference of `payment` matches any of an imported key.
PaymentResult compare_operations(const KeyedPayment& payment, PaymentResult last);

}  // namespace proofledger
