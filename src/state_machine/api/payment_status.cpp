#include "api/payment_status.hpp"

#include "api/consumed_keys.hpp"

namespace proofledger {

const ImportedId* find_imported_id(const Transaction& transaction, const PaymentId& id) {
  const auto* import = find_kind<ImportIds>(transaction.operation);
  if (import == nullptr) return nullptr;
  const auto entry = std::ranges::find(import->ids, id, &ImportedId::id);
  return entry != import->ids.end() ? &*entry : nullptr;
}

bool is_signer(const Transaction& transaction, AccountId account_id) {
  return transaction.sender == account_id ||
         std::ranges::count(get_cosignatures(transaction.operation), account_id, &Cosignature::account_id) != 0;
}

std::vector<PaymentStatus> classify_payments(AccountId account_id, std::span<const PaymentId> ids,
                                             const BulkLookupAnswer& answer) {
  std::map<PaymentId, PaymentStatus> used_ids;
  std::map<TransactionKey, ReceiptIndex> originals;
  visit_receipts(answer, [&](const Transaction& transaction, Outcome outcome, ReceiptIndex index) {
    if (!transaction.payment && get_attempt_state(outcome, 0) == AttemptState::applied &&
        is_signer(transaction, account_id)) {
      originals.emplace(get_transaction_key(transaction), index);
    }
    visit_used_attempts(transaction, outcome, [&](AccountId owner, const PaymentAttempt& payment, AttemptState state) {
      if (owner != account_id) return;
      PaymentStatus& status = used_ids[payment.id];
      if (payment.attempt >= status.attempt) status = {state, payment.attempt, index};
    });
  });
  ConsumedKeyMap<uint32_t> pending_indexes;
  for (uint32_t index = 0; index < answer.pending_transactions.size(); ++index) {
    const PendingTransaction& pending = answer.pending_transactions[index];
    pending_indexes.add_transaction(pending.transaction, pending.outcome, index);
  }

  std::vector<PaymentStatus> statuses;
  statuses.reserve(ids.size());
  for (const PaymentId& id : ids) {
    const auto used = used_ids.find(id);
    PaymentStatus& status = statuses.emplace_back(used != used_ids.end() ? used->second : PaymentStatus());
    if (const std::optional<uint16_t> attempt = status.find_open_attempt()) {
      const uint32_t* index = pending_indexes.find_value(make_attempt_key(account_id, {id, *attempt}));
      if (index != nullptr) status.pending_index = *index;
    }
    if (!status.receipt_index) continue;
    const ImportedId* imported = find_imported_id(get_receipt_transaction(answer, *status.receipt_index), id);
    if (imported == nullptr || !imported->original) continue;
    const auto original = originals.find({imported->original->sender, imported->original->nonce});
    if (original != originals.end()) status.original_index = original->second;
  }
  return statuses;
}

}  // namespace proofledger
