#pragma once

// Changes the state according to an outcome, and back. These are templates, because an indirect call for each record
// would slow a transfer by a fifth.

#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>

#include "base/assert.hpp"
#include "ledger/entry_counts.hpp"
#include "ledger/transition.hpp"

namespace proofledger {

/// `find_record` maps each id of visit_modified_accounts() to an AccountRecord pointer. `Ids` is AccountIds or
/// PartialIds.
template <typename Finder, typename Ids>
struct StateWriter {
  Finder find_record;
  NonceTable& nonce_table;
  Registry& registry;
  Ids& ids;
  EntryCounts& entry_counts;
  ReservationTable& reservations;
  ControlTable& controls;
};

namespace application_detail {

inline Amount& get_supply(Registry& registry, const CurrencyCode& code) {
  const auto currency = std::ranges::find(registry.currencies, code, &Currency::code);
  PROOFLEDGER_ASSERT(currency != registry.currencies.end(), "a posting changes the supply of an unknown currency");
  return currency->supply;
}

inline void subtract_amount(Amount& total, Amount amount) {
  PROOFLEDGER_ASSERT(amount <= total, "a debit of {} exceeds a balance or supply of {}", amount, total);
  total -= amount;
}

/// It cannot overflow, because the balances of one currency sum to its supply, which is at most amount_max.
inline void add_amount(Amount& total, Amount amount) {
  PROOFLEDGER_ASSERT(total <= amount_max - amount, "a credit of {} overflows a balance or supply of {}", amount, total);
  total += amount;
}

template <typename Finder, typename Ids>
void apply_posting(const Posting& posting, const StateWriter<Finder, Ids>& state) {
  AccountRecord* debited = posting.debited_account ? state.find_record(*posting.debited_account) : nullptr;
  AccountRecord* credited = posting.credited_account ? state.find_record(*posting.credited_account) : nullptr;
  if (debited != nullptr) {
    PROOFLEDGER_ASSERT(credited == nullptr || have_same_currency(*debited, *credited), "a posting has two currencies");
    subtract_amount(debited->balance, posting.amount);
    if (!posting.credited_account) subtract_amount(get_supply(state.registry, debited->currency), posting.amount);
  }
  if (credited != nullptr) {
    add_amount(credited->balance, posting.amount);
    if (!posting.debited_account) add_amount(get_supply(state.registry, credited->currency), posting.amount);
  }
}

/// Returns the sender's mode after an applied begin_import or enable_ids, or before it.
template <typename Ids>
AccountMode derive_mode(const Transaction& transaction, bool is_previous, Ids& ids) {
  if (std::holds_alternative<BeginImport>(transaction.operation)) {
    return is_previous ? AccountMode::legacy : AccountMode::importing;
  }
  if (!is_previous) return AccountMode::ids;
  const bool has_begun_import = ids.get_state(transaction.sender, {begin_import_id}) != AttemptState::unused;
  return has_begun_import ? AccountMode::importing : AccountMode::legacy;
}

template <typename Finder, typename Ids>
void change_attributes(const Transaction& transaction, const BlockDescriptor& descriptor, bool is_reverting,
                       const StateWriter<Finder, Ids>& state) {
  visit_attribute_changes(transaction, [&](AccountId account_id, Attribute attribute) {
    AccountRecord& record = *state.find_record(account_id);
    switch (attribute) {
      case Attribute::key:
      case Attribute::controls:
        // They are not in the record.
        return;
      case Attribute::salt:
        record.salt ^= derive_salt(transaction, descriptor, account_id);
        return;
      case Attribute::frozen_flag:
        record.is_frozen ^= 1;
        return;
      case Attribute::registrar_flag:
        record.is_registrar ^= 1;
        return;
      case Attribute::mode:
        record.set_mode(derive_mode(transaction, is_reverting, state.ids));
        return;
    }
  });
}

/// Spares a transfer the call of the ControlTable.
template <typename Finder, typename Ids>
bool may_change_controls(const Transaction& transaction, const StateWriter<Finder, Ids>& state) {
  return !std::holds_alternative<Transfer>(transaction.operation) ||
         state.find_record(transaction.sender)->has_controls;
}

}  // namespace application_detail

/// Applies the `outcome` that evaluate_transaction() returned, in the block of `descriptor`. If opens_account() holds,
/// the caller also appends make_opened_record() and get_opened_key(), and calls ControlTable::apply_opening(). It
/// stores find_rotated_key() too.
template <typename Finder, typename Ids>
void apply_outcome(const Transaction& transaction, Outcome outcome, const BlockDescriptor& descriptor,
                   const StateWriter<Finder, Ids>& state) {
  if (!transaction.payment) {
    state.nonce_table.consume_nonces(*state.find_record(transaction.sender), get_nonce_range(transaction),
                                     descriptor.rules_version);
  }
  visit_used_attempts(transaction, outcome,
                      [&](AccountId account_id, const PaymentAttempt& payment, AttemptState used) {
                        state.ids.set_state(account_id, payment, used);
                      });
  state.entry_counts.apply_outcome(transaction, outcome, descriptor.height);
  if (const auto* change = find_kind<ChangeRegistry>(transaction.operation)) {
    // A failed change also consumes its sequence. Otherwise anybody could replay it once its accounts exist.
    apply_registry_delta(state.registry, outcome == Outcome::applied ? change->delta : RegistryDelta());
  }
  if (outcome != Outcome::applied) return;
  visit_postings(transaction.sender, transaction.operation,
                 [&](const Posting& posting) { application_detail::apply_posting(posting, state); });
  application_detail::change_attributes(transaction, descriptor, /*is_reverting=*/false, state);
  if (const auto reservation = find_reservation(transaction)) [[unlikely]] {
    state.reservations.apply_change(transaction, descriptor, *state.find_record(reservation->payer));
  }
  if (application_detail::may_change_controls(transaction, state)) [[unlikely]] {
    state.controls.apply_transaction(transaction, descriptor, state.find_record);
  }
}

/// Undoes apply_outcome(), which must have been the last change of what it modified.
template <typename Finder, typename Ids>
void revert_outcome(const Transaction& transaction, Outcome outcome, const BlockDescriptor& descriptor,
                    const StateWriter<Finder, Ids>& state) {
  if (!transaction.payment) {
    state.nonce_table.restore_nonces(*state.find_record(transaction.sender), get_nonce_range(transaction));
  }
  boost::container::small_vector<std::pair<AccountId, PaymentAttempt>, 1> used_attempts;
  visit_used_attempts(transaction, outcome, [&](AccountId account_id, const PaymentAttempt& payment, AttemptState) {
    used_attempts.emplace_back(account_id, payment);
  });
  for (; !used_attempts.empty(); used_attempts.pop_back()) {
    state.ids.unset_state(used_attempts.back().first, used_attempts.back().second);
  }
  state.entry_counts.revert_outcome(transaction, outcome);
  if (const auto* change = find_kind<ChangeRegistry>(transaction.operation)) {
    revert_registry_delta(state.registry, outcome == Outcome::applied ? change->delta : RegistryDelta());
  }
  if (outcome != Outcome::applied) return;
  boost::container::static_vector<Posting, leg_count_max> inverses;
  visit_postings(transaction.sender, transaction.operation, [&](const Posting& posting) {
    inverses.push_back({posting.credited_account, posting.debited_account, posting.amount});
  });
  for (; !inverses.empty(); inverses.pop_back()) application_detail::apply_posting(inverses.back(), state);
  application_detail::change_attributes(transaction, descriptor, /*is_reverting=*/true, state);
  if (const auto reservation = find_reservation(transaction)) [[unlikely]] {
    state.reservations.revert_change(*state.find_record(reservation->payer));
  }
  if (application_detail::may_change_controls(transaction, state)) [[unlikely]] {
    state.controls.revert_transaction(transaction, state.find_record);
  }
}

}  // namespace proofledger
