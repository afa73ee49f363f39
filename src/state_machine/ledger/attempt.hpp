#pragma once

// The attempts that a transaction reads and uses. docs/internals/ledger.md has the rules.

#include <functional>

#include "ids/id_entry.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

inline constexpr uint16_t attempt_max = UINT16_MAX;

/// Returns the state that `outcome` gives the sender's `attempt`.
constexpr AttemptState get_attempt_state(Outcome outcome, uint16_t attempt) {
  if (outcome == Outcome::applied || outcome == Outcome::unchanged) return AttemptState::applied;
  return outcome == Outcome::cancelled || attempt == attempt_max ? AttemptState::cancelled : AttemptState::failed;
}

/// `payment.attempt` must not be 0.
inline PaymentAttempt get_previous_attempt(const PaymentAttempt& payment) {
  return {payment.id, static_cast<uint16_t>(payment.attempt - 1)};
}

/// Calls visit(account_id, payment, state) for each attempt that `transaction` uses when it has `outcome`. The
/// sender's own is first.
template <typename Visitor>
void visit_used_attempts(const Transaction& transaction, Outcome outcome, const Visitor& visit) {
  if (transaction.format == TransactionFormat::version_1) return;
  if (const auto& payment = transaction.payment) {
    visit(transaction.sender, *payment, get_attempt_state(outcome, payment->attempt));
  }
  if (outcome != Outcome::applied) return;
  for (const Cosignature& cosignature : get_cosignatures(transaction.operation)) {
    if (cosignature.payment) visit(cosignature.account_id, *cosignature.payment, AttemptState::applied);
  }
  if (const auto* import = find_kind<ImportIds>(transaction.operation)) {
    for (const auto& [id, original] : import->ids) {
      visit(transaction.sender, PaymentAttempt{id}, original ? AttemptState::applied : AttemptState::cancelled);
    }
  }
  // An expiry has that id as its own.
  if (const auto resolved = find_resolution(transaction.operation);
      resolved && resolved->resolution != Resolution::expired) {
    const auto& [reservation, resolution] = *resolved;
    visit(reservation.payer, PaymentAttempt{derive_resolution_id(reservation, resolution)}, AttemptState::applied);
  }
}

/// Calls visit(account_id, payment) for each attempt that executing `transaction` may read or write, or for one in the
/// same slot. Attempts may repeat, and the accounts need not exist.
template <typename Visitor>
void visit_named_attempts(const Transaction& transaction, const Visitor& visit) {
  visit_used_attempts(transaction, Outcome::applied,
                      [&](AccountId account_id, const PaymentAttempt& payment, AttemptState) {
                        visit(account_id, payment);
                        if (payment.attempt != 0) visit(account_id, get_previous_attempt(payment));
                      });
}

/// Calls visit(account_id, slot) for each attempt of visit_named_attempts().
template <typename Visitor>
void visit_id_slots(const Transaction& transaction, const Visitor& visit) {
  visit_named_attempts(transaction, [&](AccountId account_id, const PaymentAttempt& payment) {
    visit(account_id, derive_id_slot(payment));
  });
}

/// The last used attempt of an id, or attempt 0 with the state unused.
struct IdStatus {
  PaymentId id;
  uint16_t attempt = 0;
  AttemptState state = AttemptState::unused;

  bool operator==(const IdStatus&) const = default;
};

/// Calls `get_state` once for an id without a failure, and at most 32 times.
IdStatus find_id_status(const PaymentId& id, const std::function<AttemptState(const PaymentAttempt&)>& get_state);

/// Returns the enumerator's name.
const char* get_attempt_state_name(AttemptState state);

}  // namespace proofledger
