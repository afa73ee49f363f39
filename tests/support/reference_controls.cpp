// The rules of key recovery, signers and hot keys in the reference model.

#include "support/reference_model.hpp"

namespace proofledger {
namespace {

constexpr uint64_t year_ms = 366ULL * 86'400'000;

bool is_well_formed(const RecoveryPolicy& policy) {
  return policy.delay_ms >= 1 && policy.delay_ms <= year_ms && policy.delay_block_count >= 1;
}

bool is_well_formed(const SignerPolicy& policy) {
  const auto& [keys, threshold, limit, period_ms] = policy;
  if (keys.empty()) return threshold == 0 && limit == 0 && period_ms == 0;
  if (!std::ranges::equal(keys, std::set(keys.begin(), keys.end())) || threshold < 1 || threshold > keys.size())
    return false;
  return limit == 0 ? period_ms == 0 : limit <= INT64_MAX && period_ms >= 1 && period_ms <= year_ms;
}

std::map<AccountId, PublicKey> list_signing_keys(const Transaction& transaction) {
  std::map<AccountId, PublicKey> keys{{transaction.sender, transaction.public_key}};
  for (const Cosignature& entry : get_cosignatures(transaction.operation))
    keys.emplace(entry.account_id, entry.public_key);
  return keys;
}

}  // namespace

bool ReferenceModel::has_valid_controls(const Transaction& transaction) {
  std::optional<std::pair<AccountId, PublicKey>> previous;
  for (const auto& [account_id, expiry_time_ms, key, signature] : get_approvals(transaction)) {
    if (const std::pair approver(account_id, key); approver <= std::exchange(previous, approver)) return false;
    if (!list_signing_keys(transaction).contains(account_id)) return false;
    if (expiry_time_ms != 0 && (transaction.expiry_time_ms == 0 || transaction.expiry_time_ms > expiry_time_ms))
      return false;
  }
  if (const auto* change = find_kind<SetSigners>(transaction.operation)) return is_well_formed(change->policy);
  if (const auto* opening = find_kind<OpenRecoverableAccount>(transaction.operation)) {
    return is_well_formed(opening->policy) &&
           std::ranges::all_of(opening->currency, [](char letter) { return std::isupper(letter) != 0; });
  }
  const auto* change = find_kind<SetRecovery>(transaction.operation);
  return change == nullptr || !change->policy ||
         (is_well_formed(*change->policy) && change->policy->recovery_account != transaction.sender);
}

bool ReferenceModel::has_full_authority(const Transaction& transaction, AccountId account_id,
                                        const PublicKey& key) const {
  const Wallet& wallet = wallets_.at(account_id);
  if (!wallet.controls.signers) return key == wallet.key;
  const SignerPolicy& policy = wallet.controls.signers->policy;
  if (std::ranges::count(policy.keys, key) == 0 && (key != wallet.key || policy.hot_key_limit == 0)) return false;
  std::set<PublicKey> keys{key};
  for (const Approval& approval : get_approvals(transaction)) {
    if (approval.account_id == account_id) keys.insert(approval.public_key);
  }
  std::erase_if(keys, [&](const PublicKey& entry) { return std::ranges::count(policy.keys, entry) == 0; });
  return keys.size() >= policy.threshold;
}

bool ReferenceModel::can_pay(const Transaction& transaction, AccountId account_id, const PublicKey& key) const {
  const Wallet& wallet = wallets_.at(account_id);
  return has_full_authority(transaction, account_id, key) ||
         (key == wallet.key && wallet.controls.signers && wallet.controls.signers->policy.hot_key_limit > 0);
}

bool ReferenceModel::can_send(const Transaction& transaction) const {
  static const std::set<std::string_view> payment_kinds{"transfer",        "atomic_transfer", "abort_attempt",
                                                        "cancel_id",       "reserve",         "capture_reservation",
                                                        "void_reservation"};
  const std::string_view kind = operation_kind_names.at(transaction.operation.index());
  if (payment_kinds.contains(kind)) return can_pay(transaction, transaction.sender, transaction.public_key);
  return kind == "expire_reservation" || has_full_authority(transaction, transaction.sender, transaction.public_key);
}

std::optional<AccountControls> ReferenceModel::charge_hot_key(const Transaction& transaction, AccountId account_id,
                                                              const std::vector<Amount>& amounts,
                                                              uint64_t timestamp_ms) const {
  AccountControls controls = wallets_.at(account_id).controls;
  if (amounts.empty() || has_full_authority(transaction, account_id, list_signing_keys(transaction).at(account_id)))
    return controls;
  auto& [policy, period_start_ms, spent_amount] = controls.signers.value();
  if (const uint64_t start_ms = timestamp_ms / policy.hot_key_period_ms * policy.hot_key_period_ms;
      start_ms > period_start_ms) {
    period_start_ms = start_ms;
    spent_amount = 0;
  }
  for (const Amount amount : amounts) {
    spent_amount += amount;
    if (spent_amount > policy.hot_key_limit) return std::nullopt;
  }
  return controls;
}

Outcome ReferenceModel::apply_recovery_step(const Transaction& transaction, AccountId account_id,
                                            const BlockDescriptor& descriptor) {
  const Operation& operation = transaction.operation;
  if (!has_account(account_id)) return Outcome::not_recovery_account;
  Wallet& wallet = wallets_.at(account_id);
  std::optional<RecoveryState>& recovery = wallet.controls.recovery;
  const bool is_cancellation = std::holds_alternative<CancelRecovery>(operation);
  if (!recovery) {
    return is_cancellation && account_id == transaction.sender ? Outcome::recovery_not_requested
                                                               : Outcome::not_recovery_account;
  }
  auto& [policy, request] = *recovery;
  if (transaction.sender != policy.recovery_account && (!is_cancellation || transaction.sender != account_id))
    return Outcome::not_recovery_account;
  if (is_cancellation) return std::exchange(request, std::nullopt) ? Outcome::applied : Outcome::recovery_not_requested;
  if (wallets_.at(transaction.sender).is_frozen) return Outcome::sender_frozen;
  const uint64_t active_time_ms = std::max(descriptor.timestamp_ms, descriptor.paused_ms) - descriptor.paused_ms;
  if (const auto* step = std::get_if<RequestRecovery>(&operation)) {
    request = {step->new_key, registry_.get_generation(), active_time_ms + policy.delay_ms,
               descriptor.height + policy.delay_block_count};
    return Outcome::applied;
  }
  if (!request || request->generation != registry_.get_generation() ||
      request->new_key != std::get<CompleteRecovery>(operation).new_key) {
    return Outcome::recovery_not_requested;
  }
  // That of the proof profile `dev`.
  const uint64_t margin_ms = descriptor.rules_version >= RulesVersion::version_4 ? 10'008 : 0;
  if (request->due_time_ms + margin_ms > active_time_ms || request->due_height > descriptor.height)
    return Outcome::recovery_delay_pending;
  wallet.key = request->new_key;
  wallet.controls = {.recovery = RecoveryState{policy}};
  return Outcome::applied;
}

std::optional<Outcome> ReferenceModel::apply_control_change(const Transaction& transaction,
                                                            const BlockDescriptor& descriptor) {
  const Operation& operation = transaction.operation;
  Wallet& sender = wallets_.at(transaction.sender);
  if (const auto* change = find_kind<SetSigners>(operation)) {
    sender.key = change->new_key;
    sender.controls.signers = change->policy.threshold == 0 ? std::nullopt : std::optional(SignerState{change->policy});
    return Outcome::applied;
  }
  if (const auto* change = find_kind<SetRecovery>(operation)) {
    const std::optional<RecoveryPolicy>& policy = change->policy;
    if (policy && (!has_account(policy->recovery_account) || registry_.is_retired(policy->recovery_account)))
      return Outcome::unknown_account;
    sender.controls.recovery = policy ? std::optional(RecoveryState{*policy}) : std::nullopt;
    return Outcome::applied;
  }
  const std::optional<AccountId> account_id = find_controlled_account(transaction);
  return account_id ? std::optional(apply_recovery_step(transaction, *account_id, descriptor)) : std::nullopt;
}

}  // namespace proofledger
