#include "client/payer.hpp"

#include <thread>

#include "api/payment_status.hpp"
#include "api/unmatched_payments.hpp"
#include "client/operation_reference.hpp"
#include "client/payment_lookup.hpp"
#include "client/transient_error.hpp"
#include "ledger/randomized_signing.hpp"
#include "ledger/transaction_format.hpp"

namespace proofledger {
namespace {

constexpr Duration signature_validity = 10min;
/// Before a round that repeats a step: a producer lags, or refuses the generation that it proves.
constexpr Duration repeat_delay = 50ms;

/// Replaces the receipt of an import by that of the transaction which it names.
Status fetch_original(Client& client, AccountId account_id, const PaymentId& id, PaymentResult& result) {
  const ImportedId* imported = find_imported_id(result.receipt.transaction, id);
  if (imported == nullptr || !imported->original) return {};
  const auto [sender, nonce] = *imported->original;
  const Result<LookupAnswer> answer = client.look_up_transaction({sender, nonce});
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const std::optional<Receipt>& receipt = answer->receipt;
  if (!receipt || get_attempt_state(receipt->proof.records.front().outcome, 0) != AttemptState::applied ||
      !is_signer(receipt->transaction, account_id)) {
    return make_error(
        "idempotency_conflict",
        "the key was imported as nonce {} of wallet {}, which is no applied transaction that wallet {} signed", nonce,
        sender, account_id);
  }
  result.receipt = {.status = SubmissionStatus::finalized,
                    .transaction = receipt->transaction,
                    .proof = std::make_shared<const OutcomeProof>(receipt->proof)};
  return {};
}

/// Returns the id of the unmatched payments that `payment` may repeat if its key had a caller's reference.
std::optional<PaymentId> find_tagged_id(const KeyedPayment& payment) {
  const KeyTag tag = derive_key_tag(payment.key);
  if (is_repeatable_kind(payment.operation)) return derive_tagged_id(payment.operation, tag);
  if (std::holds_alternative<CancelId>(payment.operation) || std::holds_alternative<AbortAttempt>(payment.operation))
    return derive_tag_id(tag);
  return std::nullopt;
}

Error describe_tagged_payment(const KeyedPayment& payment, const PaymentResult& earlier) {
  const Transaction& transaction = earlier.receipt.transaction;
  if (!is_repeatable_kind(payment.operation)) {
    return {"possible_duplicate",
            fmt::format("an earlier version may have paid this key: the wallet's import found no key for nonce {}, "
                        "which was applied and has the 16-bit tag of this key. This request had no effect",
                        transaction.nonce)};
  }
  return {
      "possible_duplicate",
      fmt::format("the wallet's import found no key for an equal operation with the 16-bit tag of this key, which "
                  "{}. This request had no effect; if it is another obligation, give it another key",
                  earlier.status == PaymentState::applied ? fmt::format("was applied with nonce {}", transaction.nonce)
                                                          : "had failed")};
}

}  // namespace

/// One call of send_payments(). It alternates between submitting attempts and looking up those that did not end an id.
class Payer::Run {
 public:
  /// With `signed_transaction`, `payments` has only its payment.
  Run(const Payer& payer, std::span<const KeyedPayment> payments, const Transaction* signed_transaction = nullptr)
      : payer_(payer), payments_(payments), signed_transaction_(signed_transaction), results_(payments.size()) {}

  std::vector<PaymentResult> run() && {
    const auto deadline = std::chrono::steady_clock::now() + payer_.client_.get_settings().submission_timeout;
    start_steps();
    while (!unsent_.empty() || !unresolved_.empty()) {
      run_step(std::exchange(unsent_, {}), &Run::submit_attempts);
      run_step(std::exchange(unresolved_, {}), &Run::resolve_attempts);
      if (!repeat_cause_) continue;
      if (std::chrono::steady_clock::now() >= deadline) {
        for (auto* steps : {&unsent_, &unresolved_}) fail_steps(std::exchange(*steps, {}), *repeat_cause_);
      }
      repeat_cause_.reset();
      std::this_thread::sleep_for(repeat_delay);
    }
    return std::move(results_);
  }

