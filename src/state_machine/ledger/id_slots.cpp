#include "ledger/id_slots.hpp"

#include "ledger/attempt.hpp"

namespace proofledger {

std::vector<AccountSlot> list_id_slots(std::span<const Transaction> transactions) {
  std::vector<AccountSlot> slots;
  for (const Transaction& transaction : transactions) {
    visit_id_slots(transaction, [&](AccountId account_id, const IdSlot& slot) {
      if (slots.empty() || slots.back() != AccountSlot{account_id, slot}) slots.push_back({account_id, slot});
    });
  }
  return slots;
}

}  // namespace proofledger
