#pragma once

// The ledger's rules: evaluate_transaction() decides the result of one transaction, and application.hpp applies it.

#include <functional>
#include <optional>

#include "chain/genesis.hpp"
#include "ledger/attempt.hpp"
#include "ledger/block.hpp"
#include "ledger/control_table.hpp"
#include "ledger/effects.hpp"
#include "ledger/nonce_table.hpp"
#include "ledger/reservation_table.hpp"

namespace proofledger {

/// find_record returns null for an account that does not exist. The rules call it only with the ids of
/// visit_named_accounts(), use more of the registry than is_retired() only if reads_registry() holds, and call
/// get_attempt_state only for existing accounts, with visit_named_attempts(). They call get_key only for an existing
/// sender or cosigner.
struct StateReader {
  std::function<const AccountRecord*(AccountId)> find_record;
  std::function<const PublicKey&(AccountId)> get_key;
  const NonceTable& nonce_table;
  const Registry& registry;
  const ReservationTable& reservations;
  const ControlTable& controls;
  std::function<AttemptState(AccountId, const PaymentAttempt&)> get_attempt_state;

  /// Like find_record, but also returns null for a placeholder.
  const AccountRecord* find_account(AccountId account_id) const {
    const AccountRecord* record = find_record(account_id);
    return record != nullptr && record->get_mode() != AccountMode::placeholder ? record : nullptr;
  }
};

/// A receipt's JSON could not represent other bytes.
bool is_currency_code(const CurrencyCode& code);

bool reads_registry(const Transaction& transaction);

/// Everything besides the state that a transaction's result depends on.
struct TransitionContext {
  Height height = 0;
  uint64_t timestamp_ms = 0;
  uint32_t account_count = 0;
  Hash chain_id;
  /// The block's membership. Null after an applied change in the block, because an epoch has only one.
  const Membership* membership = nullptr;
  RulesVersion rules_version = current_rules_version;
  /// Skips a change for which adds_mixed_order_key() holds. Set only to reproduce a certified block of rules version 1.
  bool rejects_mixed_order_keys = false;
  uint32_t certified_account_count = UINT32_MAX;
  /// A key recovery whose due_time_ms is higher cannot be completed.
  uint64_t recovery_time_ms = 0;

  /// Sets the fields that follow from the block. `lag_max_ms` is the result of compute_lag_max_ms().
  void set_block(const BlockDescriptor& descriptor, uint64_t lag_max_ms);
};

/// Returns by how much the active time of a block may exceed that of the released block, on a chain with `profile`. It
/// is above the usual latency of finality, so that the active time follows the clocks.
uint64_t compute_lag_max_ms(const ProofProfile& profile);
/// Returns what version 4 adds to the delay of a key recovery: the active time by which the tail can lead the request
/// when that is released, and by which the completion can lead the released block.
constexpr uint64_t get_recovery_margin_ms(uint64_t lag_max_ms) {
  return 2 * lag_max_ms;
}

/// Returns true if `transaction` ends the epoch when it has `result`.
inline bool changes_membership(const Transaction& transaction, const ExecutionResult& result) {
  return find_membership_change(transaction) != nullptr && std::holds_alternative<Outcome>(result);
}

/// Returns the membership after a transaction for which changes_membership() holds.
Membership derive_next_membership(Membership membership, const Transaction& transaction);

/// Returns nothing if `transaction` has an outcome. For a payment, it reads no account but the sender's.
std::optional<SkipReason> find_skip_reason(const Transaction& transaction, const TransitionContext& context,
                                           const StateReader& state);

/// Returns the result of `transaction`. It checks governance signatures, but not those of the sender and cosigners.
ExecutionResult evaluate_transaction(const Transaction& transaction, const TransitionContext& context,
                                     const StateReader& state);

/// Returns a value that only those who see both `transaction` and `descriptor` can compute.
uint64_t derive_salt(const Transaction& transaction, const BlockDescriptor& descriptor, AccountId account_id);

struct RotatedKey {
  AccountId account_id = 0;
  const PublicKey& new_key;
};

/// Returns nothing unless `transaction` replaces a key when it has `outcome`.
inline std::optional<RotatedKey> find_rotated_key(const Transaction& transaction, Outcome outcome) {
  const Operation& operation = transaction.operation;
  if (std::holds_alternative<Transfer>(operation) || outcome != Outcome::applied) return std::nullopt;
  if (const auto* rotation = find_kind<RotateKey>(operation)) return {{transaction.sender, rotation->new_key}};
  if (const auto* change = find_kind<SetSigners>(operation)) return {{transaction.sender, change->new_key}};
  if (const auto* step = find_kind<CompleteRecovery>(operation)) return {{step->account_id, step->new_key}};
  return std::nullopt;
}

inline PublicKey get_opened_key(const Transaction& transaction) {
  return find_opening(transaction.operation).value().owner_key;
}

AccountRecord make_opened_record(const Transaction& transaction, const BlockDescriptor& descriptor,
                                 AccountId account_id);

}  // namespace proofledger
