#pragma once

// The rules of attempts, modes and imports, which transition.cpp combines with the others.

#include "ledger/transition.hpp"

namespace proofledger {

/// Returns nothing if `payment` is unused, and is attempt 0 or follows a failed one.
std::optional<SkipReason> check_attempt_open(AccountId account_id, const PaymentAttempt& payment,
                                             const StateReader& state);

/// Returns nothing if an account in `mode` may sign a transaction of `format` with `payment`. It holds under every
/// rules version, so that a block of an earlier one cannot pay a key again in format 1.
inline std::optional<SkipReason> check_mode(AccountMode mode, TransactionFormat format,
                                            const std::optional<PaymentAttempt>& payment) {
  if (format == TransactionFormat::version_1 && mode != AccountMode::legacy) return SkipReason::format_not_accepted;
  if (payment && mode != AccountMode::ids && !is_reserved_id(payment->id)) return SkipReason::import_required;
  return std::nullopt;
}

/// Returns the failure, if `cosigner` may not sign in the format of `transaction` or its attempt is not open.
std::optional<Outcome> check_cosigner_ids(const Transaction& transaction, const Cosignature& cosignature,
                                          const AccountRecord& cosigner, const StateReader& state);

/// Returns true if a sender, a cosigner or an import may use `id` for a payment.
inline bool is_selectable_id(const PaymentId& id) {
  return !is_reserved_id(id) && !is_resolution_id(id);
}

/// The number of the ids with which an import records unmatched payments. It is above the six digits of a key's number.
inline constexpr uint32_t unmatched_id_number = UINT32_MAX;
/// Returns true if the sender or a cosigner uses such an id. Clients trust them, and they are the same for all wallets.
bool uses_import_record_id(const Transaction& transaction);

/// Returns true if `transaction` has an id that its kind takes.
bool has_valid_id(const Transaction& transaction);
/// Returns true if the import_ids `transaction` applies: it uses all its ids or, as a skip, none.
bool is_valid_import(const Transaction& transaction, const AccountRecord& sender, const StateReader& state);

}  // namespace proofledger