 private:
  struct Step {
    size_t index = 0;
    /// The attempt to submit, or the one that was.
    uint16_t attempt = 0;
  };

  void start_steps() {
    const Result<std::map<size_t, PaymentResult>> unmatched = payer_.find_unmatched_payments(payments_);
    for (size_t index = 0; index < payments_.size(); ++index) {
      if (!unmatched) {
        results_[index].error = unmatched.error();
      } else if (const auto result = unmatched->find(index); result != unmatched->end()) {
        results_[index] = compare_operations(payments_[index], result->second);
        results_[index].is_repeat = !result->second.error;
      } else if (const Status status = check_cosigner_keys(payments_[index]); !status) {
        refuse_payment(index, status.error());
      } else {
        (payments_[index].replaced_attempt ? unresolved_ : unsent_).push_back({.index = index});
      }
    }
  }

  Status check_cosigner_keys(const KeyedPayment& payment) {
    if (payment.key.empty() && payment.cosigner_keys.empty()) return {};
    for (const Cosignature& cosignature : get_cosignatures(payment.operation)) {
      if (!cosignature.payment) continue;
      const Payer& cosigner =
          cosigners_.try_emplace(cosignature.account_id, payer_.client_, cosignature.account_id).first->second;
      if (cosigner_error_) return tl::unexpected(*cosigner_error_);
      const Status status = check_cosigner_key(cosigner, cosignature.payment->id, payment);
      // The cosigner's own service checks a wallet that the token cannot read, and the ledger refuses an absent one.
      if (status || status.error().code == "forbidden" || status.error().code == "unknown_account") continue;
      if (is_transient_error(status.error())) cosigner_error_ = status.error();
      return status;
    }
    return {};
  }

  /// Fails if an unmatched payment of the cosigner's import may have used its key, which has `id`.
  Status check_cosigner_key(const Payer& cosigner, const PaymentId& id, const KeyedPayment& payment) const {
    const AccountId account_id = cosigner.account_id_;
    const auto own_key = payment.cosigner_keys.find(account_id);
    const Result<KeyedPayment> keyed =
        make_keyed_payment(payer_.client_.get_chain().chain_id, account_id,
                           own_key == payment.cosigner_keys.end() ? payment.key : own_key->second, payment.operation);
    if (!keyed || keyed->id != id) {
      // The cosigner of a finished transaction had its key checked when it signed.
      if (signed_transaction_ != nullptr) return {};
      const Result<bool> is_needed = cosigner.has_unmatched_payments();
      PROOFLEDGER_RETURN_IF_ERROR(is_needed);
      if (!*is_needed) return {};
      return make_error("possible_duplicate",
                        "the import of cosigner {} has unmatched payments, so cosigner_keys needs the key of its id",
                        account_id);
    }
    const Result<std::map<size_t, PaymentResult>> unmatched = cosigner.find_unmatched_payments({&*keyed, 1});
    PROOFLEDGER_RETURN_IF_ERROR(unmatched);
    if (unmatched->empty()) return {};
    return make_error("possible_duplicate",
                      "an earlier version may have used the key of cosigner {}: its import has an unmatched payment "
                      "with the reference or the tag of that key. This request had no effect",
                      account_id);
  }

  /// A repeat keeps the result of a key that has ended.
  void refuse_payment(size_t index, const Error& error) {
    results_[index].error = error;
    if (is_transient_error(error)) return;
    Result<PaymentResult> last = payer_.look_up_payment(payments_[index].id);
    if (!last) {
      results_[index].error = last.error();
    } else if (last->status == PaymentState::applied || last->status == PaymentState::cancelled) {
      finish_step({.index = index}, std::move(*last));
    }
  }

