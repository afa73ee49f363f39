#include "client/payment.hpp"

#include "base/hex.hpp"
#include "client/nonce_choice.hpp"

namespace proofledger {
namespace {

constexpr unsigned conflict_count_max = 64;

SubmissionResult mark_repeat(SubmissionResult result) {
  result.status = SubmissionStatus::finalized;
  result.is_repeat = true;
  return result;
}

/// Returns true if `retry` is `original` without its generated reference.
bool omits_generated_reference(const Operation& retry, const Operation& original) {
  return !has_caller_reference(original) && is_same_operation(retry, replace_reference(original, {}));
}

/// Returns true if `draft` may have drawn its nonce, and `other`, an equal transaction with that nonce, is not the same
/// draft. Versions 0.2.0 and 0.2.1 drew from the nonces of first_draft_nonce on, and stored no attempt id.
bool may_be_other_draft(const Transaction& draft, const Transaction& other) {
  constexpr Nonce first_draft_nonce = Nonce{3} << 62;
  return draft.format == TransactionFormat::version_1 && draft.nonce >= first_draft_nonce &&
         draft.expiry_height != other.expiry_height && !has_generated_reference(draft.operation) &&
         !has_generated_reference(other.operation);
}

/// Decides what another transaction's receipt means for `request`, whose nonce the client chose for `transaction`
/// after `final_height`.
Result<SubmissionResult> resolve_chosen_nonce(const OperationRequest& request, const Transaction& transaction,
                                              Height final_height, SubmissionResult result) {
  if (!result.is_repeat && result.status != SubmissionStatus::conflict) return result;
  const std::optional<AttemptId> attempt_id = find_attempt_id(transaction);
  if (result.is_repeat && attempt_id && attempt_id == find_attempt_id(result.transaction)) return result;
  // Only on_signed discloses the nonce, so a retry follows that call, and has its nonce from the caller.
  const bool may_be_retry =
      request.on_signed && result.get_height() > final_height &&
      find_nonce_origin(result.transaction) != NonceOrigin::client &&
      (result.is_repeat || omits_generated_reference(result.transaction.operation, transaction.operation));
  if (!may_be_retry) {
    result.status = SubmissionStatus::conflict;
    return result;
  }
  if (result.is_repeat && request.generates_reference) return result;
  return make_error(
      "possible_duplicate",
      "an equal transaction used nonce {} of wallet {}, and has the outcome {} at height {}; this one had "
      "no effect, so send it again only if that one was not its retry. Idempotency keys tell the two apart",
      transaction.nonce, transaction.sender, get_outcome_name(result.get_record().outcome), result.get_height());
}

}  // namespace

// Verification accepts only canonical signatures, so nobody without the key can turn this one into another.
Result<SubmissionResult> sign_and_submit(Client& client, const SigningKey& key, Transaction transaction,
                                         const SignedHandler& on_signed, const KeySeeds& cosigner_key_seeds,
                                         const ApprovalSource& approval_source) {
  const Hash& chain_id = client.get_chain().chain_id;
  transaction.format = TransactionFormat::version_2;
  Result<SigningContext> context = client.get_signing_context();
  PROOFLEDGER_RETURN_IF_ERROR(context);
  while (true) {
    transaction.generation = context->generation;
    PROOFLEDGER_RETURN_IF_ERROR(collect_approvals(transaction, approval_source));
    PROOFLEDGER_RETURN_IF_ERROR(sign_cosignatures(transaction, chain_id, key.get_public_key(), cosigner_key_seeds));
    sign_transaction_randomized(transaction, chain_id, key);
    if (on_signed) on_signed(transaction);
    Result<SubmissionResult> result = client.submit_and_wait(transaction);
    PROOFLEDGER_RETURN_IF_ERROR(result);
    result->is_repeat = result->status == SubmissionStatus::finalized && result->transaction != transaction;
    if (!needs_new_signature(*result, /*renews_expiry=*/false)) return result;
    context = client.prove_registry().and_then([&](const RegistryAnswer&) { return client.get_signing_context(); });
    if (!context || context->generation == transaction.generation) return result;
  }
}

Result<SubmissionResult> send_with_unused_nonce(Client& client, AccountId sender,
                                                const std::function<Result<SubmissionResult>(Nonce)>& send) {
  for (unsigned conflict_count = 0; conflict_count < conflict_count_max; ++conflict_count) {
    Result<SubmissionResult> result = choose_nonce(client, sender, conflict_count).and_then(send);
    if (!result || result->status != SubmissionStatus::conflict) return result;
  }
  return make_error("nonce_contention",
                    "other transactions of sender {} took {} nonces in a row; this one had no effect", sender,
                    conflict_count_max);
}

Result<SubmissionResult> resolve_given_nonce(const Transaction& transaction, SubmissionResult result) {
  if (!result.proof || result.transaction == transaction) return result;
  const Operation& earlier = result.transaction.operation;
  if (is_same_payment(transaction, result.transaction) || omits_generated_reference(transaction.operation, earlier) ||
      omits_generated_reference(earlier, transaction.operation)) {
    if (may_be_other_draft(transaction, result.transaction)) {
      return make_error(
          "possible_duplicate",
          "another draft of an equal operation used nonce {} of wallet {}, and has the outcome {} at height {}; this "
          "one had no effect. Drafts before version 0.3.0 have no attempt id, so draft it again only if neither was "
          "the other's retry",
          transaction.nonce, transaction.sender, get_outcome_name(result.get_record().outcome), result.get_height());
    }
    const std::optional<AttemptId> attempt_id = find_attempt_id(transaction);
    if (!attempt_id || attempt_id == find_attempt_id(result.transaction)) return mark_repeat(std::move(result));
    return make_error(
        "possible_duplicate",
        "an equal transaction without attempt id {} used nonce {} of wallet {}, and has the outcome {} at height {}; "
        "this one had no effect. That is another payment only if this nonce and id are the last that the command "
        "printed, and every retry had both",
        format_hex(*attempt_id), transaction.nonce, transaction.sender, get_outcome_name(result.get_record().outcome),
        result.get_height());
  }
  if (!is_same_operation(transaction.operation, replace_reference(earlier, {}))) return result;
  return make_error(
      "reference_required",
      "an equal transaction used nonce {} of wallet {}, and has the outcome {} at height {}; this one had "
      "no effect. For the receipt, repeat with its reference {}. Versions before 0.2.1 chose a random "
      "reference if none was given, so an unfamiliar one does not show that it is another payment",
      transaction.nonce, transaction.sender, get_outcome_name(result.get_record().outcome), result.get_height(),
      format_hex(find_reference(earlier).value()));
}

Result<SubmissionResult> send_operation_once(Client& client, const SigningKey& key, const OperationRequest& request) {
  Transaction transaction{
      .sender = request.sender, .operation = request.operation, .expiry_time_ms = request.expiry_time_ms};
  const Result<SigningContext> context = client.get_signing_context();
  PROOFLEDGER_RETURN_IF_ERROR(context);
  const auto send = [&](Nonce nonce) {
    return client.choose_expiry_height(request.validity).and_then([&](Height expiry_height) {
      transaction.nonce = nonce;
      transaction.expiry_height = expiry_height;
      if (request.attempt_id) {
        set_attempt_id(transaction, *request.attempt_id, request.nonce ? NonceOrigin::caller : NonceOrigin::client);
        if (request.expiry_time_ms == 0) transaction.expiry_time_ms = choose_expiry_time_ms(*context, request.validity);
      }
      return sign_and_submit(client, key, transaction, request.on_signed, request.cosigner_key_seeds,
                             request.approval_source);
    });
  };
  if (request.nonce) {
    return send(*request.nonce).and_then([&](SubmissionResult result) -> Result<SubmissionResult> {
      // `transaction` is unsigned, so only sign_and_submit() can recognize the receipt of this call.
      if (result.status == SubmissionStatus::finalized && !result.is_repeat) return result;
      return resolve_given_nonce(transaction, std::move(result));
    });
  }
  if (request.generates_reference) transaction.operation = replace_reference(request.operation, generate_reference());
  return send_with_unused_nonce(client, request.sender, [&](Nonce nonce) {
    return send(nonce).and_then([&](SubmissionResult result) {
      return resolve_chosen_nonce(request, transaction, context->height, std::move(result));
    });
  });
}

Result<SubmissionResult> send_payment(Client& client, const SigningKey& key, const Payment& payment) {
  const Result<AccountProofAnswer> sender = client.prove_account(payment.sender);
  PROOFLEDGER_RETURN_IF_ERROR(sender);
  const Transfer transfer{payment.recipient, payment.amount, payment.reference.value_or(ClientReference()),
                          sender->proof.account.currency};
  return send_operation_once(client, key,
                             {.sender = payment.sender,
                              .operation = transfer,
                              .nonce = payment.nonce,
                              .generates_reference = !payment.reference,
                              .validity = payment.validity,
                              .on_signed = payment.on_signed});
}

}  // namespace proofledger
