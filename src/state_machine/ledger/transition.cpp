#include "ledger/transition.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "chain/copy_guarantee.hpp"
#include "ledger/authority.hpp"
#include "ledger/control_rules.hpp"
#include "ledger/generation_rules.hpp"
#include "ledger/id_rules.hpp"
#include "ledger/reservation_rules.hpp"

namespace proofledger {
namespace {

bool has_valid_postings(const Transaction& transaction) {
  bool is_valid = true;
  visit_postings(transaction.sender, transaction.operation, [&](const Posting& posting) {
    is_valid &= posting.amount != 0 && posting.amount <= amount_max;
    is_valid &= transaction.format == TransactionFormat::version_1 || is_currency_code(posting.currency);
  });
  return is_valid;
}

bool has_valid_cosigners(const Transaction& transaction) {
  const std::span<const Cosignature> cosignatures = get_cosignatures(transaction.operation);
  const std::vector<AccountId> debited_ids = list_cosigners(transaction.sender, transaction.operation);
  if (transaction.format == TransactionFormat::version_1) {
    return std::ranges::equal(cosignatures, debited_ids, {}, &Cosignature::account_id);
  }
  const auto is_valid = [&](const Cosignature& entry) {
    return entry.account_id != transaction.sender && (!entry.payment || is_selectable_id(entry.payment->id));
  };
  return std::ranges::adjacent_find(cosignatures, std::greater_equal(), &Cosignature::account_id) ==
             cosignatures.end() &&
         std::ranges::includes(cosignatures, debited_ids, {}, &Cosignature::account_id) &&
         std::ranges::all_of(cosignatures, is_valid);
}

bool has_valid_fields(const Transaction& transaction, const TransitionContext& context, const AccountRecord& sender,
                      const StateReader& state) {
  if (transaction.format != TransactionFormat::version_1 && context.rules_version < RulesVersion::version_3) {
    return false;
  }
  const NonceRange range = get_nonce_range(transaction);
  const bool has_valid_identity =
      transaction.payment ? has_valid_id(transaction) : range.first <= range.last && range.last <= nonce_max;
  if (!has_valid_identity || !has_valid_postings(transaction)) return false;
  if (context.rules_version >= RulesVersion::version_4 && uses_import_record_id(transaction)) return false;
  if (transaction.approvals && !has_valid_approvals(transaction)) return false;
  return visit_operation(
      transaction.operation, [&](const CancelNonces&) { return !state.nonce_table.is_any_nonce_used(sender, range); },
      [&](const SaltAccounts& salting) {
        return context.rules_version != RulesVersion::version_1 && is_account_range_valid(salting) &&
               salting.last_account < context.account_count;
      },
      [&](const AtomicTransfer& transfer) { return !transfer.legs.empty() && has_valid_cosigners(transaction); },
      [&](const OneOf<Issue, Redeem> auto&) { return has_valid_cosigners(transaction); },
      [&](const OneOf<AbortAttempt, CancelId, BeginImport, EnableIds> auto&) {
        return transaction.payment.has_value();
      },
      [&](const ImportIds&) { return transaction.payment && is_valid_import(transaction, sender, state); },
      [&](const ReservationKind auto&) {
        return has_valid_reservation_fields(transaction) && has_valid_cosigners(transaction);
      },
      [&](const ControlKind auto&) { return has_valid_control_fields(transaction); },
      [](const StartGeneration&) { return false; },
      [&](const EnableEntryCount&) { return transaction.format != TransactionFormat::version_1; },
      [](const OneOf<Transfer, OpenAccount, RotateKey, ChangeMembership, SetFrozen, ChangeRegistry> auto&) {
        return true;
      });
}

bool is_expired(const Transaction& transaction, const TransitionContext& context) {
  return transaction.expiry_height < context.height ||
         (transaction.expiry_time_ms != 0 && transaction.expiry_time_ms < context.timestamp_ms);
}

// A change that is unauthorized or invalid has no outcome, so that only the governance keys can put one in an honest
// block.

/// Returns the generation that governance must have signed, or nothing if `transaction` can carry no change. One of
/// format 1 names no generation, so ChangeGuard could not check its signatures before execution.
std::optional<uint64_t> find_signed_generation(const Transaction& transaction, const TransitionContext& context,
                                               const Registry& registry) {
  if (context.membership == nullptr) return std::nullopt;
  const uint64_t generation = get_governance_generation(*context.membership, registry);
  if (generation != 0 && transaction.format == TransactionFormat::version_1) return std::nullopt;
  return generation;
}

std::optional<SkipReason> check_membership_change(const Transaction& transaction, const TransitionContext& context,
                                                  const Registry& registry) {
  const MembershipChange& change = *find_membership_change(transaction);
  const std::optional<uint64_t> generation = find_signed_generation(transaction, context, registry);
  if (!generation || !verify_governance_signatures(context.chain_id, *context.membership, change, *generation)) {
    return SkipReason::not_authorized;
  }
  const Result<Membership> next = apply_membership_delta(*context.membership, change.delta);
  if (!next || (context.rejects_mixed_order_keys && adds_mixed_order_key(*context.membership, *next))) {
    return SkipReason::invalid_fields;
  }
  if (context.rules_version <= RulesVersion::version_2 &&
      exceeds_earlier_voting_key_limit(*context.membership, change.delta)) {
    return SkipReason::invalid_fields;
  }
  if (context.rules_version != RulesVersion::version_1 && !check_copy_guarantee(*context.membership, *next)) {
    return SkipReason::invalid_fields;
  }
  return std::nullopt;
}

bool have_registrar_flag(std::span<const RoleAssignment> assignments, bool is_expected, const StateReader& state) {
  return std::ranges::all_of(assignments, [&](const RoleAssignment& assignment) {
    const AccountRecord* record =
        assignment.role == Role::registrar ? state.find_account(assignment.account_id) : nullptr;
    return record == nullptr || (record->is_registrar != 0) == is_expected;
  });
}

std::optional<SkipReason> check_registry_change(const Transaction& transaction, const ChangeRegistry& change,
                                                const TransitionContext& context, const StateReader& state) {
  const RegistryDelta& delta = change.delta;
  const std::optional<uint64_t> generation = find_signed_generation(transaction, context, state.registry);
  if (!generation || delta.epoch != context.membership->epoch || delta.sequence != state.registry.sequence ||
      !verify_governance_claim(*context.membership, hash_governance_claim(context.chain_id, delta, *generation),
                               change.signatures)) {
    return SkipReason::not_authorized;
  }
  const bool is_valid = check_registry_delta(state.registry, delta) &&
                        have_registrar_flag(delta.grants, /*is_expected=*/false, state) &&
                        have_registrar_flag(delta.revocations, /*is_expected=*/true, state);
  return is_valid ? std::nullopt : std::optional(SkipReason::invalid_fields);
}

/// `posting` has the index `posting_index`, all earlier ones apply, and its debited account exists.
Outcome evaluate_posting(const Transaction& transaction, const Posting& posting, size_t posting_index,
                         const TransitionContext& context, const StateReader& state) {
  const AccountRecord* debited = posting.debited_account ? state.find_account(*posting.debited_account) : nullptr;
  const AccountRecord* credited = posting.credited_account ? state.find_account(*posting.credited_account) : nullptr;
  if (credited == nullptr && (posting.credited_account || debited == nullptr)) return Outcome::unknown_recipient;
  if (credited != nullptr && state.registry.is_retired(*posting.credited_account)) return Outcome::unknown_recipient;
  if (transaction.format != TransactionFormat::version_1 &&
      !has_currency(debited != nullptr ? *debited : *credited, posting.currency)) {
    return Outcome::currency_mismatch;
  }
  if (debited != nullptr && credited != nullptr) {
    if (!have_same_currency(*debited, *credited)) return Outcome::currency_mismatch;
  } else if (!state.registry.has_role(
                 {Role::issuer, transaction.sender, (debited != nullptr ? debited : credited)->currency})) {
    return Outcome::not_issuer;
  }
  const AccountRecord* sender =
      posting.debited_account == transaction.sender ? debited : state.find_account(transaction.sender);
  if (sender->is_frozen || (debited != nullptr && debited->is_frozen)) return Outcome::sender_frozen;
  if (credited != nullptr && credited->is_frozen) return Outcome::recipient_frozen;
  if (debited == nullptr) {
    const Amount supply = state.registry.find_currency(credited->currency)->supply;
    return posting.amount > amount_max - supply ? Outcome::supply_limit_reached : Outcome::applied;
  }
  Amount balance = debited->balance;
  if (posting_index != 0) {
    balance += sum_postings(transaction.sender, transaction.operation, *posting.debited_account, posting_index);
  }
  if (debited->has_reservations) [[unlikely]] {
    balance -= get_withheld_amount(transaction.operation, *posting.debited_account, *debited, state);
  }
  if (balance < posting.amount) return Outcome::insufficient_funds;
  if (debited->has_controls && exceeds_hot_key_limit(transaction, *posting.debited_account, *debited, context, state))
      [[unlikely]] {
    return Outcome::hot_key_limit_reached;
  }
  return Outcome::applied;
}

Outcome evaluate_postings(const Transaction& transaction, const TransitionContext& context, const StateReader& state) {
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) {
    const AccountRecord* cosigner = state.find_account(cosignature.account_id);
    if (cosigner == nullptr) return Outcome::unknown_account;
    const Authority authority = get_authority(transaction, cosignature.account_id, cosignature.public_key,
                                              state.get_key(cosignature.account_id),
                                              state.controls.get_controls(cosignature.account_id, *cosigner));
    if (authority == Authority::none) return Outcome::wrong_cosigner_key;
    if (const auto failure = check_cosigner_ids(transaction, cosignature, *cosigner, state)) return *failure;
  }
  Outcome outcome = Outcome::applied;
  size_t posting_index = 0;
  visit_postings(transaction.sender, transaction.operation, [&](const Posting& posting) {
    if (outcome == Outcome::applied) outcome = evaluate_posting(transaction, posting, posting_index++, context, state);
  });
  return outcome;
}

Outcome evaluate_opening(AccountId sender, const OpenAccount& opening, const TransitionContext& context,
                         const StateReader& state) {
  if (!state.find_account(sender)->is_registrar) return Outcome::not_registrar;
  if (state.registry.find_currency(opening.currency) == nullptr) return Outcome::unknown_currency;
  if (state.registry.are_openings_suspended()) return Outcome::account_limit_reached;
  return context.account_count == UINT32_MAX ? Outcome::account_limit_reached : Outcome::applied;
}

/// Only a change of the flag is applied, so that the outcome determines the inverse.
Outcome evaluate_freezing(AccountId sender, const SetFrozen& freezing, const StateReader& state) {
  if (!state.registry.has_role({Role::compliance_authority, sender})) return Outcome::not_compliance_authority;
  const AccountRecord* record = state.find_account(freezing.account_id);
  if (record == nullptr) return Outcome::unknown_account;
  return (record->is_frozen != 0) == freezing.is_frozen ? Outcome::unchanged : Outcome::applied;
}

Outcome evaluate_mode_change(AccountId sender, AccountMode mode, const StateReader& state) {
  return state.find_account(sender)->get_mode() < mode ? Outcome::applied : Outcome::unchanged;
}

/// This is an outcome and no skip, because a later opening would make a refusal wrong.
Outcome evaluate_role_accounts(const RegistryDelta& delta, const TransitionContext& context, const Registry& registry) {
  const auto has_account = [&](const RoleAssignment& assignment) {
    return assignment.account_id < context.account_count;
  };
  const auto is_retired = [&](const RoleAssignment& assignment) { return registry.is_retired(assignment.account_id); };
  const auto is_revocable = [&](const RoleAssignment& assignment) {
    return assignment == payment_suspension || has_account(assignment);
  };
  const bool has_accounts = std::ranges::all_of(delta.grants, has_account) &&
                            std::ranges::none_of(delta.grants, is_retired) &&
                            std::ranges::all_of(delta.revocations, is_revocable);
  return has_accounts ? Outcome::applied : Outcome::unknown_account;
}

}  // namespace