  void run_step(const std::vector<Step>& steps, Status (Run::*run_steps)(const std::vector<Step>&)) {
    if (steps.empty()) return;
    if (const Status status = (this->*run_steps)(steps); !status) fail_steps(steps, status.error());
  }

  void fail_steps(std::span<const Step> steps, const Error& error) {
    for (const Step& step : steps) results_[step.index].error = error;
  }

  void finish_step(const Step& step, PaymentResult result) {
    const auto own = own_signatures_.find(result.receipt.transaction.signature);
    // Equal rows share one transaction, which is new only for the first.
    result.is_repeat = own == own_signatures_.end() || std::exchange(own->second, true);
    results_[step.index] = compare_operations(payments_[step.index], std::move(result));
  }

  Result<std::vector<Transaction>> sign_attempts(std::span<const Step> steps) const {
    if (signed_transaction_ != nullptr) return std::vector{*signed_transaction_};
    const PayerOptions& options = payer_.options_;
    if (!options.key_seed) return make_error("wrong_key", "the payer of wallet {} has no key_seed", payer_.account_id_);
    const Result<SigningContext> context = payer_.client_.get_signing_context();
    PROOFLEDGER_RETURN_IF_ERROR(context);
    const Hash& chain_id = payer_.client_.get_chain().chain_id;
    const PublicKey public_key = SigningKey(*options.key_seed).get_public_key();
    const uint64_t expiry_time_ms =
        options.expiry_time_ms.value_or(choose_expiry_time_ms(*context, signature_validity));
    std::vector<Transaction> transactions;
    transactions.reserve(steps.size());
    for (const Step& step : steps) {
      const KeyedPayment& payment = payments_[step.index];
      PROOFLEDGER_RETURN_IF_ERROR(check_operation_format(payment.operation, TransactionFormat::version_2));
      transactions.push_back(make_attempt_transaction(payer_.account_id_, {payment.id, step.attempt}, payment.operation,
                                                      context->generation, expiry_time_ms));
      PROOFLEDGER_RETURN_IF_ERROR(collect_approvals(transactions.back(), options.approval_source));
      PROOFLEDGER_RETURN_IF_ERROR(
          sign_cosignatures(transactions.back(), chain_id, public_key, options.cosigner_key_seeds));
    }
    sign_transactions_randomized(transactions, chain_id, *options.key_seed);
    return transactions;
  }

  Status submit_attempts(const std::vector<Step>& steps) {
    const Result<std::vector<Transaction>> transactions = sign_attempts(steps);
    PROOFLEDGER_RETURN_IF_ERROR(transactions);
    for (const Transaction& transaction : *transactions) own_signatures_.try_emplace(transaction.signature, false);
    Result<std::vector<SubmissionResult>> results = payer_.client_.submit_and_wait(*transactions);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    PROOFLEDGER_RETURN_IF_ERROR(payer_.client_.check_chain());
    std::vector<Step> stale_steps;
    for (size_t offset = 0; offset < steps.size(); ++offset) {
      const Step& step = steps[offset];
      SubmissionResult& result = (*results)[offset];
      if (result.proof) {
        handle_receipt(step, std::move(result));
      } else if (signed_transaction_ == nullptr && needs_new_signature(result, !payer_.options_.expiry_time_ms)) {
        if (stale_steps.empty()) repeat_cause_ = describe_missing_receipt(result);
        stale_steps.push_back(step);
      } else {
        results_[step.index] = {.receipt = result, .error = describe_missing_receipt(result)};
      }
    }
    if (stale_steps.empty()) return {};
    if (const Result<RegistryAnswer> registry = payer_.client_.prove_registry(); !registry) {
      fail_steps(stale_steps, registry.error());
    } else {
      unsent_ = std::move(stale_steps);
    }
    return {};
  }

  void handle_receipt(const Step& step, SubmissionResult receipt) {
    PaymentResult result =
        read_attempt_receipt(std::move(receipt), payer_.account_id_, payments_[step.index].id).value();
    if (result.status == PaymentState::failed || result.is_imported) {
      unresolved_.push_back(step);
    } else {
      finish_step(step, std::move(result));
    }
  }

