#pragma once

// The *resource weight* is the number of plain transfers that cost a holder as much memory and replay time. Unlike
// get_weight(), which it includes, it is no rule of validity. See journal/decisions/ordering/resource-weight.md.

#include "ledger/transaction.hpp"

namespace proofledger {

struct ExecutedBlock;

/// Bytes of a tail for each unit: a transfer's transaction, results, outcome and previous account versions.
inline constexpr uint64_t memory_size_per_weight = 896;
/// The weight of a new entry of an id trie.
inline constexpr uint64_t id_slot_weight = 3;

/// Returns the part that does not depend on the state. Consecutive ids share an entry, and count once.
uint64_t sum_resource_weights(std::span<const Transaction> transactions);
/// Returns the part that only execution shows.
uint64_t sum_state_weights(const ExecutedBlock& block);

}  // namespace proofledger