void TransitionContext::set_block(const BlockDescriptor& descriptor, uint64_t lag_max_ms) {
  const bool has_finality_bounds = descriptor.rules_version >= RulesVersion::version_4;
  const uint64_t active_time_ms = descriptor.get_active_time_ms();
  height = descriptor.height;
  timestamp_ms = descriptor.timestamp_ms;
  rules_version = descriptor.rules_version;
  certified_account_count = has_finality_bounds ? descriptor.certified_account_count : UINT32_MAX;
  recovery_time_ms =
      active_time_ms - std::min(active_time_ms, has_finality_bounds ? get_recovery_margin_ms(lag_max_ms) : 0);
}

uint64_t compute_lag_max_ms(const ProofProfile& profile) {
  constexpr uint64_t consensus_lag_ms = 5000;
  constexpr uint64_t merge_count = 20;
  return consensus_lag_ms + (merge_count * profile.merged_child_cpu_us / 1000);
}

bool is_currency_code(const CurrencyCode& code) {
  return std::ranges::all_of(code, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
}

bool reads_registry(const Transaction& transaction) {
  if (transaction.format != TransactionFormat::version_1) return true;
  return visit_operation(
      transaction.operation,
      [](const OneOf<OpenAccount, Issue, Redeem, SetFrozen, ChangeRegistry, StartGeneration> auto&) { return true; },
      [](const IdMaintenance auto&) { return false; }, [](const ReservationKind auto&) { return false; },
      [](const ControlKind auto&) { return true; },
      [](const OneOf<Transfer, RotateKey, CancelNonces, ChangeMembership, SaltAccounts, AtomicTransfer> auto&) {
        return false;
      });
}

// The use of the nonce or attempt comes first, so that a resubmission is recognized even after a new generation, its
// expiry, a key rotation or a change of the mode.
std::optional<SkipReason> find_skip_reason(const Transaction& transaction, const TransitionContext& context,
                                           const StateReader& state) {
  const AccountRecord* record = state.find_account(transaction.sender);
  if (record == nullptr) return SkipReason::unknown_sender;
  const AccountRecord& sender = *record;
  const NonceTable& nonce_table = state.nonce_table;
  if (transaction.payment) {
    if (const auto reason = check_attempt_open(transaction.sender, *transaction.payment, state)) return reason;
  } else if (nonce_table.is_any_nonce_used(sender, {transaction.nonce, transaction.nonce})) {
    return SkipReason::nonce_used;
  }
  if (transaction.format != TransactionFormat::version_1 && transaction.generation != state.registry.get_generation()) {
    return SkipReason::wrong_generation;
  }
  if (is_expired(transaction, context)) return SkipReason::expired;
  if (const PublicKey& key = state.get_key(transaction.sender); transaction.public_key != key || sender.has_controls)
      [[unlikely]] {
    const OptionalControls& controls = state.controls.get_controls(transaction.sender, sender);
    if (!is_sender_authorized(transaction, key, controls)) return SkipReason::wrong_key;
  }
  if (const auto reason = check_mode(sender.get_mode(), transaction.format, transaction.payment)) return reason;
  if (!has_valid_fields(transaction, context, sender, state)) return SkipReason::invalid_fields;
  if (!transaction.payment &&
      !nonce_table.can_consume_nonces(sender, get_nonce_range(transaction), context.rules_version)) {
    return SkipReason::nonce_ranges_full;
  }
  if (sender.has_controls && !transaction.payment && context.rules_version >= RulesVersion::version_4 &&
      exceeds_hot_key_leaves(transaction, sender, state)) [[unlikely]] {
    return SkipReason::nonce_ranges_full;
  }
  if (context.certified_account_count < context.account_count &&
      find_first_target(transaction, context.certified_account_count) < context.account_count) [[unlikely]] {
    return SkipReason::account_not_certified;
  }
  if (state.registry.are_payments_suspended() && awaits_resumed_payments(transaction) &&
      !has_governance_approval(transaction, context)) [[unlikely]] {
    return SkipReason::payments_suspended;
  }
  return visit_operation(
      transaction.operation,
      [&](const ChangeMembership&) { return check_membership_change(transaction, context, state.registry); },
      [&](const ChangeRegistry& change) { return check_registry_change(transaction, change, context, state); },
      [&](const ExpireReservation& expiry) { return check_expiry(expiry.reservation, context, state); },
      [](const OneOf<Transfer, OpenAccount, RotateKey, CancelNonces, SaltAccounts, AtomicTransfer, Issue, Redeem,
                     SetFrozen, StartGeneration, Reserve, CaptureReservation, VoidReservation> auto&) {
        return std::optional<SkipReason>();
      },
      [](const IdMaintenance auto&) { return std::optional<SkipReason>(); },
      [](const ControlKind auto&) { return std::optional<SkipReason>(); });
}

[[gnu::flatten]] ExecutionResult evaluate_transaction(const Transaction& transaction, const TransitionContext& context,
                                                      const StateReader& state) {
  if (const auto reason = find_skip_reason(transaction, context, state)) return *reason;
  return visit_operation(
      transaction.operation,
      [&](const OneOf<Transfer, AtomicTransfer, Issue, Redeem> auto&) {
        return evaluate_postings(transaction, context, state);
      },
      [&](const Reserve& reserve) {
        const Posting posting{transaction.sender, reserve.recipient, reserve.amount, reserve.currency};
        const Outcome outcome = evaluate_posting(transaction, posting, 0, context, state);
        return outcome == Outcome::applied ? evaluate_reserve(transaction.sender, reserve, state) : outcome;
      },
      [&](const OneOf<CaptureReservation, VoidReservation> auto&) {
        const Outcome outcome = evaluate_resolution(transaction, context, state);
        if (outcome != Outcome::applied) return outcome;
        return exceeds_hot_key_release(transaction, context, state) ? Outcome::hot_key_limit_reached
                                                                    : evaluate_postings(transaction, context, state);
      },
      [&](const OpenAccount& opening) { return evaluate_opening(transaction.sender, opening, context, state); },
      [&](const OpenRecoverableAccount& opening) {
        const Outcome outcome =
            evaluate_opening(transaction.sender, {opening.owner_key, opening.currency}, context, state);
        return outcome == Outcome::applied ? evaluate_recovery_policy(opening.policy, state) : outcome;
      },
      [&](const SetRecovery& change) {
        return change.policy ? evaluate_recovery_policy(*change.policy, state) : Outcome::applied;
      },
      [&](const RecoveryStep auto&) { return evaluate_recovery_step(transaction, context, state); },
      [&](const SetFrozen& freezing) { return evaluate_freezing(transaction.sender, freezing, state); },
      [&](const ChangeRegistry& change) { return evaluate_role_accounts(change.delta, context, state.registry); },
      [](const OneOf<RotateKey, CancelNonces, ChangeMembership, SaltAccounts, ImportIds, StartGeneration,
                     EnableEntryCount, ExpireReservation, SetSigners> auto&) { return Outcome::applied; },
      [](const AbortAttempt&) { return Outcome::aborted; }, [](const CancelId&) { return Outcome::cancelled; },
      [&](const BeginImport&) { return evaluate_mode_change(transaction.sender, AccountMode::importing, state); },
      [&](const EnableIds&) { return evaluate_mode_change(transaction.sender, AccountMode::ids, state); });
}

uint64_t derive_salt(const Transaction& transaction, const BlockDescriptor& descriptor, AccountId account_id) {
  static constexpr HashDomain salt_domain("proofledger account salt");
  const Hash hash = hash_values(salt_domain, transaction.signature, descriptor.batch_list_hash, account_id);
  return Reader(hash.bytes).read<uint64_t>();
}

AccountRecord make_opened_record(const Transaction& transaction, const BlockDescriptor& descriptor,
                                 AccountId account_id) {
  const OpenAccount opening = find_opening(transaction.operation).value();
  const bool has_salt = descriptor.rules_version != RulesVersion::version_1;
  AccountRecord record{.currency = opening.currency,
                       .salt = has_salt ? derive_salt(transaction, descriptor, account_id) : 0};
  record.set_mode(transaction.format == TransactionFormat::version_1 ? AccountMode::legacy : AccountMode::ids);
  return record;
}

Membership derive_next_membership(Membership membership, const Transaction& transaction) {
  const Status status = apply_slot_updates(membership, find_membership_change(transaction)->delta);
  PROOFLEDGER_ASSERT(status.has_value(), "an applied delta is invalid: {}", status.error().message);
  return membership;
}

}  // namespace proofledger
