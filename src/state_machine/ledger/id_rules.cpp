#include "ledger/id_rules.hpp"

#include <set>

namespace proofledger {

std::optional<SkipReason> check_attempt_open(AccountId account_id, const PaymentAttempt& payment,
                                             const StateReader& state) {
  if (state.get_attempt_state(account_id, payment) != AttemptState::unused) return SkipReason::attempt_used;
  if (payment.attempt != 0 &&
      state.get_attempt_state(account_id, get_previous_attempt(payment)) != AttemptState::failed) {
    return SkipReason::attempt_not_open;
  }
  return std::nullopt;
}

std::optional<Outcome> check_cosigner_ids(const Transaction& transaction, const Cosignature& cosignature,
                                          const AccountRecord& cosigner, const StateReader& state) {
  if (const auto reason = check_mode(cosigner.get_mode(), transaction.format, cosignature.payment)) {
    return reason == SkipReason::import_required ? Outcome::import_required : Outcome::format_not_accepted;
  }
  if (cosignature.payment && check_attempt_open(cosignature.account_id, *cosignature.payment, state)) {
    return Outcome::cosigner_id_used;
  }
  return std::nullopt;
}

bool uses_import_record_id(const Transaction& transaction) {
  const auto is_record = [](const auto& payment) {
    return payment && get_payment_number(payment->id) == unmatched_id_number;
  };
  return is_record(transaction.payment) ||
         std::ranges::any_of(get_cosignatures(transaction.operation), is_record, &Cosignature::payment);
}

bool has_valid_id(const Transaction& transaction) {
  if (!transaction.payment || transaction.nonce != no_nonce || transaction.format == TransactionFormat::version_1)
    return false;
  const PaymentId& id = transaction.payment->id;
  return visit_operation(
      transaction.operation, [&](const BeginImport&) { return id == begin_import_id; },
      [&](const EnableIds&) { return id == enable_ids_id; },
      [&](const ImportIds&) {
        return is_reserved_id(id) && !is_resolution_id(id) && id != begin_import_id && id != enable_ids_id;
      },
      [](const CancelNonces&) { return false; },
      [&](const OneOf<Transfer, OpenAccount, RotateKey, ChangeMembership, SaltAccounts, AtomicTransfer, Issue, Redeem,
                      SetFrozen, ChangeRegistry, AbortAttempt, CancelId, StartGeneration, EnableEntryCount, Reserve,
                      CaptureReservation, VoidReservation> auto&) { return is_selectable_id(id); },
      [&](const ControlKind auto&) { return is_selectable_id(id); },
      [&](const ExpireReservation&) { return is_resolution_id(id); });
}

bool is_valid_import(const Transaction& transaction, const AccountRecord& sender, const StateReader& state) {
  const std::vector<ImportedId>& ids = find_kind<ImportIds>(transaction.operation)->ids;
  if (sender.get_mode() != AccountMode::importing || ids.empty() ||
      !std::ranges::all_of(ids, is_selectable_id, &ImportedId::id)) {
    return false;
  }
  std::set<std::pair<IdSlot, uint32_t>> positions;
  bool are_unused = true;
  visit_named_attempts(transaction, [&](AccountId account_id, const PaymentAttempt& payment) {
    are_unused &= positions.emplace(derive_id_slot(payment), get_state_index(payment.id)).second &&
                  state.get_attempt_state(account_id, payment) == AttemptState::unused;
  });
  return are_unused;
}

}  // namespace proofledger
