#pragma once

// Operations on the set of used nonces of one account: all nonces below `next_nonce`, plus `used_ranges`, which are
// ascending, above next_nonce, and neither overlapping nor adjacent. Each set has exactly one such representation.

#include "ledger/account.hpp"

namespace proofledger {

/// Returns true if any nonce of `range` is used.
bool is_any_nonce_used(Nonce next_nonce, std::span<const NonceRange> used_ranges, NonceRange range);

/// Returns true if inserting the unused `range` leaves at most nonce_range_count_max ranges.
bool can_insert_nonces(Nonce next_nonce, std::span<const NonceRange> used_ranges, NonceRange range);

/// Marks `range` as used. It must be unused and end at or below nonce_max.
void insert_nonces(Nonce& next_nonce, std::vector<NonceRange>& used_ranges, NonceRange range);

/// Marks `range` as unused. It must be the most recently inserted range that has not been erased.
void erase_nonces(Nonce& next_nonce, std::vector<NonceRange>& used_ranges, NonceRange range);

}  // namespace proofledger
