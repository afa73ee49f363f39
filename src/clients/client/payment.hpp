#pragma once

#include "client/client.hpp"
#include "client/retry_identity.hpp"

namespace proofledger {

struct Payment {
  AccountId sender = 0;
  AccountId recipient = 0;
  Amount amount = 0;
  /// The idempotency key. Without it the payment is a new one, and takes an unused nonce.
  std::optional<Nonce> nonce;
  /// Without it, a new payment gets a random reference, which a retry with its nonce may omit.
  std::optional<ClientReference> reference;
  /// See Client::choose_expiry_height().
  Duration validity = 10min;
  /// Called before each transaction is sent, so that the caller can record the nonce for a retry.
  std::function<void(const Transaction&)> on_signed;
  /// With `nonce`: get_attempt_id() of the transaction for which a call without a nonce chose it. A retry with it never
  /// returns the outcome of another call's equal payment. Two such retries can be one transaction, without is_repeat.
  std::optional<AttemptId> attempt_id;
};

/// Signs `transaction` with a randomized signature, submits it, and waits for its result, in which it sets is_repeat.
Result<SubmissionResult> sign_and_submit(Client& client, const SigningKey& key, Transaction transaction,
                                         const std::function<void(const Transaction&)>& on_signed = {});

/// Calls `send` with unused nonces of `sender`, until the result is not a conflict. If `requires_own_effect` is true, a
/// repeat counts as a conflict.
Result<SubmissionResult> send_with_unused_nonce(Client& client, AccountId sender, bool requires_own_effect,
                                                const std::function<Result<SubmissionResult>(Nonce)>& send);

/// Turns `result` into a repeat if its transaction and `transaction` are attempts of one operation. Fails with
/// "reference_required" if `transaction` lacks only the reference that the other's caller gave.
Result<SubmissionResult> resolve_given_nonce(const Transaction& transaction, SubmissionResult result);

/// Fails with "possible_duplicate" if `attempt_id` is set, and `result` is a repeat of a transaction with another id.
Result<SubmissionResult> check_attempt_id(const std::optional<AttemptId>& attempt_id, SubmissionResult result);

/// Like Payment, for any operation.
struct OperationRequest {
  AccountId sender = 0;
  Operation operation;
  std::optional<Nonce> nonce;
  /// Replaces the reference by a random one if there is no nonce.
  bool generates_reference = false;
  Duration validity = 10min;
  /// Called before the sender signs each transaction, which is not sent after an error.
  std::function<Status(Transaction&)> add_cosignatures;
  std::function<void(const Transaction&)> on_signed;
  /// Without `nonce`, replaces the choice of the lowest unused one. It is called again after each conflict.
  std::function<Result<Nonce>()> choose_nonce;
  std::optional<AttemptId> attempt_id;
};

/// The form of send_payment() for any operation.
Result<SubmissionResult> send_operation_once(Client& client, const SigningKey& key, const OperationRequest& request);

/// Signs and submits a transfer, and waits for its result. A new payment moves to another nonce only on a verified
/// receipt of a transaction that is not its retry, so it pays at most once and never ends as a conflict. An error means
/// that this call paid nothing. After `timed_out` or `rejected`, retry only with the nonce and reference of the result.
Result<SubmissionResult> send_payment(Client& client, const SigningKey& key, const Payment& payment);

}  // namespace proofledger
