#pragma once

#include "client/client.hpp"

namespace proofledger {

struct Payment {
  AccountId sender = 0;
  AccountId recipient = 0;
  Amount amount = 0;
  /// The idempotency key. Without it the payment is a new one, and takes an unused nonce.
  std::optional<Nonce> nonce;
  /// Without it, a new payment gets a random reference, and a payment with a nonce matches any reference.
  std::optional<ClientReference> reference;
  /// See Client::choose_expiry_height().
  Duration validity = 10min;
  /// Called before each transaction is sent, so that the caller can record the nonce for a retry.
  std::function<void(const Transaction&)> on_signed;
};

/// Signs `transaction` with a randomized signature, submits it, and waits for its result, in which it sets is_repeat.
Result<SubmissionResult> sign_and_submit(Client& client, const SigningKey& key, Transaction transaction,
                                         const std::function<void(const Transaction&)>& on_signed = {});

/// Calls `send` with unused nonces of `sender`, by the claim of a producer, until the result is not a conflict. A false
/// claim causes only another attempt or a gap. If `requires_own_effect` is true, a repeat counts as a conflict.
Result<SubmissionResult> send_with_unused_nonce(Client& client, AccountId sender, bool requires_own_effect,
                                                const std::function<Result<SubmissionResult>(Nonce)>& send);

/// Signs and submits a transfer, and waits for its result. A new payment moves to another nonce only on a verified
/// receipt of a different transaction, so it pays at most once and never ends as a conflict. An error means that
/// nothing was paid. After `timed_out` or `rejected`, retry only with the nonce and reference of the result.
Result<SubmissionResult> send_payment(Client& client, const SigningKey& key, const Payment& payment);

}  // namespace proofledger