  Status resolve_attempts(const std::vector<Step>& steps) {
    std::vector<PaymentId> ids(steps.size());
    std::ranges::transform(steps, ids.begin(), [&](const Step& step) { return payments_[step.index].id; });
    Result<std::vector<PaymentResult>> results = payer_.look_up_payments(ids);
    PROOFLEDGER_RETURN_IF_ERROR(results);
    for (size_t offset = 0; offset < steps.size(); ++offset) resolve_attempt(steps[offset], (*results)[offset]);
    return {};
  }

  /// `last` shows the attempt of the step's receipt, because the client accepts no proof below a verified header.
  void resolve_attempt(Step step, PaymentResult& last) {
    KeyedPayment payment = payments_[step.index];
    // A call makes at most one attempt of its own that fails.
    if (step.attempt > 0 || own_signatures_.contains(last.receipt.transaction.signature))
      payment.retries_failed = false;
    const Result<std::optional<uint16_t>> attempt =
        signed_transaction_ != nullptr ? std::nullopt : choose_next_attempt(payment, last);
    if (!attempt) return fail_steps({&step, 1}, attempt.error());
    if (!*attempt) return finish_step(step, std::move(last));
    step.attempt = **attempt;
    unsent_.push_back(step);
  }

  const Payer& payer_;
  const std::span<const KeyedPayment> payments_;
  const Transaction* const signed_transaction_;
  std::vector<PaymentResult> results_;
  std::vector<Step> unsent_;
  std::vector<Step> unresolved_;
  /// Set if a step of this round made no progress. It is the error of the remaining steps after the timeout.
  std::optional<Error> repeat_cause_;
  /// Of every transaction that this run has submitted, and whether a result has it.
  std::map<Signature, bool> own_signatures_;
  /// For look-ups only.
  std::map<AccountId, Payer> cosigners_;
  /// A failed read of a cosigner, which the further payments do not wait for again.
  std::optional<Error> cosigner_error_;
};

Payer::Payer(Client& client, AccountId account_id, PayerOptions options)
    : client_(client), account_id_(account_id), options_(std::move(options)) {}

std::vector<PaymentResult> Payer::send_payments(std::span<const KeyedPayment> payments) const {
  return Run(*this, payments).run();
}

PaymentResult Payer::send_payment(const KeyedPayment& payment) const {
  return std::move(send_payments({&payment, 1}).front());
}

PaymentResult Payer::submit_transaction(const Transaction& transaction, std::string_view key) const {
  if (!transaction.payment || transaction.sender != account_id_)
    return {.error = Error{"invalid_fields", fmt::format("transaction has no payment of wallet {}", account_id_)}};
  const KeyedPayment payment{
      .id = transaction.payment->id, .operation = transaction.operation, .key = std::string(key)};
  return std::move(Run(*this, {&payment, 1}, &transaction).run().front());
}

Result<std::vector<PaymentResult>> Payer::look_up_payments(std::span<const PaymentId> ids) const {
  std::vector<PaymentResult> results;
  results.reserve(ids.size());
  for (size_t query_size = lookup_key_count_max; results.size() < ids.size();) {
    const auto query_ids = ids.subspan(results.size(), std::min(query_size, ids.size() - results.size()));
    Result<PaymentsAnswer> answer = client_.prove_payments(account_id_, query_ids);
    if (!answer && answer.error().code == "answer_too_large" && query_ids.size() > 1) {
      query_size = query_ids.size() / 2;
      continue;
    }
    PROOFLEDGER_RETURN_IF_ERROR(answer);
    append_payment_results(account_id_, query_ids, std::move(*answer), results);
  }
  for (size_t index = 0; index < ids.size(); ++index) {
    if (results[index].is_imported)
      PROOFLEDGER_RETURN_IF_ERROR(fetch_original(client_, account_id_, ids[index], results[index]));
  }
  PROOFLEDGER_RETURN_IF_ERROR(client_.check_chain());
  return results;
}

Result<PaymentResult> Payer::look_up_payment(const PaymentId& id) const {
  return look_up_payments({&id, 1}).map([](auto results) { return std::move(results.front()); });
}

Result<std::vector<PaymentResult>> Payer::look_up_keys(std::span<const KeyedPayment> payments) const {
  Result<std::map<size_t, PaymentResult>> unmatched = find_unmatched_payments(payments);
  PROOFLEDGER_RETURN_IF_ERROR(unmatched);
  std::vector<PaymentId> ids(payments.size());
  std::ranges::transform(payments, ids.begin(), &KeyedPayment::id);
  Result<std::vector<PaymentResult>> results = look_up_payments(ids);
  PROOFLEDGER_RETURN_IF_ERROR(results);
  for (auto& [index, result] : *unmatched) {
    result.proof_height = (*results)[index].proof_height;
    (*results)[index] = std::move(result);
  }
  return results;
}

Result<PaymentResult> Payer::look_up_key(const KeyedPayment& payment) const {
  return look_up_keys({&payment, 1}).and_then([](std::vector<PaymentResult> results) -> Result<PaymentResult> {
    if (results.front().error) return tl::unexpected(*results.front().error);
    return std::move(results.front());
  });
}

// The client accepts no proof below that of the account, so the look-ups include the whole import.
Result<bool> Payer::has_unmatched_payments() const {
  if (const std::optional<bool> cached = has_unmatched_payments_.load()) return *cached;
  const Result<AccountProofAnswer> answer = client_.prove_account(account_id_);
  PROOFLEDGER_RETURN_IF_ERROR(answer);
  const Account& account = answer->proof.account;
  if (account.mode != AccountMode::ids)
    return make_error("import_required", "wallet {} has the mode {}, so it accepts no idempotency key", account_id_,
                      get_account_mode_name(account.mode));
  const auto cache_result = [&](bool result) {
    has_unmatched_payments_ = result;
    return result;
  };
  if (account.next_nonce == 0 && account.used_nonces.empty() && account.omitted_nonces.empty())
    return cache_result(false);
  return look_up_payment(get_unmatched_marker_id()).map([&](const PaymentResult& marker) {
    return cache_result(marker.status != PaymentState::unused);
  });
}

Result<std::map<size_t, PaymentResult>> Payer::find_unmatched_payments(std::span<const KeyedPayment> payments) const {
  std::map<size_t, PaymentResult> results;
  if (std::ranges::all_of(payments, &std::string::empty, &KeyedPayment::key)) return results;
  const Result<bool> is_needed = has_unmatched_payments();
  PROOFLEDGER_RETURN_IF_ERROR(is_needed);
  if (!*is_needed) return results;
  std::vector<PaymentId> ids;
  for (const KeyedPayment& payment : payments) {
    ids.insert(ids.end(), {payment.id, derive_reference_id(derive_key_reference(payment.key))});
    if (const std::optional<PaymentId> id = find_tagged_id(payment)) ids.push_back(*id);
  }
  const Result<std::vector<PaymentResult>> states = look_up_payments(ids);
  PROOFLEDGER_RETURN_IF_ERROR(states);
  auto next_state = states->begin();
  for (size_t index = 0; index < payments.size(); ++index) {
    const PaymentResult& own = *next_state++;
    const PaymentResult& by_reference = *next_state++;
    const PaymentResult* by_tag = find_tagged_id(payments[index]) ? &*next_state++ : nullptr;
    if (own.status != PaymentState::unused) continue;
    if (by_reference.status != PaymentState::unused) {
      results[index] = by_reference;
    } else if (by_tag != nullptr && by_tag->status != PaymentState::unused) {
      results[index].error = describe_tagged_payment(payments[index], *by_tag);
    }
  }
  return results;
}

}  // namespace proofledger
