#pragma once

#include "ids/id_store.hpp"
#include "ledger/block.hpp"

namespace proofledger {

/// Returns the slots that executing or undoing `transactions` may read. Slots may repeat.
std::vector<AccountSlot> list_id_slots(std::span<const Transaction> transactions);

/// Returns false if list_id_slots() has nothing for `transaction`. It hashes nothing.
bool has_id_slots(const Transaction& transaction);

/// Returns the states that `block` sets if it has `results`.
std::vector<IdChange> list_id_changes(const Block& block, const BlockResults& results);

}  // namespace proofledger
