#include "client/payment.hpp"

#include "base/hex.hpp"
#include "client/nonce_choice.hpp"

namespace proofledger {
namespace {

constexpr unsigned conflict_count_max = 64;

/// Calls `send` with unused nonces until the result is not a conflict.
Result<SubmissionResult> retry_conflicts(Client& client, AccountId sender,
                                         const std::function<Result<SubmissionResult>(Nonce)>& send,
                                         const std::function<Result<Nonce>()>& choose_custom_nonce = {}) {
  for (unsigned conflict_count = 0; conflict_count < conflict_count_max; ++conflict_count) {
    Result<SubmissionResult> result =
        (choose_custom_nonce ? choose_custom_nonce() : choose_nonce(client, sender, conflict_count)).and_then(send);
    if (!result || result->status != SubmissionStatus::conflict) return result;
  }
  return make_error("nonce_contention",
                    "other transactions of sender {} took {} nonces in a row; this one had no effect", sender,
                    conflict_count_max);
}

SubmissionResult mark_repeat(SubmissionResult result) {
  result.status = SubmissionStatus::finalized;
  result.is_repeat = true;
  return result;
}

/// Decides what the receipt for a nonce that the client chose means for `transaction`.
Result<SubmissionResult> resolve_chosen_nonce(const Transaction& transaction, SubmissionResult result) {
  if (!result.proof || result.transaction == transaction) return result;
  const bool has_same_generated_reference =
      !has_caller_reference(transaction.operation) &&
      find_reference(transaction.operation).value_or(ClientReference()) != ClientReference() &&
      is_same_payment(transaction, result.transaction);
  if (has_same_generated_reference) return mark_repeat(std::move(result));
  if (!is_retry_of(result.transaction, transaction)) {
    result.status = SubmissionStatus::conflict;
    return result;
  }
  // Without the generated reference, a retry has the same bytes as an independent payment.
  return make_error("possible_duplicate",
                    "an equal transaction was given nonce {} of wallet {}, and has the outcome {} at height {}; this "
                    "one had no effect, so send it again only if that one was not its retry",
                    transaction.nonce, transaction.sender, get_outcome_name(result.get_record().outcome),
                    result.get_height());
}

Result<SubmissionResult> submit_signed_transaction(Client& client, const Transaction& transaction,
                                                   const std::function<void(const Transaction&)>& on_signed) {
  if (on_signed) on_signed(transaction);
  Result<SubmissionResult> result = client.submit_and_wait(transaction);
  if (result) result->is_repeat = result->status == SubmissionStatus::finalized && result->transaction != transaction;
  return result;
}

}  // namespace

// Verification accepts only canonical signatures, so nobody without the key can turn this one into another.
Result<SubmissionResult> sign_and_submit(Client& client, const SigningKey& key, Transaction transaction,
                                         const std::function<void(const Transaction&)>& on_signed) {
  sign_transaction_randomized(transaction, client.get_chain().chain_id, key);
  return submit_signed_transaction(client, transaction, on_signed);
}

Result<SubmissionResult> send_with_unused_nonce(Client& client, AccountId sender, bool requires_own_effect,
                                                const std::function<Result<SubmissionResult>(Nonce)>& send) {
  return retry_conflicts(client, sender, [&](Nonce nonce) {
    Result<SubmissionResult> result = send(nonce);
    if (result && requires_own_effect && result->is_repeat) result->status = SubmissionStatus::conflict;
    return result;
  });
}

Result<SubmissionResult> resolve_given_nonce(const Transaction& transaction, SubmissionResult result) {
  if (!result.proof || result.transaction == transaction) return result;
  if (is_retry_of(transaction, result.transaction) || is_retry_of(result.transaction, transaction)) {
    return mark_repeat(std::move(result));
  }
  const Operation& earlier = result.transaction.operation;
  if (!has_caller_reference(earlier) || !is_same_operation(transaction.operation, replace_reference(earlier, {}))) {
    return result;
  }
  return make_error(
      "reference_required",
      "an equal transaction used nonce {} of wallet {}, and has the outcome {} at height {}; this one had "
      "no effect. For the receipt, repeat with its reference {}. Versions before 0.2.1 chose a random "
      "reference if none was given, so an unfamiliar one does not show that it is another payment",
      transaction.nonce, transaction.sender, get_outcome_name(result.get_record().outcome), result.get_height(),
      format_hex(find_reference(earlier).value()));
}

Result<SubmissionResult> check_attempt_id(const std::optional<AttemptId>& attempt_id, SubmissionResult result) {
  if (!attempt_id || !result.is_repeat || get_attempt_id(result.transaction) == *attempt_id) return result;
  return make_error(
      "possible_duplicate",
      "an equal transaction that is not attempt {} used nonce {} of wallet {}, and has the outcome {} at "
      "height {}; this one had no effect. That is another payment only if this attempt id is the last "
      "that the first command printed, every retry had that id, and none was signed with a key that this command lacks",
      format_hex(*attempt_id), result.transaction.nonce, result.transaction.sender,
      get_outcome_name(result.get_record().outcome), result.get_height());
}

Result<SubmissionResult> send_operation_once(Client& client, const SigningKey& key, const OperationRequest& request) {
  Transaction transaction{.sender = request.sender, .operation = request.operation};
  const Hash& chain_id = client.get_chain().chain_id;
  const auto send = [&](Nonce nonce, NonceOrigin origin) {
    return client.choose_expiry_height(request.validity)
        .and_then([&](Height expiry_height) -> Result<SubmissionResult> {
          transaction.nonce = nonce;
          transaction.expiry_height = encode_nonce_origin(expiry_height, origin);
          if (request.add_cosignatures) PROOFLEDGER_RETURN_IF_ERROR(request.add_cosignatures(transaction));
          if (request.nonce && request.attempt_id) {
            transaction = sign_retry(transaction, chain_id, key, *request.attempt_id);
          } else {
            sign_transaction_randomized(transaction, chain_id, key);
          }
          return submit_signed_transaction(client, transaction, request.on_signed);
        });
  };
  if (request.nonce) {
    return send(*request.nonce, NonceOrigin::caller)
        .and_then(std::bind_front(resolve_given_nonce, std::cref(transaction)))
        .and_then([&](SubmissionResult result) -> Result<SubmissionResult> {
          if (request.attempt_id && is_signed_retry(result.transaction, chain_id, key, *request.attempt_id))
            return result;
          return check_attempt_id(request.attempt_id, std::move(result));
        });
  }
  if (request.generates_reference) transaction.operation = replace_reference(request.operation, generate_reference());
  return retry_conflicts(
      client, request.sender,
      [&](Nonce nonce) {
        return send(nonce, NonceOrigin::client).and_then(std::bind_front(resolve_chosen_nonce, std::cref(transaction)));
      },
      request.choose_nonce);
}

Result<SubmissionResult> send_payment(Client& client, const SigningKey& key, const Payment& payment) {
  const Transfer transfer{payment.recipient, payment.amount, payment.reference.value_or(ClientReference())};
  return send_operation_once(client, key,
                             {.sender = payment.sender,
                              .operation = transfer,
                              .nonce = payment.nonce,
                              .generates_reference = !payment.reference,
                              .validity = payment.validity,
                              .on_signed = payment.on_signed,
                              .attempt_id = payment.attempt_id});
}

}  // namespace proofledger
