#include "ledger/control_rules.hpp"

#include "ledger/authority.hpp"
#include "ledger/nonce_growth.hpp"

namespace proofledger {

bool has_valid_control_fields(const Transaction& transaction) {
  if (transaction.format == TransactionFormat::version_1) return false;
  if (const auto* change = find_kind<SetRecovery>(transaction.operation); change != nullptr && change->policy) {
    return is_valid_policy(*change->policy) && change->policy->recovery_account != transaction.sender;
  }
  if (const auto* opening = find_kind<OpenRecoverableAccount>(transaction.operation)) {
    return is_valid_policy(opening->policy) && is_currency_code(opening->currency);
  }
  const auto* change = find_kind<SetSigners>(transaction.operation);
  return change == nullptr || change->policy == SignerPolicy() || is_valid_policy(change->policy);
}

Outcome evaluate_recovery_policy(const RecoveryPolicy& policy, const StateReader& state) {
  const bool is_usable =
      state.find_account(policy.recovery_account) != nullptr && !state.registry.is_retired(policy.recovery_account);
  return is_usable ? Outcome::applied : Outcome::unknown_account;
}

Outcome evaluate_recovery_step(const Transaction& transaction, const TransitionContext& context,
                               const StateReader& state) {
  const AccountId account_id = find_controlled_account(transaction).value();
  const AccountRecord* record = state.find_account(account_id);
  const RecoveryState* recovery =
      record != nullptr ? find_recovery(state.controls.get_controls(account_id, *record)) : nullptr;
  const bool is_cancellation = find_kind<CancelRecovery>(transaction.operation) != nullptr;
  const bool is_by_recovery_account = recovery != nullptr && recovery->policy.recovery_account == transaction.sender;
  const bool is_cancellation_by_owner = is_cancellation && account_id == transaction.sender;
  if (!is_by_recovery_account && !is_cancellation_by_owner) return Outcome::not_recovery_account;
  const RecoveryRequest* request = recovery != nullptr && recovery->request ? &*recovery->request : nullptr;
  if (is_cancellation) return request != nullptr ? Outcome::applied : Outcome::recovery_not_requested;
  if (state.find_account(transaction.sender)->is_frozen) return Outcome::sender_frozen;
  const auto* completion = find_kind<CompleteRecovery>(transaction.operation);
  if (completion == nullptr) return Outcome::applied;
  if (request == nullptr || request->new_key != completion->new_key) return Outcome::recovery_not_requested;
  if (request->generation != transaction.generation) return Outcome::recovery_not_requested;
  if (context.recovery_time_ms < request->due_time_ms) return Outcome::recovery_delay_pending;
  return context.height < request->due_height ? Outcome::recovery_delay_pending : Outcome::applied;
}

uint64_t get_recovery_time_offset_ms(const BlockDescriptor& descriptor, uint64_t lag_max_ms) {
  return descriptor.rules_version < RulesVersion::version_4 ? 0
                                                            : descriptor.paused_ms + get_recovery_margin_ms(lag_max_ms);
}

bool exceeds_hot_key_leaves(const Transaction& transaction, const AccountRecord& sender, const StateReader& state) {
  const SignerState* signers = find_signers(state.controls.get_controls(transaction.sender, sender));
  return signers != nullptr && state.nonce_table.count_leaves(sender) >= hot_key_leaf_count_max &&
         !reaches_threshold(transaction, transaction.sender, transaction.public_key, signers->policy) &&
         !state.nonce_table.fits_full_tree(sender, get_nonce_range(transaction));
}

bool exceeds_hot_key_release(const Transaction& transaction, const TransitionContext& context,
                             const StateReader& state) {
  const Reservation& reservation = find_resolution(transaction.operation).value().reservation;
  if (context.rules_version < RulesVersion::version_4 || reservation.payer != transaction.sender) return false;
  const SignerState* signers =
      find_signers(state.controls.get_controls(reservation.payer, *state.find_account(reservation.payer)));
  const auto* capture = find_kind<CaptureReservation>(transaction.operation);
  const Amount released_amount = reservation.amount - (capture != nullptr ? capture->amount : 0);
  return signers != nullptr && released_amount > signers->policy.hot_key_limit &&
         !reaches_threshold(transaction, reservation.payer, transaction.public_key, signers->policy);
}

bool exceeds_hot_key_limit(const Transaction& transaction, AccountId account_id, const AccountRecord& record,
                           const TransitionContext& context, const StateReader& state) {
  const OptionalControls& controls = state.controls.get_controls(account_id, record);
  const Amount amount = sum_hot_key_debits(transaction, account_id, controls);
  return amount != 0 && amount > find_signers(controls)->get_remaining_limit(context.timestamp_ms);
}

}  // namespace proofledger
