#pragma once

// Payments with nonces, which every wallet accepts. See client/payer.hpp for idempotency keys.

#include "client/attempt_id.hpp"
#include "client/operation_reference.hpp"
#include "client/signing.hpp"

namespace proofledger {

using SignedHandler = std::function<void(const Transaction&)>;

struct Payment {
  AccountId sender = 0;
  AccountId recipient = 0;
  Amount amount = 0;
  /// A repeat with it returns the original outcome. Without it the payment is a new one, and takes an unused nonce.
  std::optional<Nonce> nonce;
  /// Without it, a new payment gets a random reference, which a retry with its nonce may omit.
  std::optional<ClientReference> reference;
  /// See Client::choose_expiry_height().
  Duration validity = 10min;
  /// Called before each transaction is sent, so that the caller can record the nonce for a retry.
  SignedHandler on_signed;
};

/// Like Payment, for any operation.
struct OperationRequest {
  AccountId sender = 0;
  /// Postings need their currency.
  Operation operation;
  std::optional<Nonce> nonce;
  /// Replaces the reference by a random one if there is no nonce.
  bool generates_reference = false;
  Duration validity = 10min;
  /// See Transaction.
  uint64_t expiry_time_ms = 0;
  /// The key of each account that a cosignature of `operation` names.
  KeySeeds cosigner_key_seeds;
  SignedHandler on_signed;
  /// New without `nonce`, and otherwise that of the payment to retry. With it, `validity` sets an expiry time.
  std::optional<AttemptId> attempt_id;
  /// For wallets with signers.
  ApprovalSource approval_source;
};

/// Signs `transaction` in format 2 with a randomized signature, submits it, and waits for its result, in which it sets
/// is_repeat. It signs again if the generation has changed.
Result<SubmissionResult> sign_and_submit(Client& client, const SigningKey& key, Transaction transaction,
                                         const SignedHandler& on_signed = {}, const KeySeeds& cosigner_key_seeds = {},
                                         const ApprovalSource& approval_source = {});

/// Calls `send` with unused nonces of `sender`, until the result is not a conflict.
Result<SubmissionResult> send_with_unused_nonce(Client& client, AccountId sender,
                                                const std::function<Result<SubmissionResult>(Nonce)>& send);

/// Turns `result` into a repeat if its operation is that of `transaction`, apart from a random reference that one of
/// them omits. Fails with "reference_required" if `transaction` lacks only the reference that the other's caller gave,
/// and with "possible_duplicate" if the other lacks the attempt id of `transaction`, or may be a second draft of
/// format 1.
Result<SubmissionResult> resolve_given_nonce(const Transaction& transaction, SubmissionResult result);

/// The form of send_payment() for any operation.
Result<SubmissionResult> send_operation_once(Client& client, const SigningKey& key, const OperationRequest& request);

/// Signs and submits a transfer, and waits for its result. A new payment moves to another nonce only on a verified
/// receipt of a transaction that cannot be its retry, so it pays at most once and never ends as a conflict. An error
/// means that this call paid nothing. Without a receipt, retry only with the nonce and reference of the result.
Result<SubmissionResult> send_payment(Client& client, const SigningKey& key, const Payment& payment);

}  // namespace proofledger
