#pragma once

#include "ids/id_store.hpp"
#include "ledger/transaction.hpp"

namespace proofledger {

/// Returns the slots that checking or executing `transactions` may read. Equal neighbors are listed once.
std::vector<AccountSlot> list_id_slots(std::span<const Transaction> transactions);

}  // namespace proofledger
