#pragma once

#include "ledger/transaction.hpp"

namespace proofledger {

/// What a new entry of an id trie costs in replay time and in memory, in plain transfers.
inline constexpr uint64_t id_slot_weight = 3;

/// Returns the number of plain transfers that cost as much replay time and memory as `transactions`. Consecutive ids
/// share an entry, and count once. It hashes nothing, and is no rule of validity.
uint64_t sum_resource_weights(std::span<const Transaction> transactions);

}  // namespace proofledger
