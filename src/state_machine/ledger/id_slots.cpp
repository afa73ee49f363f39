#include "ledger/id_slots.hpp"

#include "ledger/attempt.hpp"

namespace proofledger {

std::vector<AccountSlot> list_id_slots(std::span<const Transaction> transactions) {
  std::vector<AccountSlot> slots;
  for (const Transaction& transaction : transactions) {
    visit_id_slots(transaction, [&](AccountId account_id, const IdSlot& slot) {
      if (slots.empty() || slots.back() != AccountSlot{account_id, slot}) slots.push_back({account_id, slot});
    });
    // Undoing it restores the mode from this id.
    if (transaction.payment && std::holds_alternative<EnableIds>(transaction.operation)) {
      slots.push_back({transaction.sender, derive_id_slot({begin_import_id})});
    }
  }
  return slots;
}

bool has_id_slots(const Transaction& transaction) {
  bool has_slots = false;
  visit_named_attempts(transaction, [&](AccountId, const PaymentAttempt&) { has_slots = true; });
  return has_slots;
}

std::vector<IdChange> list_id_changes(const Block& block, const BlockResults& results) {
  std::vector<IdChange> changes;
  for (size_t index = 0; index < std::min(block.transactions.size(), results.results.size()); ++index) {
    const auto* outcome = std::get_if<Outcome>(&results.results[index]);
    if (outcome == nullptr) continue;
    visit_used_attempts(
        block.transactions[index], *outcome,
        [&](AccountId account_id, const PaymentAttempt& payment, AttemptState state) {
          changes.push_back(
              {{account_id, derive_id_slot(payment)}, static_cast<uint8_t>(get_state_index(payment.id)), state});
        });
  }
  return changes;
}

}  // namespace proofledger
