#include "admission/state_refusal.hpp"

#include "ledger/authority.hpp"
#include "ledger/effects.hpp"
#include "sessions/responses.hpp"

namespace proofledger {
namespace {

bool is_mode_final(const Executor& executor, AccountId account_id) {
  return executor.find_executed_mode(account_id) == executor.find_finalized_mode(account_id);
}

bool is_caused_by_tail(const Executor& executor, const Transaction& transaction, SkipReason reason) {
  if (reason == SkipReason::wrong_key) {
    const std::optional<PublicKey> key = executor.find_finalized_key(transaction.sender);
    return !key || is_sender_authorized(transaction, *key, executor.get_finalized_controls(transaction.sender));
  }
  if (reason == SkipReason::wrong_generation) {
    return transaction.generation >= executor.get_finalized_registry().get_generation() &&
           executor.get_executed_registry().get_generation() != executor.get_finalized_registry().get_generation();
  }
  if (reason == SkipReason::format_not_accepted) return !is_mode_final(executor, transaction.sender);
  if (reason == SkipReason::invalid_fields) {
    if (const auto* import = find_kind<ImportIds>(transaction.operation)) {
      const auto is_pending = [&](const ImportedId& imported) {
        return executor.get_attempt_use(transaction.sender, {imported.id}) == NonceState::pending;
      };
      if (std::ranges::any_of(import->ids, is_pending)) return true;
    }
    if (transaction.payment)
      return is_reserved_id(transaction.payment->id) && !is_mode_final(executor, transaction.sender);
    if (const auto* change = find_kind<ChangeRegistry>(transaction.operation)) {
      // Without the block that opened the account, the change has the outcome unknown_account.
      return std::ranges::any_of(change->delta.revocations, [&](const RoleAssignment& assignment) {
        return assignment.account_id < executor.get_account_count() &&
               !executor.find_finalized_key(assignment.account_id);
      });
    }
    // Only a used nonce makes a well-formed range invalid.
    const Nonce last_nonce = get_last_nonce(transaction);
    return transaction.nonce < last_nonce && last_nonce <= nonce_max &&
           !executor.is_any_nonce_finalized(transaction.sender, {transaction.nonce, last_nonce});
  }
  if (const auto* expiry = find_kind<ExpireReservation>(transaction.operation);
      expiry != nullptr && reason == SkipReason::not_authorized) {
    // A later block can authorize it, unless another resolution is final.
    return std::ranges::none_of(all_resolutions, [&](Resolution resolution) {
      const PaymentAttempt attempt{derive_resolution_id(expiry->reservation, resolution)};
      return executor.get_attempt_use(transaction.sender, attempt) == NonceState::finalized;
    });
  }
  return reason == SkipReason::expired;
}

}  // namespace

RefusalReason select_state_refusal(const ClientService::Dependencies& dependencies, const Transaction& transaction,
                                   SkipReason reason, uint64_t final_timestamp_ms) {
  const Executor& executor = dependencies.host.get_executor();
  if (transaction.expiry_height <= executor.get_finalized_height()) return RefusalReason::expired;
  if (transaction.expiry_time_ms != 0 && transaction.expiry_time_ms < final_timestamp_ms) return RefusalReason::expired;
  // An import_ids becomes valid with the sender's begin_import.
  if (reason == SkipReason::invalid_fields && find_kind<ImportIds>(transaction.operation) != nullptr &&
      executor.find_executed_mode(transaction.sender) == AccountMode::legacy) {
    return RefusalReason::import_required;
  }
  if (const auto* salting = std::get_if<SaltAccounts>(&transaction.operation);
      reason == SkipReason::invalid_fields && salting != nullptr && is_account_range_valid(*salting) &&
      salting->last_account >= executor.get_account_count()) {
    return RefusalReason::unknown_sender;
  }
  const MembershipChange* membership_change = find_membership_change(transaction);
  const auto* registry_change = find_kind<ChangeRegistry>(transaction.operation);
  if (membership_change != nullptr || registry_change != nullptr) {
    // A change of a later epoch or sequence may be valid, and this producer merely behind.
    const Epoch epoch = membership_change != nullptr ? membership_change->delta.epoch : registry_change->delta.epoch;
    if (epoch > executor.get_next_epoch()) return RefusalReason::not_ready;
    const bool is_epoch_final = executor.get_next_epoch() <= dependencies.header_store.get_last_header().epoch;
    if (!is_epoch_final) return RefusalReason::awaiting_finality;
  }
  if (registry_change != nullptr) {
    const uint64_t sequence = executor.get_executed_registry().sequence;
    if (registry_change->delta.sequence > sequence) return RefusalReason::not_ready;
    if (sequence != executor.get_finalized_registry().sequence) return RefusalReason::awaiting_finality;
  }
  return is_caused_by_tail(executor, transaction, reason) ? RefusalReason::awaiting_finality
                                                          : get_refusal_reason(reason);
}

}  // namespace proofledger
