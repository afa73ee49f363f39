#include "admission/state_refusal.hpp"

#include "ledger/effects.hpp"
#include "sessions/responses.hpp"

namespace proofledger {
namespace {

bool is_caused_by_tail(const Executor& executor, const Transaction& transaction, SkipReason reason) {
  if (reason == SkipReason::wrong_key) {
    const std::optional<PublicKey> key = executor.find_finalized_key(transaction.sender);
    return !key || *key == transaction.public_key;
  }
  if (reason == SkipReason::invalid_fields) {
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
  return reason == SkipReason::expired;
}

}  // namespace

RefusalReason select_state_refusal(const ClientService::Dependencies& dependencies, const Transaction& transaction,
                                   SkipReason reason) {
  const Executor& executor = dependencies.host.get_executor();
  if (transaction.expiry_height <= executor.get_finalized_height()) return RefusalReason::expired;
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
